package io.hotshard.transport;

import java.util.concurrent.TimeUnit;

/**
 * Decides, for clients and nodes alike, when a connection is dead: it owes a response, and has delivered no byte for
 * TIMEOUT_NS. The kernel cannot decide that, since a proxy acknowledges bytes that never arrive.
 */
public final class ResponseDeadline {
    public static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
    public static final String EXPIRY_REASON = "no response in " + TimeUnit.NANOSECONDS.toMillis(TIMEOUT_NS) + " ms";

    private long deadlineNs = Long.MAX_VALUE;

    /** Reports a frame whose response is due at dueNs. */
    public void expectResponse(long dueNs) {
        deadlineNs = Math.min(deadlineNs, dueNs + TIMEOUT_NS);
    }

    /** Ends the wait, because any frame has arrived or the connection has closed. */
    public void endWait() {
        deadlineNs = Long.MAX_VALUE;
    }

    /** Extends the wait, because the response can be behind a large frame on a slow link. */
    public void recordPartialFrame(long nowNs) {
        deadlineNs = Math.max(deadlineNs, nowNs + TIMEOUT_NS);
    }

    public boolean hasExpired(long nowNs) {
        return nowNs >= deadlineNs;
    }

    /** Returns Long.MAX_VALUE if no response is owed. */
    public long getDeadlineNs() {
        return deadlineNs;
    }
}
