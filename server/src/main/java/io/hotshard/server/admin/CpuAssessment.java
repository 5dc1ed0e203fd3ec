package io.hotshard.server.admin;

import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import java.util.Map;

/** Finds the nodes that have at most half of the cluster's median CPU speed. */
final class CpuAssessment {
    private final Map<Integer, CpuStatus> cpusByNodeId;
    private final int medianSpeed;

    CpuAssessment(Map<Integer, CpuStatus> cpusByNodeId) {
        this.cpusByNodeId = cpusByNodeId;
        int[] speeds = cpusByNodeId.values().stream()
                .mapToInt(CpuStatus::speed)
                .filter(speed -> speed > 0)
                .sorted()
                .toArray();
        medianSpeed = speeds.length == 0 ? 0 : speeds[speeds.length / 2];
    }

    boolean isSlow(int nodeId) {
        return getCpu(nodeId).speed() > 0 && 2 * getCpu(nodeId).speed() <= medianSpeed;
    }

    /** Warns if a shard with a hot partition has not left a slow node. */
    ShardSummary addProblem(ShardSummary hotShard) {
        Integer nodeId = hotShard.leaderNodeId();
        if (nodeId == null || !isSlow(nodeId)) {
            return hotShard;
        }
        CpuStatus cpu = getCpu(nodeId);
        return hotShard.withProblem(
                Health.WARNING,
                "its leader, node " + nodeId + ", has a slow CPU: " + 100 * cpu.speed() / medianSpeed
                        + "% of the median speed, with " + cpu.stolenPercent() + "% lost to steal and "
                        + cpu.contendedPercent() + "% to other processes or a quota");
    }

    private CpuStatus getCpu(int nodeId) {
        return cpusByNodeId.getOrDefault(nodeId, CpuStatus.UNKNOWN);
    }
}
