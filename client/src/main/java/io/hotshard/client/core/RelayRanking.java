package io.hotshard.client.core;

import io.hotshard.protocol.NodeZones;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The order in which one client tries relays. Those of its own zone come first, since they fail only with the client.
 * Otherwise each client ranks the nodes at random, so the clients of a failed relay spread over all the others.
 */
final class RelayRanking {
    private final RandomGenerator random;
    private final Map<NodeConnection, Long> ranksByNode = new HashMap<>();

    /** The zone of the relay that failed last, whose other relays may have failed with it. */
    private @Nullable String suspectedZone;

    RelayRanking(RandomGenerator random) {
        this.random = random;
    }

    void recordFailure(String zone) {
        suspectedZone = zone;
    }

    @Nullable
    NodeConnection selectRelay(List<NodeConnection> relays, List<Integer> localNodeIds, NodeZones zones) {
        return relays.stream()
                .min(Comparator.<NodeConnection, Boolean>comparing(node -> !localNodeIds.contains(node.getNodeId()))
                        .thenComparing(node -> zones.getZone(node.getNodeId()).equals(suspectedZone))
                        .thenComparingLong(this::getRank))
                .orElse(null);
    }

    /** Returns the relay that follows if relay fails, unless that is in the client's zone. Returns null without other zones. */
    @Nullable
    NodeConnection selectStandby(List<NodeConnection> relays, NodeConnection relay, NodeZones zones) {
        return relays.stream()
                .filter(node -> !zones.getZone(node.getNodeId()).equals(zones.getZone(relay.getNodeId())))
                .min(Comparator.comparingLong(this::getRank))
                .orElse(null);
    }

    private long getRank(NodeConnection node) {
        return ranksByNode.computeIfAbsent(node, unused -> random.nextLong());
    }
}
