package io.hotshard.protocol;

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
    private long nextLineNs = Long.MIN_VALUE;
    private long omittedCount;

    public RateLimitedLog(Consumer<String> logger, String title) {
        this.logger = logger;
        this.title = title;
    }

    /** Discards the warnings of the current thread, and of the threads that it creates from now on. */
    public static void muteThreadTree() {
        MUTED.set(true);
    }

    public synchronized void logWarning(long nowNs, Supplier<String> details) {
        if (nowNs < nextLineNs) {
            omittedCount++;
            return;
        }
        String line = title + ": omittedLineCount=" + omittedCount + " " + escapeLineBreaks(details.get());
        if (MUTED.get() == null) {
            logger.accept(line);
        }
        nextLineNs = nowNs + INTERVAL_NS;
        omittedCount = 0;
    }

    /** An error message can quote a caller's text, which must not look like another log line. */
    private static String escapeLineBreaks(String text) {
        return text.replace("\n", "\\n").replace("\r", "\\r");
    }
}
