package io.hotshard.engine.request;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;

import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.InvalidCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class WaitingCallsTest {
    /** The hashes are near zero, so that probe sequences overlap and wrap around the end of the table. */
    @Test
    void findsExactlyThePresentCallsWhenHashesCollide() {
        SplittableRandom random = new SplittableRandom(1);
        WaitingCalls table = new WaitingCalls();
        List<ClientCall> expectedCalls = new ArrayList<>();
        for (int requestId = 0; requestId < 1000; requestId++) {
            if (expectedCalls.isEmpty() || random.nextInt(100) < 55) {
                expectedCalls.add(createAttempt(requestId, random.nextInt(-30, 30)));
                table.addCall(expectedCalls.getLast());
            } else {
                ClientCall removedCall = expectedCalls.remove(random.nextInt(expectedCalls.size()));
                table.removeCall(removedCall);
                assertNull(table.findAttempt(removedCall));
            }
            for (ClientCall call : expectedCalls) {
                assertSame(call, table.findAttempt(createAttempt(call.requestIdLow, call.requestHash)));
            }
        }
        assertEquals(Set.copyOf(expectedCalls), Set.copyOf(table.listCalls()));
    }

    private static ClientCall createAttempt(long requestId, long requestHash) {
        ClientCall call = new ClientCall();
        call.function = InvalidCall.FUNCTION;
        call.requestIdLow = requestId;
        call.requestHash = requestHash;
        return call;
    }
}
