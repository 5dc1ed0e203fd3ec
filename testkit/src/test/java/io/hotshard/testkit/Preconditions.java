package io.hotshard.testkit;

import java.util.function.Supplier;
import org.opentest4j.AssertionFailedError;

/** Checks the setup of a test that is expected to fail, with another exception type than that of its assertion. */
final class Preconditions {
    private Preconditions() {}

    static void requireState(boolean condition, String message) {
        if (!condition) {
            throw new IllegalStateException(message);
        }
    }

    /** Runs steps that have assertions of their own. */
    static void runSetup(Runnable steps) {
        var _ = callSetup(() -> {
            steps.run();
            return true;
        });
    }

    /** Returns the value of steps that have assertions of their own. */
    static <T> T callSetup(Supplier<T> steps) {
        try {
            return steps.get();
        } catch (AssertionFailedError e) {
            throw new IllegalStateException("the setup failed", e);
        }
    }
}
