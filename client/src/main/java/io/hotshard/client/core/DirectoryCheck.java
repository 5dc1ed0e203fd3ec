package io.hotshard.client.core;

import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether the cluster has lost a shard that a consumer's directory lacks. Any node's cached directory can be older than the
 * cursor, so every node must keep sending one without that shard, for long enough that the directory shard would have updated them.
 */
final class DirectoryCheck {
    private static final long REQUEST_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long CONFIRMATION_DELAY_NS = TimeUnit.SECONDS.toNanos(30);

    private final ConnectionPool pool;
    private long nextRequestNs = Long.MIN_VALUE;
    private long lastDisconnectNs;

    DirectoryCheck(ConnectionPool pool, long nowNs) {
        this.pool = pool;
        this.lastDisconnectNs = nowNs;
    }

    /** Asks all nodes for the directory, and returns whether the pool's is confirmed. A node that does not answer is disconnected. */
    boolean confirmDirectory(long nowNs) {
        if (nowNs < nextRequestNs) {
            return false;
        }
        nextRequestNs = nowNs + REQUEST_INTERVAL_NS;
        for (int nodeId : Objects.requireNonNull(pool.getDirectory()).getServingNodeIds()) {
            NodeConnection node = pool.getNode(nodeId);
            lastDisconnectNs = node.isReady() ? lastDisconnectNs : nowNs;
            node.ensureOpen(nowNs);
            node.requestDirectory(nowNs);
        }
        return nowNs - lastDisconnectNs >= CONFIRMATION_DELAY_NS;
    }
}
