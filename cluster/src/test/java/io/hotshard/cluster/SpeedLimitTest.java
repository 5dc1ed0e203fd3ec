package io.hotshard.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How long a replica that has handed over because it was slow reports that speed, although its CPU has recovered. */
final class SpeedLimitTest {
    private int speed;
    private int second;
    private final SlowLeaderDetector detector = new SlowLeaderDetector(() -> speed, 25);

    @Test
    void growsWithEachTransferUnderLoadAndStartsAgainAfterTenQuietMinutes() {
        assertEquals(
                List.of(15, 60, 240, 600, 600),
                Stream.generate(() -> measureLimitSeconds(true)).limit(5).toList());
        second += 600;
        assertEquals(15, measureLimitSeconds(true));
    }

    @Test
    void lastsTenMinutesAfterATransferUnderLightLoad() {
        assertEquals(600, measureLimitSeconds(false));
    }

    private int measureLimitSeconds(boolean needsCpu) {
        int startSecond = second;
        speed = 1_000;
        detector.recordTransfer(needsCpu, SECONDS.toNanos(second));
        speed = 3_000;
        while (detector.getReportedSpeed(SECONDS.toNanos(second)) < speed) {
            second++;
        }
        return second - startSecond;
    }
}
