package io.hotshard.testkit;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Interrupts replicas in the middle of their work, as a failed allocation does: now and then, one of their calls of the
 * clock, the network or the disk throws.
 */
final class ErrorInjector {
    /** The host of a replica that throws this closes and reopens it. */
    static final class InjectedError extends Error {
        private static final long serialVersionUID = 1;
    }

    private final RandomGenerator random;
    private final int meanCallCount;
    private boolean enabled;
    private int errorCount;

    ErrorInjector(RandomGenerator random) {
        this.random = random;
        this.meanCallCount = 2_000 << random.nextInt(5);
    }

    /** Returns the number of errors that were thrown during phase. */
    int runWithErrors(Runnable phase) {
        errorCount = 0;
        enabled = true;
        phase.run();
        enabled = false;
        return errorCount;
    }

    /** A call can throw only while isRunning holds, so that the simulator's own inspections of a replica do not. */
    <T> T wrapDevice(Class<T> type, T device, BooleanSupplier isRunning) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, values) -> {
            if (enabled && isRunning.getAsBoolean() && random.nextInt(meanCallCount) == 0) {
                errorCount++;
                throw new InjectedError();
            }
            try {
                return method.invoke(device, values);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        }));
    }
}
