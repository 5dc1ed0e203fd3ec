package io.hotshard.server.node;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides when the refusals of peers prove that another process is this node. One refusal does not, because that peer
 * alone can resolve the node's name to a duplicate. Peer loop only.
 */
final class DuplicateDetector {
    /** A refused process dials again several times within this time. */
    static final long REFUSAL_TIMEOUT_NS = 3_000_000_000L;

    /** The peers in an outdated directory can have been replaced, so that no majority of them answers. */
    static final long STORED_DATA_TIMEOUT_NS = 10 * REFUSAL_TIMEOUT_NS;

    private final Map<Integer, Long> refusalTimesNsByNodeId = new HashMap<>();
    private final Set<Integer> acceptingNodeIds = new HashSet<>();
    private int peerCount = Integer.MAX_VALUE;
    private boolean hasStoredData = true;
    private boolean hasSoleReplica;
    private long firstRefusalNs = Long.MAX_VALUE;

    /** value is the number of peers to which the node stays connected. */
    void setPeerCount(int value) {
        peerCount = value;
    }

    void setHasStoredData(boolean value) {
        hasStoredData = value;
    }

    /** Two processes could each commit to a shard that has no other replica. */
    void setHasSoleReplica(boolean value) {
        hasSoleReplica = value;
    }

    void recordAcceptance(int peerNodeId) {
        hasStoredData = true;
        acceptingNodeIds.add(peerNodeId);
        refusalTimesNsByNodeId.remove(peerNodeId);
        firstRefusalNs = Long.MAX_VALUE;
    }

    void recordFailedDial(int peerNodeId) {
        acceptingNodeIds.remove(peerNodeId);
    }

    /** Returns whether this process must stop. A minority suffices if it has a sole replica, or if no peer accepts it for a while. */
    boolean recordRefusal(int peerNodeId, long nowNs) {
        acceptingNodeIds.remove(peerNodeId);
        firstRefusalNs = acceptingNodeIds.isEmpty() ? Math.min(firstRefusalNs, nowNs) : Long.MAX_VALUE;
        refusalTimesNsByNodeId.put(peerNodeId, nowNs);
        refusalTimesNsByNodeId.values().removeIf(timeNs -> nowNs - timeNs >= REFUSAL_TIMEOUT_NS);
        return hasSoleReplica
                || refusalTimesNsByNodeId.size() > peerCount / 2
                || (acceptingNodeIds.isEmpty()
                        && nowNs - firstRefusalNs >= (hasStoredData ? STORED_DATA_TIMEOUT_NS : REFUSAL_TIMEOUT_NS));
    }
}
