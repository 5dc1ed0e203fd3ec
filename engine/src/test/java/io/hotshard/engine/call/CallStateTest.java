package io.hotshard.engine.call;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class CallStateTest {
    private final ClientCall call = new ClientCall();

    @Test
    void refusesSecondEnd() {
        call.transitionTo(CallState.RUNNING);
        call.markEnded();

        assertFalse(call.hasWaited());
        assertThrows(IllegalStateException.class, call::markEnded);
    }

    @Test
    void neitherResumesNorReusesCallThatEndedDuringWait() {
        call.transitionTo(CallState.RUNNING);
        call.transitionTo(CallState.AWAITING_ROWS);
        call.markEnded();

        assertTrue(call.hasWaited());
        for (CallState state : CallState.values()) {
            assertThrows(IllegalStateException.class, () -> call.transitionTo(state));
        }
    }
}
