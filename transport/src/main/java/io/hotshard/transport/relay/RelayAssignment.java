package io.hotshard.transport.relay;

import io.hotshard.protocol.Directory;
import io.hotshard.protocol.NodeZones;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Divides the nodes among the relays of one shard, for the frames that they exchange with its leader. A node prefers the
 * relays of its own zone, so the loss of another zone does not break its path. Immutable.
 */
public final class RelayAssignment {
    /** The relays that the nodes of one zone try first, and the rest. */
    private static final class Preference {
        final int[] localNodeIds;
        final int[] remoteNodeIds;

        Preference(List<Integer> localNodeIds, List<Integer> remoteNodeIds) {
            this.localNodeIds =
                    localNodeIds.stream().mapToInt(Integer::intValue).toArray();
            this.remoteNodeIds =
                    remoteNodeIds.stream().mapToInt(Integer::intValue).toArray();
        }
    }

    private final NodeZones zones;
    private final Map<String, Preference> preferencesByZone = new HashMap<>();
    private final Preference defaultPreference;

    RelayAssignment(List<Integer> relayNodeIds, NodeZones zones) {
        this.zones = zones;
        this.defaultPreference = new Preference(List.of(), relayNodeIds);
        for (int relayNodeId : relayNodeIds) {
            preferencesByZone.computeIfAbsent(zones.getZone(relayNodeId), zone -> {
                List<Integer> localNodeIds = zones.selectLocalRelays(zone, relayNodeIds);
                return new Preference(
                        localNodeIds,
                        relayNodeIds.stream()
                                .filter(id -> !localNodeIds.contains(id))
                                .toList());
            });
        }
    }

    /** Returns the nodes to which nodeId needs a connection while shardId is busy. */
    public static List<Integer> listPeerNodeIds(Directory directory, int shardId, int nodeId) {
        List<Integer> relayNodeIds = directory.getRelayNodeIds(shardId);
        List<Integer> replicaNodeIds = directory.getReplicaNodeIds(shardId);
        if (relayNodeIds.isEmpty() || replicaNodeIds.contains(nodeId)) {
            return relayNodeIds;
        }
        RelayAssignment assignment = new RelayAssignment(relayNodeIds, directory.getZones());
        if (!relayNodeIds.contains(nodeId)) {
            return List.of(assignment.getRelayNodeId(nodeId, 0));
        }
        return IntStream.range(0, directory.getNodeCount())
                .filter(id -> replicaNodeIds.contains(id) || assignment.getRelayNodeId(id, 0) == nodeId)
                .boxed()
                .toList();
    }

    int getRelayCount() {
        return defaultPreference.remoteNodeIds.length;
    }

    /** Returns the relay of nodeId after skippedCount others were unusable. A relay is its own first choice. */
    int getRelayNodeId(int nodeId, int skippedCount) {
        Preference preference = preferencesByZone.getOrDefault(zones.getZone(nodeId), defaultPreference);
        int offset = skippedCount % getRelayCount();
        return offset < preference.localNodeIds.length
                ? selectRelay(preference.localNodeIds, nodeId, zones.getIndexInZone(nodeId), offset)
                : selectRelay(preference.remoteNodeIds, nodeId, nodeId, offset - preference.localNodeIds.length);
    }

    private static int selectRelay(int[] relayNodeIds, int nodeId, int defaultIndex, int skippedCount) {
        int firstIndex = defaultIndex;
        for (int index = 0; index < relayNodeIds.length; index++) {
            if (relayNodeIds[index] == nodeId) {
                firstIndex = index;
            }
        }
        return relayNodeIds[(firstIndex + skippedCount) % relayNodeIds.length];
    }
}
