package io.hotshard.protocol;

import io.hotshard.api.codec.ByteWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The zone of each node. All nodes for which the operator has named no zone share the empty name. Immutable. */
public final class NodeZones {
    public static final String UNNAMED = "";

    private final List<String> zonesByNodeId;
    private final int[] indexesInZone;
    private final Map<String, Integer> nodeCountsByZone = new HashMap<>();

    public NodeZones(List<String> zonesByNodeId) {
        this.zonesByNodeId = List.copyOf(zonesByNodeId);
        indexesInZone = new int[zonesByNodeId.size()];
        Arrays.setAll(indexesInZone, nodeId -> nodeCountsByZone.merge(getZone(nodeId), 1, Integer::sum) - 1);
    }

    /** Returns UNNAMED for an unknown nodeId too. */
    public String getZone(int nodeId) {
        return nodeId >= 0 && nodeId < zonesByNodeId.size() ? zonesByNodeId.get(nodeId) : UNNAMED;
    }

    /** Returns the number of lower IDs in the zone of nodeId, or an unknown nodeId itself. */
    public int getIndexInZone(int nodeId) {
        return nodeId < indexesInZone.length ? indexesInZone[nodeId] : nodeId;
    }

    /** Takes one of nodeIds from each zone in turn. The result's prefix does not depend on the nodes after it. */
    public List<Integer> interleaveZones(List<Integer> nodeIds) {
        Map<String, Integer> countsByZone = new HashMap<>();
        Map<Integer, Integer> roundsByNodeId = new HashMap<>();
        nodeIds.forEach(nodeId -> roundsByNodeId.put(nodeId, countsByZone.merge(getZone(nodeId), 1, Integer::sum)));
        return nodeIds.stream()
                .sorted(Comparator.comparing(roundsByNodeId::get))
                .toList();
    }

    /**
     * Returns those of relayNodeIds that senders in zone prefer. A zone with less than half its proportional number of
     * relays prefers none, because its senders would overload them.
     */
    public List<Integer> selectLocalRelays(String zone, List<Integer> relayNodeIds) {
        List<Integer> localNodeIds = relayNodeIds.stream()
                .filter(nodeId -> getZone(nodeId).equals(zone))
                .toList();
        return 2 * localNodeIds.size() * zonesByNodeId.size()
                        >= relayNodeIds.size() * nodeCountsByZone.getOrDefault(zone, 0)
                ? localNodeIds
                : List.of();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NodeZones zones && zonesByNodeId.equals(zones.zonesByNodeId);
    }

    @Override
    public int hashCode() {
        return zonesByNodeId.hashCode();
    }

    void encode(ByteWriter writer) {
        Map<String, Integer> indexesByZone = new LinkedHashMap<>();
        zonesByNodeId.forEach(zone -> indexesByZone.putIfAbsent(zone, indexesByZone.size()));
        writer.writeVarLong(indexesByZone.size());
        indexesByZone.keySet().forEach(writer::writeString);
        zonesByNodeId.forEach(zone -> writer.writeVarLong(Objects.requireNonNull(indexesByZone.get(zone))));
    }
}
