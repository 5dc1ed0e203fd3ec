package io.hotshard.replication;

/**
 * A token bucket for what a leader sends to a learner. It fills at learnerBytesPerSecond plus twice the rate at which
 * the log grows, so the learner gains on any log, and an idle shard's transfer takes little of the leader's time.
 */
final class CatchUpThrottle {
    private static final int LOG_RATE_FACTOR = 2;
    private static final double NS_PER_SECOND = 1e9;

    private final ReplicaContext context;
    private final double bytesPerNs;
    private final double maxBalanceBytes;

    private boolean enabled;
    /** Negative after a send that exceeded it. */
    private double balanceBytes;

    private long refillTimeNs;

    CatchUpThrottle(ReplicaContext context) {
        this.context = context;
        bytesPerNs = context.options.learnerBytesPerSecond() / NS_PER_SECOND;
        maxBalanceBytes = Math.min(RaftLog.CHUNK_BYTES, bytesPerNs * context.heartbeatIntervalNs);
        refillTimeNs = context.getNowNs();
    }

    boolean isEnabled() {
        return enabled;
    }

    void setEnabled(boolean enabled) {
        this.enabled = enabled;
    }

    boolean allowsSending() {
        return !enabled || getRefilledBalance() >= 0;
    }

    /** Returns when sending is allowed again, or Long.MAX_VALUE if it is allowed now. */
    long getDeadlineNs() {
        return allowsSending() ? Long.MAX_VALUE : context.getNowNs() + 1 + (long) (-getRefilledBalance() / bytesPerNs);
    }

    void recordAppend(int byteCount) {
        if (enabled) {
            setBalance(Math.min(getRefilledBalance(), maxBalanceBytes) + (double) LOG_RATE_FACTOR * byteCount);
        }
    }

    void recordSend(int byteCount) {
        if (enabled) {
            setBalance(getRefilledBalance() - byteCount);
        }
    }

    private double getRefilledBalance() {
        double refilledBytes = balanceBytes + (context.getNowNs() - refillTimeNs) * bytesPerNs;
        return Math.max(balanceBytes, Math.min(refilledBytes, maxBalanceBytes));
    }

    private void setBalance(double bytes) {
        balanceBytes = bytes;
        refillTimeNs = context.getNowNs();
    }
}
