package io.hotshard.cluster;

import io.hotshard.replication.Replica;
import io.hotshard.storage.disk.ReadRetrier;
import java.util.ArrayList;
import java.util.List;

/**
 * Repeats the failed reads of moves, backups and the change feed. A leader hands over meanwhile, so a lasting fault restarts
 * only a follower. See journal/bugs/storage/background-read-stops-shard.md.
 */
final class DelayedReadRetrier implements ReadRetrier {
    private static final long RETRY_INTERVAL_NS = 1_000_000_000;
    private static final int MAX_FAILED_ROUND_COUNT = 60;

    private final Replica replica;
    private List<Runnable> retries = new ArrayList<>();
    private long nextRoundNs = Long.MIN_VALUE;

    /** The intervals with a failure, less those without one. */
    private int failedRoundCount;

    DelayedReadRetrier(Replica replica) {
        this.replica = replica;
    }

    @Override
    public boolean scheduleRetry(Runnable retry) {
        if (failedRoundCount >= MAX_FAILED_ROUND_COUNT) {
            return false;
        }
        replica.handleReadError();
        retries.add(retry);
        return true;
    }

    void poll(long nowNs) {
        if (nowNs >= nextRoundNs) {
            nextRoundNs = nowNs + RETRY_INTERVAL_NS;
            failedRoundCount = Math.max(0, failedRoundCount + (retries.isEmpty() ? -1 : 1));
            List<Runnable> dueRetries = retries;
            retries = new ArrayList<>();
            dueRetries.forEach(Runnable::run);
        }
    }
}
