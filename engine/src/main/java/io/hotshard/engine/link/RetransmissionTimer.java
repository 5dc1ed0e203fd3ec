package io.hotshard.engine.link;

/** The only timer of a link. It runs while this shard waits for the other, and restarts whenever the link progresses. */
final class RetransmissionTimer {
    /** The interval between probes is this fraction of the wait. A new leader does not depend on them: it probes too. */
    private static final int BACKOFF_DIVISOR = 2;

    private final LinkTimeouts timeouts;

    /** The wait at the last check, or NONE while the timer is stopped. */
    private LinkWait wait = LinkWait.NONE;

    private long startNs;
    private long lastExpiryNs;

    RetransmissionTimer(LinkTimeouts timeouts) {
        this.timeouts = timeouts;
    }

    void stopTimer() {
        wait = LinkWait.NONE;
    }

    /**
     * Stops the timer. The response time counts from the last probe, so that an outage does not count as slowness. Only an
     * urgent wait gives a sample, because the other shard defers its other responses.
     */
    void recordResponse(long nowNs) {
        if (wait == LinkWait.URGENT) {
            timeouts.recordResponseTime(nowNs - lastExpiryNs, nowNs);
        }
        stopTimer();
    }

    /** Returns whether the wait has outlasted two urgent probes, so that the fault may be in the path. */
    boolean isPathSuspected() {
        return lastExpiryNs - startNs >= 3 * timeouts.getTimeoutNs(LinkWait.URGENT);
    }

    /** Restarts the timer if currentWait raises its urgency. Returns true once for each timeout that passes. */
    boolean checkExpiry(LinkWait currentWait, long nowNs) {
        if (currentWait == LinkWait.NONE || currentWait.compareTo(wait) > 0) {
            startNs = nowNs;
            lastExpiryNs = nowNs;
        }
        wait = currentWait;
        long backoffNs =
                Math.min((lastExpiryNs - startNs) / BACKOFF_DIVISOR, timeouts.getTimeoutNs(LinkWait.BACKGROUND));
        if (nowNs - lastExpiryNs < Math.max(timeouts.getTimeoutNs(currentWait), backoffNs)) {
            return false;
        }
        lastExpiryNs = nowNs;
        return true;
    }
}
