package io.hotshard.engine;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.engine.transaction.FunctionRunner;
import org.junit.jupiter.api.Test;

final class FailureMessageTest {
    private static final String TICKET = "\uD83C\uDFAB";

    @Test
    void truncatesMessageBetweenCodePoints() {
        // The exception's class name and its separator take 21 of the 500 characters.
        String message = FunctionRunner.describeThrowable(new Exception(TICKET.repeat(300)));

        assertEquals("java.lang.Exception: " + TICKET.repeat(239), message);
    }
}
