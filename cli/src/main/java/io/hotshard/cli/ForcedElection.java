package io.hotshard.cli;

import io.hotshard.cluster.AbandonedFiles;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.replication.ReplicaStatus;
import io.hotshard.replication.Survivor;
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
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** What a recovery does to one shard without a leader, according to one survey. */
final class ForcedElection {
    private final ShardSummary shard;
    private final ClusterSurvey survey;
    private final SortedMap<Integer, ReplicaStatus> statusesByNodeId = new TreeMap<>();
    private final List<Integer> unusableNodeIds;

    ForcedElection(ShardSummary shard, ClusterSurvey survey) {
        this.shard = shard;
        this.survey = survey;
        for (int nodeId : shard.selectNodeIds(ReplicaSummary::hasOpenState)) {
            Objects.requireNonNull(survey.reportsByNodeId().get(nodeId))
                    .findShard(shard.shardId())
                    .ifPresent(status -> statusesByNodeId.put(nodeId, status.replica()));
        }
        unusableNodeIds = Survivor.selectUnusableNodeIds(statusesByNodeId);
    }

    /** Returns the nodes to force, in order. */
    static List<Integer> selectForcedNodeIds(ShardSummary shard) {
        List<Integer> runningNodeIds = shard.selectNodeIds(ReplicaSummary::hasOpenState);
        if (!shard.hasMajority(ReplicaSummary::hasOpenState)) {
            throw new ConfigurationException("shardId=" + shard.shardId() + " has running replicas on nodes "
                    + runningNodeIds + "; start a majority of voterSets=" + shard.voterSets()
                    + ", with an empty data directory where the disk is lost");
        }
        List<Survivor> survivors = shard.replicas().stream()
                .filter(ReplicaSummary::hasOpenState)
                .map(replica -> new Survivor(
                        replica.nodeId(),
                        replica.verified(),
                        replica.state() == ReplicaState.REJOINING,
                        replica.lastTerm(),
                        replica.lastIndex()))
                .toList();
        return Survivor.selectForcedNodeIds(shard.voterSets(), survivors);
    }

    /** Throws ConfigurationException if a running node can have later transactions, or if no replica could lead. */
    void checkObstacles() {
        for (int nodeId : shard.selectNodeIds(replica -> !replica.hasOpenState())) {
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
        List<Integer> stoppedNodeIds = listStoppedNodeIds();
        if (!hasUsableData() && !stoppedNodeIds.isEmpty()) {
            throw new ConfigurationException("nothing was changed, because no running replica of shardId="
                    + shard.shardId() + " has usable data; start nodes " + stoppedNodeIds
                    + ", with an empty data directory where the disk is lost");
        }
    }

    String describeRisk() {
        StringBuilder text = new StringBuilder();
        List<Integer> trustedNodeIds =
                selectForcedNodeIds(shard).stream().sorted().toList();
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
                    + " so THEIR TRANSACTIONS ARE LOST. Those replicas restart empty, and keep their files as shard-"
                    + shard.shardId() + "/" + AbandonedFiles.NAME_PREFIX + "* until you delete them.\n");
        }
        text.append(describeStoppedNodes(trustedNodeIds));
        if (!hasUsableData()) {
            text.append("No replica has data, so the shard resumes WITHOUT ANY ROWS, except those that a recent move"
                    + " brought: they return AS THEY WERE AT THAT MOVE, without the later transactions.\n");
        }
        return text.toString();
    }

    List<Integer> abandonUnusableReplicas(AdminClient admin) throws IOException {
        for (int nodeId : unusableNodeIds) {
            admin.abandonReplica(nodeId, shard.shardId());
        }
        return unusableNodeIds;
    }

    void forceReplicas(AdminClient admin) throws IOException {
        List<Integer> forcedNodeIds = selectForcedNodeIds(shard);
        // A replica that an interrupted recovery has forced could complete a majority without the most recent log.
        for (int nodeId : statusesByNodeId.keySet()) {
            admin.cancelForcedVerification(nodeId, shard.shardId());
        }
        for (int nodeId : forcedNodeIds) {
            if (needsVoters(Objects.requireNonNull(statusesByNodeId.get(nodeId)))) {
                admin.adoptVoters(nodeId, shard.shardId());
            } else {
                admin.forceVerification(nodeId, shard.shardId());
            }
        }
    }

    /** Returns whether replica must be able to stand among the directory's voters, and not among those of its log. */
    private boolean needsVoters(ReplicaStatus replica) {
        if (!hasUsableData()) {
            return true;
        }
        return replica.lastIndex() > 0
                && statusesByNodeId.values().stream()
                        .filter(status -> status.membership().index() > 0)
                        .noneMatch(status -> status.membership().listVoterSets().equals(shard.voterSets()));
    }

    private boolean hasUsableData() {
        for (Map.Entry<Integer, ReplicaStatus> entry : statusesByNodeId.entrySet()) {
            if (entry.getValue().lastIndex() > 0 && !unusableNodeIds.contains(entry.getKey())) {
                return true;
            }
        }
        return false;
    }

    private List<Integer> listStoppedNodeIds() {
        return shard.selectNodeIds(replica -> replica.state() == ReplicaState.UNREACHABLE);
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
