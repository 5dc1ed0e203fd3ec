package io.hotshard.engine.link;

/** The only timer of a link. It runs while this shard waits for the other, and restarts whenever the link progresses. */
final class RetransmissionTimer {
    /** Longer than a commit on a busy shard, and about as long as the election after a crash. */
    private static final long URGENT_TIMEOUT_NS = 30_000_000;

    /** Outlasts the stalls of a hot borrower, which would otherwise be probed by all its owners at once. */
    private static final long BACKGROUND_TIMEOUT_NS = 250_000_000;

    /** Probes slow down during an outage, and prolong it by at most this fraction. */
    private static final int BACKOFF_DIVISOR = 16;

    private static final long STOPPED = Long.MAX_VALUE;

    private long startNs = STOPPED;
    private long lastExpiryNs;

    void stopTimer() {
        startNs = STOPPED;
    }

    long getElapsedNs(long nowNs) {
        return startNs == STOPPED ? 0 : nowNs - startNs;
    }

    /** Starts the timer if it is stopped. Returns true once for each timeout that passes. */
    boolean checkExpiry(boolean isUrgent, long nowNs) {
        if (startNs == STOPPED) {
            startNs = nowNs;
            lastExpiryNs = nowNs;
        }
        long timeoutNs = isUrgent
                ? Math.clamp(getElapsedNs(nowNs) / BACKOFF_DIVISOR, URGENT_TIMEOUT_NS, BACKGROUND_TIMEOUT_NS)
                : BACKGROUND_TIMEOUT_NS;
        if (nowNs - lastExpiryNs < timeoutNs) {
            return false;
        }
        lastExpiryNs = nowNs;
        return true;
    }
}
