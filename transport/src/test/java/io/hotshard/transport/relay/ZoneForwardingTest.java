package io.hotshard.transport.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.protocol.Directory;
import io.hotshard.protocol.NodeZones;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.RelayCandidates;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneForwardingTest {
    private static final int NODE_COUNT = 300;
    private static final List<Integer> NODE_IDS =
            IntStream.range(0, NODE_COUNT).boxed().toList();

    /** After the first row, the zones follow no pattern, as after many replacements. */
    private static final List<String> ZONES = drawZones();

    @Test
    void forwardsThroughTheZoneOfOneEndpoint() {
        NodeGrid grid = createGrid(ZONES);
        for (int nodeId : NODE_IDS) {
            for (int targetNodeId : NODE_IDS) {
                if (nodeId != targetNodeId && !grid.areNeighbors(nodeId, targetNodeId)) {
                    int forwarderId = grid.streamIntermediaries(nodeId, targetNodeId)
                            .findFirst()
                            .orElseThrow();
                    assertTrue(grid.areNeighbors(nodeId, forwarderId) && grid.areNeighbors(forwarderId, targetNodeId));
                    assertTrue(
                            List.of(ZONES.get(nodeId), ZONES.get(targetNodeId)).contains(ZONES.get(forwarderId)));
                }
            }
        }
    }

    @Test
    void keepsNeighborsWhenNodesAreAdded() {
        NodeGrid smallGrid = createGrid(ZONES.subList(0, 100));
        NodeGrid grid = createGrid(ZONES);
        for (int pairIndex = 0; pairIndex < 100 * 100; pairIndex++) {
            assertEquals(
                    smallGrid.areNeighbors(pairIndex / 100, pairIndex % 100),
                    grid.areNeighbors(pairIndex / 100, pairIndex % 100));
        }
    }

    @Test
    void boundsNeighborsOfZoneWithOneColumn() {
        NodeGrid grid = createGrid(
                NODE_IDS.stream().map(nodeId -> nodeId < 31 ? "a" : "b").toList());
        assertTrue(NODE_IDS.stream()
                        .filter(nodeId -> grid.areNeighbors(31, nodeId))
                        .count()
                <= 31 + 2 * 10);
    }

    @Test
    void dividesEachZoneAmongItsOwnRelays() {
        List<Integer> relayNodeIds = NODE_IDS.subList(3, 12);
        RelayAssignment assignment = new RelayAssignment(relayNodeIds, new NodeZones(ZONES));
        int[] ownerCounts = new int[NODE_COUNT];
        for (int nodeId : NODE_IDS) {
            List<Integer> choices = IntStream.range(0, 9)
                    .mapToObj(count -> assignment.getRelayNodeId(nodeId, count))
                    .toList();
            assertEquals(Set.copyOf(relayNodeIds), Set.copyOf(choices));
            choices.subList(0, 3).forEach(relayNodeId -> assertEquals(ZONES.get(nodeId), ZONES.get(relayNodeId)));
            ownerCounts[choices.get(0)]++;
        }
        for (int relayNodeId : relayNodeIds) {
            assertEquals(Collections.frequency(ZONES, ZONES.get(relayNodeId)) / 3.0, ownerCounts[relayNodeId], 1);
        }
    }

    @Test
    void dividesZoneWithTooFewRelaysAmongAll() {
        List<Integer> relayNodeIds = List.of(0, 1, 2, 4, 5, 7, 8, 10, 11);
        RelayAssignment assignment = new RelayAssignment(relayNodeIds, new NodeZones(ZONES));
        assertTrue(NODE_IDS.stream()
                        .filter(nodeId -> assignment.getRelayNodeId(nodeId, 0) == 0)
                        .count()
                <= NODE_COUNT / 9);
    }

    private static List<String> drawZones() {
        SplittableRandom random = new SplittableRandom(1);
        return NODE_IDS.stream()
                .map(nodeId -> "zone" + (nodeId < 32 ? nodeId % 3 : random.nextInt(3)))
                .toList();
    }

    private static NodeGrid createGrid(List<String> zones) {
        return new NodeGrid(new Directory(
                1,
                Collections.nCopies(zones.size(), ""),
                List.of(List.of(0)),
                RangeMap.divideEqually(1),
                new RelayCandidates(List.of(), NODE_IDS.subList(0, zones.size()), List.of()),
                new NodeZones(zones)));
    }
}
