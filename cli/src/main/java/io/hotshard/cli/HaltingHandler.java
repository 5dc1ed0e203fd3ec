package io.hotshard.cli;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;

/**
 * Halts the process after a failure that no thread handles, also if the heap is full or the log blocks. A node that
 * has lost a thread would look alive and do nothing, while its supervisor can restart a dead one.
 */
final class HaltingHandler implements Thread.UncaughtExceptionHandler {
    private static final long LOG_TIMEOUT_NS = Duration.ofSeconds(1).toNanos();

    private final Logger logger;
    private final ToIntFunction<Throwable> exitCodeSelector;
    private final IntConsumer halter;
    private final Thread timer = Thread.ofPlatform().name("halt-timer").daemon().unstarted(this::haltAfterTimeout);
    private volatile boolean failed;
    private volatile int exitCode = BaseCommand.FAILURE;

    private HaltingHandler(Logger logger, ToIntFunction<Throwable> exitCodeSelector, IntConsumer halter) {
        this.logger = logger;
        this.exitCodeSelector = exitCodeSelector;
        this.halter = halter;
    }

    /** Prepares all that halting needs, since no thread or class can be created on a full heap. */
    static HaltingHandler startHandler(Logger logger, ToIntFunction<Throwable> exitCodeSelector, IntConsumer halter) {
        HaltingHandler handler = new HaltingHandler(logger, exitCodeSelector, halter);
        // This removes nothing, but initializes the JDK's class that halts.
        Runtime.getRuntime().removeShutdownHook(handler.timer);
        handler.timer.start();
        return handler;
    }

    @Override
    public void uncaughtException(Thread thread, Throwable failure) {
        try {
            failed = true;
            LockSupport.unpark(timer);
            exitCode = exitCodeSelector.applyAsInt(failure);
            logger.error("Thread {} failed; halting", thread.getName(), failure);
            QueuedErrorStream.waitBeforeExit();
        } finally {
            halter.accept(exitCode);
        }
    }

    private void haltAfterTimeout() {
        long startNs = System.nanoTime();
        while (!failed) {
            LockSupport.park();
            startNs = System.nanoTime();
        }
        while (System.nanoTime() - startNs < LOG_TIMEOUT_NS) {
            LockSupport.parkNanos(LOG_TIMEOUT_NS);
        }
        halter.accept(exitCode);
    }
}
