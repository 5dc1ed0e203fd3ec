package io.hotshard.engine.statistics;

import java.util.function.Supplier;
import org.slf4j.Logger;

/** Logs at most one warning of one kind per second, with the number of those omitted before it. Thread-safe. */
public final class RateLimitedLog {
    private static final long INTERVAL_NS = 1_000_000_000;

    private final Logger logger;
    private final String title;
    private long nextLineNs = Long.MIN_VALUE;
    private long omittedCount;

    public RateLimitedLog(Logger logger, String title) {
        this.logger = logger;
        this.title = title;
    }

    public synchronized void logWarning(long nowNs, Supplier<String> details) {
        if (nowNs < nextLineNs) {
            omittedCount++;
            return;
        }
        logger.warn("{}: omittedLineCount={} {}", title, omittedCount, escapeLineBreaks(details.get()));
        nextLineNs = nowNs + INTERVAL_NS;
        omittedCount = 0;
    }

    /** An error message can quote a caller's text, which must not look like another log line. */
    private static String escapeLineBreaks(String text) {
        return text.replace("\n", "\\n").replace("\r", "\\r");
    }
}
