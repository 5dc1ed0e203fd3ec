package io.hotshard.cluster.feed;

/** Counts the pages that a replica has sent, and keeps the greatest recent lag of their consumers. */
final class LagMeter {
    /** Outlasts the usual interval between two collections of metrics. */
    private static final long WINDOW_NS = 30_000_000_000L;

    private long pageCount;
    private long maxLagMs;
    private long expiryNs = Long.MIN_VALUE;

    void recordPage(long lagMs, long nowNs) {
        pageCount++;
        if (lagMs >= getMaxLagMs(nowNs)) {
            maxLagMs = lagMs;
            expiryNs = nowNs + WINDOW_NS;
        }
    }

    long getPageCount() {
        return pageCount;
    }

    long getMaxLagMs(long nowNs) {
        return nowNs < expiryNs ? maxLagMs : 0;
    }
}
