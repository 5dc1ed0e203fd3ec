package io.hotshard.bench.scenario;

import io.hotshard.protocol.Directory;
import io.hotshard.server.admin.ClusterStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The roles of the live hosts at the start of a run.
 *
 * @param faultHostIndexes the targets of each of the run's faults; no host is the target of two
 */
record Layout(Map<Integer, Role> rolesByHost, List<List<Integer>> faultHostIndexes) {
    /** hotShardIds starts with the shard of the most popular event. */
    static Layout createLayout(
            List<Integer> hostIndexes,
            int firstConsumerIndex,
            ClusterStatus status,
            Directory directory,
            List<Integer> hotShardIds,
            List<ScheduledFault> faults)
            throws IOException {
        Map<Integer, Role> roles = new TreeMap<>();
        for (int index : hostIndexes) {
            roles.put(
                    index,
                    hotShardIds.stream()
                            .map(shardId -> index >= firstConsumerIndex
                                    ? Role.CONSUMER
                                    : findRole(index, status, directory, shardId))
                            .min(Comparator.naturalOrder())
                            .orElseThrow());
        }
        List<List<Integer>> targetIndexes = new ArrayList<>();
        for (ScheduledFault fault : faults) {
            // The last, because the first nodes also hold the directory.
            List<Integer> indexes = hostIndexes.reversed().stream()
                    .filter(index -> isTarget(fault.target(), index, status, directory, hotShardIds.getFirst()))
                    .filter(index -> targetIndexes.stream().noneMatch(earlierIndexes -> earlierIndexes.contains(index)))
                    .limit(fault.target() == FaultTarget.HOT_ZONE ? hostIndexes.size() : 1)
                    .toList();
            if (indexes.isEmpty()) {
                throw new IOException("no host is left for " + fault);
            }
            targetIndexes.add(indexes);
        }
        return new Layout(roles, targetIndexes);
    }

    /** Returns the index of the fault that hits the host, or -1. */
    int findFaultIndex(int hostIndex) {
        return IntStream.range(0, faultHostIndexes.size())
                .filter(index -> faultHostIndexes.get(index).contains(hostIndex))
                .findFirst()
                .orElse(-1);
    }

    Role getRole(int hostIndex) {
        return Objects.requireNonNull(rolesByHost.get(hostIndex));
    }

    List<Integer> listHosts(Role role) {
        return rolesByHost.keySet().stream()
                .filter(index -> getRole(index) == role)
                .sorted()
                .toList();
    }

    private static boolean isTarget(
            FaultTarget target, int hostIndex, ClusterStatus status, Directory directory, int hotShardId) {
        if (target != FaultTarget.HOT_ZONE) {
            return findRole(hostIndex, status, directory, hotShardId) == Role.valueOf(target.name());
        }
        Integer leaderNodeId = status.shards().get(hotShardId).leaderNodeId();
        return status.zones().stream()
                .anyMatch(zone ->
                        zone.nodeIds().contains(leaderNodeId) && zone.nodeIds().contains(hostIndex));
    }

    private static Role findRole(int hostIndex, ClusterStatus status, Directory directory, int hotShardId) {
        if (hostIndex >= status.nodes().size()) {
            return Role.GENERATOR;
        }
        if (Objects.equals(status.shards().get(hotShardId).leaderNodeId(), hostIndex)) {
            return Role.HOT_LEADER;
        }
        if (directory.getReplicaNodeIds(hotShardId).contains(hostIndex)) {
            return Role.HOT_FOLLOWER;
        }
        if (directory.getRelayNodeIds(hotShardId).contains(hostIndex)) {
            return Role.RELAY;
        }
        boolean isLeader = status.shards().stream().anyMatch(shard -> Objects.equals(shard.leaderNodeId(), hostIndex));
        return isLeader && !status.nodes().get(hostIndex).reserved() ? Role.WALLET_LEADER : Role.SPARE;
    }
}
