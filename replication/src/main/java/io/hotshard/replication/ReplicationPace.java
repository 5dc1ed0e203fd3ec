package io.hotshard.replication;

import java.util.concurrent.TimeUnit;

/**
 * Measures a follower's lag in time, since a slow disk or link keeps it many entries behind a busy leader. A round ends when the
 * follower has stored the entries that the leader had at the round's start.
 */
final class ReplicationPace {
    private static final long MAX_ROUND_NS = TimeUnit.SECONDS.toNanos(3);

    /** A follower with a backlog shortens it in each round. */
    private static final int MIN_ROUND_COUNT = 4;

    private long roundEndIndex;
    private long roundDeadlineNs = Long.MIN_VALUE;
    private long timelyRoundCount;

    void recordProgress(long durableIndex, long lastIndex, long nowNs) {
        if (durableIndex >= roundEndIndex) {
            timelyRoundCount = nowNs <= roundDeadlineNs ? timelyRoundCount + 1 : 0;
            roundEndIndex = lastIndex;
            roundDeadlineNs = nowNs + MAX_ROUND_NS;
        }
    }

    /** Returns whether the last rounds and the running one have each taken at most MAX_ROUND_NS. */
    boolean hasBoundedLag(long nowNs) {
        return timelyRoundCount >= MIN_ROUND_COUNT && nowNs <= roundDeadlineNs;
    }
}
