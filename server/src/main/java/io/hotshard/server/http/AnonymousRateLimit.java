package io.hotshard.server.http;

import java.util.concurrent.TimeUnit;

/**
 * Limits the time that the event loops spend on open connections without a token, by delaying their next requests. A
 * connection's first request is never delayed, so a probe passes. Thread-safe.
 */
final class AnonymousRateLimit {
    /** The result of {@link #reserveDelayNs} for a connection that must close instead. */
    static final long REFUSED = -1;

    // These allow 2,500 requests or 50 MB a second.
    private static final long REQUEST_COST_NS = 400_000;
    private static final long BYTE_COST_NS = 20;

    private static final long BURST_NS = TimeUnit.SECONDS.toNanos(2);
    /** Also the time after an overload until no request is delayed. */
    private static final long MAX_DELAY_NS = TimeUnit.SECONDS.toNanos(2);

    /** When the responses so far will have been paid for. */
    private long reservedUntilNs = Long.MIN_VALUE;

    /** Charges a response. Returns the time for which its connection's next request must wait, or REFUSED. */
    synchronized long reserveDelayNs(int responseBytes, long nowNs) {
        long startNs = Math.max(reservedUntilNs, nowNs - BURST_NS);
        if (startNs - nowNs > MAX_DELAY_NS) {
            return REFUSED;
        }
        reservedUntilNs = startNs + Math.min(MAX_DELAY_NS, REQUEST_COST_NS + BYTE_COST_NS * responseBytes);
        return Math.max(0, startNs - nowNs);
    }
}
