package io.hotshard.server.node;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.transport.relay.RelayRouter;

/**
 * Limits the sustained rate at which one loop wakes. In a large cluster an ordinary node gets thousands of single frames a
 * second, and a wake-up costs more than handling one. See journal/design/loop-interval.md. The loop's thread makes all calls
 * but {@link #setIntervalNs}.
 */
final class WakeLimiter {
    /** So many unused wake-ups remain available, so that the calls of an idle node do not wait. */
    static final int MAX_SAVED_WAKE_COUNT = 50;

    private volatile long intervalNs;
    private long nextWakeNs = Long.MIN_VALUE;

    /** Returns false for a reserved node and in a small cluster, whose frames come in bursts that a sale waits for. */
    static boolean appliesToNode(ClusterState state, int nodeId) {
        NodeRecord node = state.findNode(nodeId);
        long nodeCount = state.getNodes().stream().filter(NodeRecord::isActive).count();
        return node != null && !node.reserved() && RelayRouter.canRelayLinks((int) nodeCount);
    }

    long getIntervalNs() {
        return intervalNs;
    }

    /** With value=0, there is no limit. */
    void setIntervalNs(long value) {
        intervalNs = value;
    }

    /** Counts a wait for input that starts at nowNs, and returns how long the loop must sleep before it. */
    long reserveWake(long nowNs) {
        long currentIntervalNs = intervalNs;
        long wakeNs = Math.max(nextWakeNs, nowNs - MAX_SAVED_WAKE_COUNT * currentIntervalNs);
        nextWakeNs = wakeNs + currentIntervalNs;
        return Math.clamp(wakeNs - nowNs, 0, currentIntervalNs);
    }
}
