package io.hotshard.cluster.directory;

import io.hotshard.protocol.NodeZones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides the spare nodes into disjoint groups of relays, in proportion to the loads of their sales. The sales of one group
 * have the same relays, so a client or a wallet shard has one relay for all of them. See journal/design/many-sales.md.
 */
final class RelayGroups {
    /** A sale's group follows from its load in such coarse steps that a corrected rate rarely changes it. */
    private static final int LOAD_STEP_COUNT = 3;

    private static final double MIN_LOAD = 0.25;

    private RelayGroups() {}

    /** Returns the relays of each of sales. spareNodeIds takes the zones in turn. */
    static List<List<Integer>> assignRelays(
            List<ShardRecord> sales, List<Integer> spareNodeIds, NodeZones zones, int maxRelayCount) {
        List<Integer> nodeIds = spareNodeIds.subList(0, Math.min(spareNodeIds.size(), sales.size() * maxRelayCount));
        double[] loads = sales.stream().mapToDouble(RelayGroups::computeLoad).toArray();
        int[] groupIndexes = selectGroups(loads, nodeIds.size(), maxRelayCount);
        double[] groupLoads = new double[Arrays.stream(groupIndexes).max().orElse(0) + 1];
        for (int index = 0; index < loads.length; index++) {
            groupLoads[groupIndexes[index]] += loads[index];
        }
        List<List<Integer>> groups = divideNodes(nodeIds, zones, groupLoads, maxRelayCount);
        return Arrays.stream(groupIndexes).mapToObj(groups::get).toList();
    }

    /** An automatic isolation that joins a shard changes no relay. */
    private static double computeLoad(ShardRecord shard) {
        long callsPerSecond = shard.isolations().stream()
                .filter(isolation -> !isolation.automatic())
                .mapToLong(Isolation::callsPerSecond)
                .sum();
        return shard.isShared() ? Math.clamp((double) callsPerSecond / shard.nodeCallsPerSecond(), MIN_LOAD, 1) : 1;
    }

    /** Returns each sale's index among the fewest groups whose shares of nodeCount are at most about maxRelayCount. */
    private static int[] selectGroups(double[] loads, int nodeCount, int maxRelayCount) {
        int[] groupIndexes = new int[loads.length];
        for (int groupCount = 1; groupCount <= loads.length; groupCount++) {
            List<Long> groupSteps = new ArrayList<>(Collections.nCopies(groupCount, 0L));
            long totalSteps = 0;
            for (int index = 0; index < loads.length; index++) {
                long steps = Math.round(LOAD_STEP_COUNT * loads[index]);
                groupIndexes[index] = groupSteps.indexOf(Collections.min(groupSteps));
                groupSteps.set(groupIndexes[index], groupSteps.get(groupIndexes[index]) + steps);
                totalSteps += steps;
            }
            if (nodeCount * Collections.max(groupSteps) / totalSteps <= maxRelayCount) {
                break;
            }
        }
        return groupIndexes;
    }

    /** Gives each node to the group with the fewest relays of its zone for its load. A node's group depends on no later node. */
    private static List<List<Integer>> divideNodes(
            List<Integer> nodeIds, NodeZones zones, double[] groupLoads, int maxRelayCount) {
        List<List<Integer>> groups = Stream.<List<Integer>>generate(ArrayList::new)
                .limit(groupLoads.length)
                .toList();
        Map<String, int[]> countsByZone = new HashMap<>();
        for (int nodeId : nodeIds) {
            int[] counts = countsByZone.computeIfAbsent(zones.getZone(nodeId), _ -> new int[groupLoads.length]);
            IntStream.range(0, groups.size())
                    .filter(index -> groups.get(index).size() < maxRelayCount)
                    .boxed()
                    .min(Comparator.<Integer>comparingDouble(index -> counts[index] / groupLoads[index])
                            .thenComparingInt(index -> groups.get(index).size()))
                    .ifPresent(index -> {
                        counts[index]++;
                        groups.get(index).add(nodeId);
                    });
        }
        return groups.stream().map(zones::interleaveZones).toList();
    }
}
