package io.hotshard.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;

/**
 * Keeps a client's directory current while the cluster's nodes are replaced. A node sends the directory on a new
 * connection and when the nodes change, so even an idle client keeps one connection.
 */
final class DirectoryRefresher {
    private static final long RECONNECT_INTERVAL_NS = MILLISECONDS.toNanos(250);
    private static final long MIN_REFRESH_INTERVAL_NS = MILLISECONDS.toNanos(1_000);

    /** An idle connection does not show that its node has lost power, or is cut off from the other nodes. */
    private static final long IDLE_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(10_000);

    /** Limits the connections that an idle client opens. */
    private static final int IDLE_CHECK_NODE_COUNT = 3;

    private final ConnectionPool pool;
    /** Spreads the clients over the nodes. */
    private final int firstNodeIndex;

    private int contactCount;
    private int refreshCount;
    private int idleCheckCount;
    private boolean hasReplies = true;
    private long nextReconnectTimeNs = Long.MIN_VALUE;
    private long nextRefreshTimeNs = Long.MIN_VALUE;
    private long nextIdleCheckTimeNs = Long.MIN_VALUE;

    DirectoryRefresher(ConnectionPool pool, int firstNodeIndex) {
        this.pool = pool;
        this.firstNodeIndex = firstNodeIndex;
    }

    void recordReplies() {
        hasReplies = true;
    }

    /** Returns when to call it again, unless a connection closes before then. */
    long poll(long nowNs) {
        if (nowNs >= nextIdleCheckTimeNs) {
            if (!hasReplies) {
                requestDirectory(idleCheckCount++ % IDLE_CHECK_NODE_COUNT, nowNs);
            }
            hasReplies = false;
            nextIdleCheckTimeNs = nowNs + IDLE_CHECK_INTERVAL_NS;
        }
        if (pool.getNodes().stream().anyMatch(NodeConnection::isOpen)) {
            return nextIdleCheckTimeNs;
        }
        if (nowNs >= nextReconnectTimeNs) {
            requestDirectory(contactCount++, nowNs);
            nextReconnectTimeNs = nowNs + RECONNECT_INTERVAL_NS;
        }
        return Math.min(nextReconnectTimeNs, nextIdleCheckTimeNs);
    }

    /**
     * Asks a connected node, which answers at once, and the next of all nodes, since the connected ones can all have an
     * outdated directory.
     */
    void refreshDirectory(long nowNs) {
        if (nowNs < nextRefreshTimeNs) {
            return;
        }
        nextRefreshTimeNs = nowNs + MIN_REFRESH_INTERVAL_NS;
        List<NodeConnection> readyNodes =
                pool.getNodes().stream().filter(NodeConnection::isReady).toList();
        if (!readyNodes.isEmpty()) {
            readyNodes.get(Math.floorMod(refreshCount++, readyNodes.size())).requestDirectory(nowNs);
        }
        requestDirectory(contactCount++, nowNs);
    }

    private void requestDirectory(int nodeOffset, long nowNs) {
        List<Integer> nodeIds = pool.getContactNodeIds();
        NodeConnection node = pool.getNode(nodeIds.get(Math.floorMod(firstNodeIndex + nodeOffset, nodeIds.size())));
        // A new connection receives the directory unasked.
        node.ensureOpen(nowNs);
        node.requestDirectory(nowNs);
    }
}
