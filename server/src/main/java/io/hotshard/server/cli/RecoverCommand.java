package io.hotshard.server.cli;

import static java.util.stream.Collectors.partitioningBy;

import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.replication.Survivor;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.ClusterStatus.ReplicaState;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.admin.ClusterSurvey;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description = "Resumes shards that are unavailable or have lost history. Can lose acknowledged transactions.")
final class RecoverCommand extends ClusterCommand {
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(5);

    @Option(
            names = "--shard",
            paramLabel = "ID",
            description = "One shard that status names. Default: all that need it.")
    private @Nullable Integer shardId;

    @Option(names = "--accept-data-loss", description = "Confirms the risk. Without this, nothing changes.")
    private boolean dataLossAccepted;

    @Override
    public Integer call() throws IOException {
        AdminClient admin = new AdminClient(readClusterFile());
        ClusterSurvey survey = surveyOpenReplicas(admin);
        if (survey.status().shards().isEmpty()) {
            throw new IOException("no node gave its status: "
                    + survey.status().nodes().getFirst().error());
        }
        List<ShardSummary> shards = shardId == null
                ? listShardsInNeed(survey.status())
                : List.of(getRecoverableShard(survey.status(), shardId));
        if (shards.isEmpty()) {
            throw new ConfigurationException("no shard needs a recovery");
        }
        if (!recoverShards(admin, survey, shards)) {
            return FAILURE;
        }
        List<Integer> shardIds = shards.stream().map(ShardSummary::shardId).toList();
        ClusterSurvey result = admin.waitForSurvey(
                current -> shardIds.stream().allMatch(id -> hasRecoveredRanges(current, id))
                        || !listOtherLeaderlessShardIds(current, shardIds).isEmpty(),
                ELECTION_TIMEOUT);
        for (int id : shardIds) {
            getOutput()
                    .println("Shard " + id
                            + (hasRecoveredRanges(result, id)
                                    ? " serves again."
                                    : " will serve once shards " + listOtherLeaderlessShardIds(result, shardIds)
                                            + " have leaders; see 'hotshard status'."));
        }
        return SUCCESS;
    }

    /** Gives the replicas of nodes that have just started some time to open. */
    private static ClusterSurvey surveyOpenReplicas(AdminClient admin) throws IOException {
        long deadlineNs = System.nanoTime() + OPEN_TIMEOUT.toNanos();
        return admin.waitForSurvey(
                survey -> System.nanoTime() - deadlineNs > 0
                        || survey.reportsByNodeId().values().stream()
                                .allMatch(report -> report.closedShards().isEmpty()),
                ELECTION_TIMEOUT);
    }

    /** Prints the risks, and returns false unless they are accepted. */
    private boolean recoverShards(AdminClient admin, ClusterSurvey survey, List<ShardSummary> selectedShards)
            throws IOException {
        List<ShardSummary> shards = Stream.concat(
                        Stream.ofNullable(survey.status().directory()).filter(RecoverCommand::needsAndAllowsRecovery),
                        selectedShards.stream())
                .distinct()
                .toList();
        shards.forEach(shard -> requireOpenReplicas(shard, survey));
        for (ShardSummary shard : shards) {
            getErrorOutput().print(describeRisk(shard));
            if (hasOnlyEmptyReplicas(shard, survey) && shard.shardId() != DirectoryShard.SHARD_ID) {
                getErrorOutput().println("No replica has data, so the shard resumes WITHOUT ANY ROWS.");
            }
        }
        if (!dataLossAccepted) {
            getErrorOutput().println("Nothing was changed. To proceed, repeat the command with --accept-data-loss.");
            return false;
        }
        getErrorOutput().flush();
        Map<Boolean, List<ShardSummary>> shardsByIsDirectory =
                shards.stream().collect(partitioningBy(shard -> shard.shardId() == DirectoryShard.SHARD_ID));
        electLeaders(admin, survey, shardsByIsDirectory.getOrDefault(true, List.of()));
        List<ShardSummary> dataShards = shardsByIsDirectory.getOrDefault(false, List.of());
        admin.waitForSurvey(
                current -> dataShards.stream().allMatch(shard -> hasLatestDirectory(shard, current)), ELECTION_TIMEOUT);
        electLeaders(admin, survey, dataShards);
        return true;
    }

    /** A replica that is loading or being reopened can have the only copy of commits, which a recovery overwrites. */
    private static void requireOpenReplicas(ShardSummary shard, ClusterSurvey survey) {
        if (shard.leaderNodeId() != null) {
            return;
        }
        for (int nodeId : shard.selectNodeIds(replica -> replica.state() == ReplicaState.CLOSED)) {
            Optional.ofNullable(survey.reportsByNodeId().get(nodeId))
                    .flatMap(report -> report.findClosedReason(shard.shardId()))
                    .ifPresent(reason -> {
                        throw new ConfigurationException("nothing was changed, because the replica of shardId="
                                + shard.shardId() + " on node " + nodeId + " is not open (" + reason
                                + ") and may have the latest transactions; repeat the command once it is open, or"
                                + " stop that node if its data is lost");
                    });
        }
    }

    /** Omits a shard that is only electing a leader. */
    private static List<ShardSummary> listShardsInNeed(ClusterStatus status) {
        return status.listAllShards().stream()
                .filter(shard -> lacksQuorum(shard) || status.hasHistoryConflict(shard.shardId()))
                .toList();
    }

    /** After a full restart, a shard whose replicas all run with their data resumes by itself. */
    private static boolean lacksQuorum(ShardSummary shard) {
        return shard.leaderNodeId() == null
                && !shard.hasMajority(ReplicaSummary::verified)
                && shard.replicas().stream()
                        .anyMatch(replica -> !replica.hasOpenState() || replica.state() == ReplicaState.REJOINING);
    }

    private static boolean hasRecoveredRanges(ClusterSurvey survey, int shardId) {
        return survey.reportsByNodeId().values().stream()
                .flatMap(report -> report.findShard(shardId).stream())
                .anyMatch(
                        replica -> replica.ranges() != null && !replica.ranges().recovering());
    }

    private static List<Integer> listOtherLeaderlessShardIds(ClusterSurvey survey, List<Integer> shardIds) {
        return survey.status().shards().stream()
                .filter(shard ->
                        !shardIds.contains(shard.shardId()) && shard.leaderNodeId() == null && !shard.healthy())
                .map(ShardSummary::shardId)
                .toList();
    }

    /** A recovered shard asks the shards of its node's cached directory for their ranges, so that must list them all. */
    private static boolean hasLatestDirectory(ShardSummary shard, ClusterSurvey survey) {
        Collection<NodeStatus> reports = survey.reportsByNodeId().values();
        long latestVersion =
                reports.stream().mapToLong(NodeStatus::directoryVersion).max().orElse(0);
        List<Integer> nodeIds = shard.selectNodeIds(ReplicaSummary::hasOpenState);
        return reports.stream()
                .noneMatch(report -> nodeIds.contains(report.nodeId()) && report.directoryVersion() < latestVersion);
    }

    /** Waits once for all shards, because each survey takes seconds while a lost machine drops packets. */
    private static void electLeaders(AdminClient admin, ClusterSurvey survey, List<ShardSummary> shards)
            throws IOException {
        if (shards.isEmpty()) {
            return;
        }
        for (ShardSummary shard : shards) {
            recoverShard(admin, shard, hasOnlyEmptyReplicas(shard, survey));
        }
        List<Integer> shardIds = shards.stream().map(ShardSummary::shardId).toList();
        admin.waitForStatus(
                status -> status.listAllShards().stream()
                        .filter(shard -> shard.leaderNodeId() != null)
                        .map(ShardSummary::shardId)
                        .toList()
                        .containsAll(shardIds),
                ELECTION_TIMEOUT);
    }

    private static void recoverShard(AdminClient admin, ShardSummary shard, boolean isEmpty) throws IOException {
        if (shard.leaderNodeId() != null) {
            admin.acceptDataLoss(shard.leaderNodeId(), shard.shardId());
        } else {
            for (int nodeId : selectTrustedNodeIds(shard)) {
                if (isEmpty) {
                    admin.adoptVoters(nodeId, shard.shardId());
                }
                admin.forceVerification(nodeId, shard.shardId());
            }
        }
    }

    /** Every replica must be running, since a stopped one could have the shard's only data. */
    private static boolean hasOnlyEmptyReplicas(ShardSummary shard, ClusterSurvey survey) {
        return shard.replicas().stream()
                .allMatch(replica -> Optional.ofNullable(
                                survey.reportsByNodeId().get(replica.nodeId()))
                        .flatMap(report -> report.findShard(shard.shardId()))
                        .filter(status ->
                                status.replica().membership().voterNodeIds().isEmpty())
                        .isPresent());
    }

    /** The event that stops a data shard often stops the directory too, whose content the nodes' caches restore. */
    private static boolean needsAndAllowsRecovery(ShardSummary shard) {
        return shard.leaderNodeId() == null
                && !shard.hasMajority(ReplicaSummary::verified)
                && shard.hasMajority(ReplicaSummary::hasOpenState);
    }

    static List<Integer> selectTrustedNodeIds(ShardSummary shard) {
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

    private static String describeRisk(ShardSummary shard) {
        if (shard.shardId() == DirectoryShard.SHARD_ID) {
            return "The directory is " + shard.problem() + ". Recovery restores it from the nodes' cached copies.\n";
        }
        if (shard.leaderNodeId() != null) {
            return """
                Shard %d is %s.
                Recovery continues without that history. Its ACKNOWLEDGED TRANSACTIONS ARE LOST for good, a retry can take
                effect twice, and a transaction that involved another shard can remain applied there only.
                """.formatted(shard.shardId(), shard.problem());
        }
        return """
            Shard %d is %s.
            Recovery trusts the replicas on nodes %s as they are. If one of their disks was emptied, damaged or
            restored from a copy, ACKNOWLEDGED TRANSACTIONS CAN BE LOST for good, a retry can take effect twice, and
            rows that were lent between shards can disagree. Bringing a missing node back with its data has no such risk.
            """.formatted(shard.shardId(), shard.problem(), selectTrustedNodeIds(shard))
                + describeMissingData(shard);
    }

    /** A majority that needs a rejoining replica can lack commits that a stopped node has. */
    private static String describeMissingData(ShardSummary shard) {
        List<Integer> trustedNodeIds = selectTrustedNodeIds(shard);
        List<Integer> rejoiningNodeIds = shard.selectNodeIds(
                replica -> replica.state() == ReplicaState.REJOINING && trustedNodeIds.contains(replica.nodeId()));
        List<Integer> stoppedNodeIds = shard.selectNodeIds(replica -> replica.state() == ReplicaState.UNREACHABLE);
        return rejoiningNodeIds.isEmpty() || stoppedNodeIds.isEmpty()
                ? ""
                : "The replicas on nodes " + rejoiningNodeIds + " are empty, damaged or outdated, so the unreachable"
                        + " nodes " + stoppedNodeIds + " MAY HAVE THE ONLY COPY of the latest transactions.\n";
    }

    private static ShardSummary getRecoverableShard(ClusterStatus status, int shardId) {
        ShardSummary shard = status.listAllShards().stream()
                .filter(candidate -> candidate.shardId() == shardId)
                .findFirst()
                .orElseThrow(() -> new ConfigurationException(
                        "shardId=" + shardId + " is not one of the shards that 'hotshard status' lists"));
        if (shard.leaderNodeId() != null && !status.hasHistoryConflict(shardId)) {
            throw new ConfigurationException(
                    "shardId=" + shardId + " has leader node " + shard.leaderNodeId() + " and needs no recovery");
        }
        return shard;
    }
}
