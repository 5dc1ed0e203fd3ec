package io.hotshard.cluster;

import io.hotshard.protocol.MachineLoad;
import io.hotshard.replication.ReplicaStatus.FollowerStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;

/**
 * Finds the followers whose machines, even with this leader, would be less utilized than its own. The utilization includes what no
 * call rate shows: packets, loans, relaying and steal. See journal/design/busy-machines.md.
 */
final class UtilizationBalancer {
    /** From this utilization on, a gain of MIN_GAIN_PERCENT moves a leader, which spreads the leaders after an outage. */
    private static final int LOADED_PERCENT = 50;

    private static final int MIN_GAIN_PERCENT = 10;
    private static final long LOADED_CONFIRMATION_NS = TimeUnit.SECONDS.toNanos(5);

    /** From this utilization on, a small machine delays some calls by hundreds of milliseconds. */
    private static final int BUSY_PERCENT = 72;

    private static final int MIN_BUSY_GAIN_PERCENT = 5;
    private static final long BUSY_CONFIRMATION_NS = TimeUnit.MILLISECONDS.toNanos(1_500);

    /** From this utilization on, its backlog grows. */
    private static final int SATURATED_PERCENT = 80;

    /** The short confirmation needs this much more steal, since a follower's report is older, and a rising load looks like a gain. */
    private static final int MIN_EXCESS_STOLEN_PERCENT = 15;

    private static final long SATURATED_CONFIRMATION_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private Map<Integer, Long> gainStartNsByNodeId = Map.of();

    /**
     * Returns the followers that should lead instead, the best first. Call it periodically.
     *
     * @param followers empty unless this replica leads and may move
     * @param loadShare the part of its machine's utilization that this leader causes
     */
    List<Integer> updateDestinations(
            MachineLoad machine, double loadShare, List<FollowerStatus> followers, long nowNs) {
        int percent = machine.utilizationPercent();
        int maxPredictedPercent = percent - (percent >= BUSY_PERCENT ? MIN_BUSY_GAIN_PERCENT : MIN_GAIN_PERCENT);
        ToDoubleFunction<FollowerStatus> predictPercent =
                follower -> predictUtilizationPercent(machine, loadShare, follower.machine());
        Map<Integer, Long> newStartNsByNodeId = new HashMap<>();
        for (FollowerStatus follower : followers) {
            if (percent >= LOADED_PERCENT && predictPercent.applyAsDouble(follower) <= maxPredictedPercent) {
                newStartNsByNodeId.put(follower.nodeId(), gainStartNsByNodeId.getOrDefault(follower.nodeId(), nowNs));
            }
        }
        gainStartNsByNodeId = newStartNsByNodeId;
        return followers.stream()
                .filter(follower -> nowNs - newStartNsByNodeId.getOrDefault(follower.nodeId(), nowNs)
                        >= getConfirmationNs(machine, follower.machine()))
                .sorted(Comparator.comparingDouble(predictPercent))
                .map(FollowerStatus::nodeId)
                .toList();
    }

    private static long getConfirmationNs(MachineLoad source, MachineLoad destination) {
        if (source.utilizationPercent() >= SATURATED_PERCENT
                && source.stolenPercent() - destination.stolenPercent() >= MIN_EXCESS_STOLEN_PERCENT) {
            return SATURATED_CONFIRMATION_NS;
        }
        return source.utilizationPercent() >= BUSY_PERCENT ? BUSY_CONFIRMATION_NS : LOADED_CONFIRMATION_NS;
    }

    private static double predictUtilizationPercent(MachineLoad source, double loadShare, MachineLoad destination) {
        return destination.cpuSpeed() == 0
                ? Double.POSITIVE_INFINITY
                : destination.utilizationPercent()
                        + loadShare * source.utilizationPercent() * source.cpuSpeed() / destination.cpuSpeed();
    }
}
