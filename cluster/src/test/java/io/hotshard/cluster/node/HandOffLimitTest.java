package io.hotshard.cluster.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class HandOffLimitTest {
    private static final byte[] FRAME = new byte[1 << 20];

    private final HandOffLimit limit = new HandOffLimit(32L * FRAME.length);

    @Test
    void keepsReservationsBesideBlockedReceiver() {
        List<HandOffLimit.Account> accounts =
                Stream.generate(limit::openAccount).limit(4).toList();

        assertEquals(
                List.of(24, 2, 2, 2),
                accounts.stream().map(HandOffLimitTest::fillAccount).toList());
    }

    @Test
    void reusesBytesAndReservationOfClosedAccount() {
        HandOffLimit.Account closed = limit.openAccount();
        HandOffLimit.Account open = limit.openAccount();
        int frameCount = fillAccount(closed);

        closed.close();
        assertEquals(8, fillAccount(open));

        IntStream.range(0, frameCount).forEach(_ -> closed.releaseFrame(FRAME));
        assertEquals(16, fillAccount(open));
    }

    /** Returns the number of frames that account has accepted. */
    private static int fillAccount(HandOffLimit.Account account) {
        int frameCount = 0;
        while (account.tryChargeFrame(FRAME)) {
            frameCount++;
        }
        return frameCount;
    }
}
