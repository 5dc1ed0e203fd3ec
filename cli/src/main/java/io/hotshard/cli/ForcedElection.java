package io.hotshard.cli;

import io.hotshard.cluster.AbandonedFiles;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.recovery.ForcedElectionPlan;
import io.hotshard.cluster.recovery.RecoveryStep;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.ClusterStatus.ReplicaState;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.admin.ClusterSurvey;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.util.List;

/** What a recovery does to one shard without a leader, according to one survey. */
final class ForcedElection {
    private final ShardSummary shard;
    private final ClusterSurvey survey;
    private final ForcedElectionPlan plan;
    private final List<Integer> unusableNodeIds;

    ForcedElection(ShardSummary shard, ClusterSurvey survey) {
        this.shard = shard;
        this.survey = survey;
        plan = new ForcedElectionPlan(survey.surveyReplicas(shard), shard.selectNodeIds(this::isRemainingDataReplica));
        unusableNodeIds = plan.getUnusableNodeIds();
    }

    /** Throws ConfigurationException if a running node can have later transactions, or if no replica could lead. */
    void checkObstacles() {
        for (int nodeId : shard.selectNodeIds(replica -> !replica.hasOpenState() && !replica.arbiter())) {
            NodeStatus report = survey.reportsByNodeId().get(nodeId);
            if (report != null) {
                report.findClosedReason(shard.shardId()).ifPresent(reason -> {
                    throw createReplicaError(nodeId, "is not open (" + reason + ")", "it is open");
                });
            } else if (survey.status().nodes().stream()
                    .filter(NodeSummary::runsOlderRelease)
                    .anyMatch(node -> node.nodeId() == nodeId)) {
                throw createReplicaError(nodeId, "runs an older release", "that node is upgraded");
            }
        }
        // A stopped replica could have the shard's only data.
        List<Integer> stoppedNodeIds = listStoppedNodeIds().stream()
                .filter(nodeId -> !survey.removedNodeIds().contains(nodeId))
                .toList();
        if (!plan.hasUsableData() && !stoppedNodeIds.isEmpty()) {
            throw new ConfigurationException("nothing was changed, because no running replica of shardId="
                    + shard.shardId() + " has usable data; start nodes " + stoppedNodeIds
                    + ", with an empty data directory where the disk is lost");
        }
        if (!plan.hasRunningMajority()) {
            throw new ConfigurationException("shardId=" + shard.shardId() + " has running replicas on nodes "
                    + shard.selectNodeIds(ReplicaSummary::hasOpenState) + "; start a majority of voterSets="
                    + plan.getVoterSets()
                    + ", with an empty data directory where the disk is lost");
        }
    }

    String describeRisk() {
        StringBuilder text = new StringBuilder();
        List<Integer> trustedNodeIds =
                plan.selectForcedNodeIds().stream().sorted().toList();
        if (shard.shardId() == DirectoryShard.SHARD_ID) {
            return "The directory is " + shard.problem() + ". Recovery restores it from the nodes' cached copies.\n";
        }
        text.append("""
            Shard %d is %s.
            Recovery trusts the replicas on nodes %s as they are. If one of their disks was emptied, damaged or
            restored from a copy, ACKNOWLEDGED TRANSACTIONS CAN BE LOST for good, a retry can take effect twice, and
            rows that were lent between shards can disagree. Bringing a missing node back with its data has no such risk.
            """.formatted(shard.shardId(), shard.problem(), trustedNodeIds));
        if (!unusableNodeIds.isEmpty()) {
            text.append("The checkpoints on nodes " + unusableNodeIds + " need log entries that no running replica has,"
                    + " or were removed, so THEIR TRANSACTIONS ARE LOST. Those replicas restart empty, and keep their files as shard-"
                    + shard.shardId() + "/" + AbandonedFiles.NAME_PREFIX + "* until you delete them.\n");
        }
        text.append(describeStoppedNodes(trustedNodeIds));
        List<Integer> removedNodeIds = trustedNodeIds.stream()
                .filter(survey.removedNodeIds()::contains)
                .toList();
        if (!removedNodeIds.isEmpty()) {
            text.append(
                    "Nodes " + removedNodeIds + " are removed, so the shard can stay degraded. If it does, wait until"
                            + " 'hotshard status' shows no lag on its other running replicas, stop those removed nodes, and repeat this command.\n");
        }
        if (!plan.hasUsableData()) {
            text.append("No replica has data, so the shard resumes WITHOUT ANY ROWS, except those that a recent move"
                    + " brought: they return AS THEY WERE AT THAT MOVE, without the later transactions.\n");
        }
        return text.toString();
    }

    List<Integer> abandonUnusableReplicas(AdminClient admin) throws IOException {
        for (RecoveryStep step : plan.listAbandonmentSteps()) {
            admin.runRecoveryStep(step);
        }
        return unusableNodeIds;
    }

    void forceReplicas(AdminClient admin) throws IOException {
        for (RecoveryStep step : plan.listElectionSteps()) {
            admin.runRecoveryStep(step);
        }
    }

    private List<Integer> listStoppedNodeIds() {
        return shard.selectNodeIds(replica -> replica.state() == ReplicaState.UNREACHABLE && !replica.arbiter());
    }

    /** A removed node counts while its replica is open, since it can have the most recent log. */
    private boolean isRemainingDataReplica(ReplicaSummary replica) {
        return !replica.arbiter()
                && (replica.hasOpenState() || !survey.removedNodeIds().contains(replica.nodeId()));
    }

    /** A majority that needs a rejoining replica, or an old copy, can lack commits that a stopped node has. */
    private String describeStoppedNodes(List<Integer> trustedNodeIds) {
        List<Integer> stoppedNodeIds = listStoppedNodeIds();
        if (stoppedNodeIds.isEmpty()) {
            return "";
        }
        List<Integer> rejoiningNodeIds = shard.selectNodeIds(replica -> trustedNodeIds.contains(replica.nodeId())
                && (replica.state() == ReplicaState.REJOINING || unusableNodeIds.contains(replica.nodeId())));
        String risk = rejoiningNodeIds.isEmpty()
                ? "If a trusted replica is a copy, the unreachable nodes " + stoppedNodeIds + " may be newer."
                : "The replicas on nodes " + rejoiningNodeIds + " are empty, damaged or outdated, so the unreachable"
                        + " nodes " + stoppedNodeIds + " MAY HAVE THE ONLY COPY of the latest transactions.";
        return risk + " A replica that returns with lost commits keeps them, and 'hotshard status' reports it.\n";
    }

    private ConfigurationException createReplicaError(int nodeId, String state, String condition) {
        return new ConfigurationException("nothing was changed, because the replica of shardId=" + shard.shardId()
                + " on node " + nodeId + " " + state + " and may have the latest transactions; repeat the command once "
                + condition + ", or stop that node if its data is lost");
    }
}
