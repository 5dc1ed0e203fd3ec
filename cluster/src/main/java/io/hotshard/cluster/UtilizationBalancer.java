package io.hotshard.cluster;

import io.hotshard.protocol.MachineLoad;
import io.hotshard.replication.ReplicaStatus.FollowerStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Finds the followers whose machines, even with this leader, would be less utilized than its own. The utilization includes what no
 * call rate shows: packets, loans, relaying and steal. See journal/design/busy-machines.md.
 */
final class UtilizationBalancer {
    /** A leader moves from minPercent on, if it has expected a gain of minGainPercent for confirmationNs. */
    private record Rule(int minPercent, int minGainPercent, long confirmationNs) {}

    /**
     * At the first utilization, a small machine's backlog grows by the second. At the second, it delays some calls by hundreds of
     * milliseconds. The third spreads the leaders after an outage.
     */
    private static final List<Rule> RULES = List.of(
            new Rule(80, 5, TimeUnit.MILLISECONDS.toNanos(200)),
            new Rule(72, 5, TimeUnit.MILLISECONDS.toNanos(1_500)),
            new Rule(50, 10, TimeUnit.MILLISECONDS.toNanos(5_000)));

    private Map<Integer, Long> gainStartNsByNodeId = Map.of();

    /**
     * Returns the followers that should lead instead, the best first. Call it periodically.
     *
     * @param followers empty unless this replica leads and may move
     * @param loadShare the part of its machine's utilization that this leader causes
     */
    List<Integer> updateDestinations(
            MachineLoad machine, double loadShare, List<FollowerStatus> followers, long nowNs) {
        Rule rule = RULES.stream()
                .filter(candidate -> machine.utilizationPercent() >= candidate.minPercent)
                .findFirst()
                .orElse(RULES.getLast());
        Map<Integer, Double> predictedPercentsByNodeId = new HashMap<>();
        Map<Integer, Long> newStartNsByNodeId = new HashMap<>();
        for (FollowerStatus follower : followers) {
            double percent = predictUtilizationPercent(machine, loadShare, follower.machine());
            if (machine.utilizationPercent() >= rule.minPercent
                    && percent <= machine.utilizationPercent() - rule.minGainPercent) {
                predictedPercentsByNodeId.put(follower.nodeId(), percent);
                newStartNsByNodeId.put(follower.nodeId(), gainStartNsByNodeId.getOrDefault(follower.nodeId(), nowNs));
            }
        }
        gainStartNsByNodeId = newStartNsByNodeId;
        return newStartNsByNodeId.entrySet().stream()
                .filter(entry -> nowNs - entry.getValue() >= rule.confirmationNs)
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparing(predictedPercentsByNodeId::get))
                .toList();
    }

    private static double predictUtilizationPercent(MachineLoad source, double loadShare, MachineLoad destination) {
        return destination.cpuSpeed() == 0
                ? Double.POSITIVE_INFINITY
                : destination.utilizationPercent()
                        + loadShare * source.utilizationPercent() * source.cpuSpeed() / destination.cpuSpeed();
    }
}
