package io.hotshard.protocol;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Logs at most one warning of one kind per second, with the number of those omitted before it. Thread-safe. */
public final class RateLimitedLog {
    /** The latency from which a call is logged: several times the p99 of a busy shard on small machines. */
    public static final long SLOW_CALL_NS = 250_000_000;

    private static final long INTERVAL_NS = 1_000_000_000;
    private static final ThreadLocal<Boolean> MUTED = new InheritableThreadLocal<>();

    private final Consumer<String> logger;
    private final String title;
    private final LongAdder omittedCount = new LongAdder();
    private volatile long nextLineNs = Long.MIN_VALUE;

    public RateLimitedLog(Consumer<String> logger, String title) {
        this.logger = logger;
        this.title = title;
    }

    /** Discards the warnings of the current thread, and of the threads that it creates from now on. */
    public static void muteThreadTree() {
        MUTED.set(true);
    }

    public static boolean isThreadMuted() {
        return MUTED.get() != null;
    }

    /** An omitted warning takes no lock, since under overload every thread has one for nearly every call. */
    public void logWarning(long nowNs, Supplier<String> details) {
        if (nowNs < nextLineNs || !tryWriteLine(nowNs, details)) {
            omittedCount.increment();
        }
    }

    private synchronized boolean tryWriteLine(long nowNs, Supplier<String> details) {
        if (nowNs < nextLineNs) {
            return false;
        }
        nextLineNs = nowNs + INTERVAL_NS;
        String line = title + ": omittedLineCount=" + omittedCount.sumThenReset() + " "
                + LogText.escapeControlCharacters(details.get());
        if (!isThreadMuted()) {
            logger.accept(line);
        }
        return true;
    }
}
