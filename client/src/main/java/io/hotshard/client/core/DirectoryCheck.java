package io.hotshard.client.core;

import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether the cluster has lost a shard that a consumer's directory lacks. Any node's cached directory can be older than the
 * cursor, so every node must keep sending one without that shard, for long enough that the directory shard would have updated them.
 */
final class DirectoryCheck {
    private static final long REQUEST_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** Elapsed time proves nothing if this process was paused, so only the rounds that every node has answered count. */
    private static final int CONFIRMATION_ROUND_COUNT = 30;

    private final ConnectionPool pool;
    private long roundStartNs;
    private int answeredRoundCount;

    DirectoryCheck(ConnectionPool pool, long nowNs) {
        this.pool = pool;
        this.roundStartNs = nowNs;
    }

    /** Asks all nodes for the directory, and returns whether the pool's is confirmed. A node that does not answer is disconnected. */
    boolean confirmDirectory(long nowNs) {
        if (nowNs < roundStartNs + REQUEST_INTERVAL_NS) {
            return false;
        }
        boolean isConnected = true;
        boolean isAnswered = true;
        for (int nodeId : Objects.requireNonNull(pool.getDirectory()).getServingNodeIds()) {
            NodeConnection node = pool.getNode(nodeId);
            isConnected &= node.isReady();
            isAnswered &= node.hasReceivedDirectorySince(roundStartNs);
            node.ensureOpen(nowNs);
            node.requestDirectory(nowNs);
        }
        roundStartNs = nowNs;
        answeredRoundCount = isConnected ? answeredRoundCount + (isAnswered ? 1 : 0) : 0;
        return answeredRoundCount >= CONFIRMATION_ROUND_COUNT;
    }
}
