package io.hotshard.replication;

/**
 * Tells whether this replica's recent fsyncs were too slow to win an election, whose vote takes two. An idle replica has no
 * new measurements, so the state also expires, after a time that doubles with each slow fsync.
 */
final class DiskLatencyMonitor {
    private static final int SLOW_WRITES_PER_ELECTION_TIMEOUT = 3;
    private static final int RECOVERY_WRITE_COUNT = 3;

    // In election timeouts.
    private static final int MIN_BACKOFF_FACTOR = 25;
    private static final int MAX_BACKOFF_FACTOR = 3_000;

    private static final long NO_INDEX = -1;

    private final ReplicaContext context;
    private long watchedIndex = NO_INDEX;
    private long slowDeadlineNs;
    private long backoffNs;
    private long backoffEndNs = Long.MIN_VALUE;
    private int fastWriteCount;

    DiskLatencyMonitor(ReplicaContext context) {
        this.context = context;
    }

    boolean isDiskSlow() {
        return context.getNowNs() < backoffEndNs || (watchedIndex != NO_INDEX && context.getNowNs() > slowDeadlineNs);
    }

    /** Call this after each flush of the log. */
    void poll() {
        long durableIndex = context.log.getDurableIndex();
        long lastIndex = context.log.getLastIndex();
        if (watchedIndex != NO_INDEX && durableIndex >= Math.min(watchedIndex, lastIndex)) {
            watchedIndex = NO_INDEX;
            recordWrite(context.getNowNs() > slowDeadlineNs);
        }
        if (watchedIndex == NO_INDEX && durableIndex < lastIndex) {
            watchedIndex = durableIndex + 1;
            slowDeadlineNs = context.getNowNs() + context.electionTimeoutNs / SLOW_WRITES_PER_ELECTION_TIMEOUT;
        }
    }

    private void recordWrite(boolean wasSlow) {
        if (wasSlow) {
            fastWriteCount = 0;
            backoffNs = Math.clamp(
                    2 * backoffNs,
                    MIN_BACKOFF_FACTOR * context.electionTimeoutNs,
                    MAX_BACKOFF_FACTOR * context.electionTimeoutNs);
            backoffEndNs = context.getNowNs() + backoffNs;
        } else if (backoffNs > 0 && ++fastWriteCount == RECOVERY_WRITE_COUNT) {
            backoffNs = 0;
            backoffEndNs = Long.MIN_VALUE;
        }
    }
}
