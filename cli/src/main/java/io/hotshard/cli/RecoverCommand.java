package io.hotshard.cli;

import static java.util.stream.Collectors.partitioningBy;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.engine.batch.IdEpochs;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import io.hotshard.replication.Terms;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.ClusterStatus.ReplicaState;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.admin.ClusterSurvey;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.admin.RecoveryAdvice;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "recover", description = "Resumes shards that are unavailable or have lost history.")
final class RecoverCommand extends ClusterCommand {
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(5);

    /** A leader probes 100 shards a second. */
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(15);

    private static final String INCOMPLETE_REPORT_NOTICE =
            "  THIS LIST IS INCOMPLETE: not every shard has answered, so further lost transactions can be applied on one"
                    + " shard only. Once all have leaders, search the nodes' logs for \"was recovered without transactions\".";

    private record WitnessWaiver(int shardId, List<Integer> nodeIds) {}

    @Option(
            names = "--shard",
            paramLabel = "ID",
            description = "One shard that status names. Default: all that need it.")
    private @Nullable Integer shardId;

    @Option(
            names = "--destroyed-nodes",
            paramLabel = "ID",
            split = ",",
            description =
                    "Declares that the data of these nodes is permanently lost, and resumes the shards that wait for them."
                            + " Loses nothing if the other disks are intact.")
    private @Nullable List<Integer> destroyedNodeIds;

    @Option(
            names = "--accept-data-loss",
            description =
                    "Resumes shards although they can lose acknowledged transactions. Without this or --destroyed-nodes,"
                            + " the command only prints that risk.")
    private boolean dataLossAccepted;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (destroyedNodeIds != null && destroyedNodeIds.isEmpty()) {
            throw new ConfigurationException("--destroyed-nodes needs at least one node ID");
        }
        if (destroyedNodeIds != null && dataLossAccepted) {
            throw new ConfigurationException(
                    "run the command with --destroyed-nodes first, and then with --accept-data-loss"
                            + " if a shard has not resumed");
        }
        AdminClient admin = new AdminClient(readClusterFile());
        ClusterSurvey survey = surveyOpenReplicas(admin);
        if (survey.status().shards().isEmpty()) {
            throw new IOException("no node gave its status: "
                    + survey.status().nodes().getFirst().error());
        }
        if (destroyedNodeIds != null) {
            return resumeWithoutNodes(admin, survey, destroyedNodeIds) ? SUCCESS : FAILURE;
        }
        RecoveryAdvice.describeCommand(survey.status().listAllShards(), survey.reportsByNodeId())
                .ifPresent(advice -> getErrorOutput().println("Some " + advice + ", which accepts no data loss."));
        List<WitnessWaiver> witnessWaivers = listWitnessWaivers(survey);
        List<ShardSummary> shards = shardId == null
                ? listShardsInNeed(survey)
                : witnessWaivers.isEmpty() ? List.of(getRecoverableShard(survey, shardId)) : List.of();
        if (shards.isEmpty() && witnessWaivers.isEmpty()) {
            throw new ConfigurationException("no shard needs a recovery");
        }
        if (!recoverShards(admin, survey, shards, witnessWaivers)) {
            return FAILURE;
        }
        boolean haveWaitingShardsResumed = witnessWaivers.isEmpty() || waiveWitnesses(admin, witnessWaivers);
        List<Integer> shardIds = shards.stream().map(ShardSummary::shardId).toList();
        waitUntilServing(admin, shardIds);
        ClusterSurvey result = waitForLossReports(admin, survey, shardIds);
        for (int id : shardIds) {
            getOutput()
                    .println("Shard " + id
                            + (hasRecoveredRanges(result, id)
                                    ? " serves again."
                                    : " will serve once shards " + listOtherLeaderlessShardIds(result, shardIds)
                                            + " have leaders; see 'hotshard status'."));
            LossReport losses = new LossReport(result, id, findRecoveryEpoch(survey, id));
            losses.printLosses(getOutput());
            if (!hasRecoveredRanges(result, id) || !losses.isComplete()) {
                getOutput().println(INCOMPLETE_REPORT_NOTICE);
            }
            findRecoveredRanges(result, id).stream()
                    .flatMap(ranges -> ranges.lostArrivals().stream())
                    .forEach(range -> getOutput().println(describeLostArrival(range)));
        }
        RecoveryAdvice.describeCommand(result.status().listAllShards(), result.reportsByNodeId())
                .ifPresent(advice -> getOutput().println("Other " + advice));
        return haveWaitingShardsResumed ? SUCCESS : FAILURE;
    }

    private boolean waiveWitnesses(AdminClient admin, List<WitnessWaiver> waivers)
            throws IOException, InterruptedException {
        List<Integer> nodeIds =
                waivers.stream().flatMap(waiver -> waiver.nodeIds().stream()).toList();
        List<Integer> shardIds = waivers.stream().map(WitnessWaiver::shardId).toList();
        return new DestroyedNodesRecovery(admin, nodeIds, shardIds::contains)
                .resumeShards(admin.surveyCluster(), getOutput());
    }

    private boolean resumeWithoutNodes(AdminClient admin, ClusterSurvey survey, List<Integer> nodeIds)
            throws IOException, InterruptedException {
        ShardSummary selectedShard = shardId == null ? null : getShard(survey.status(), shardId);
        nodeIds.forEach(nodeId -> DestroyedNodesRecovery.checkDeclaration(nodeId, survey));
        return new DestroyedNodesRecovery(admin, nodeIds, id -> selectedShard == null || id == selectedShard.shardId())
                .resumeShards(survey, getOutput());
    }

    /** The clocks can give an epoch below that of a lost recovery. A second election passes the conflicts that this causes. */
    private static void waitUntilServing(AdminClient admin, List<Integer> shardIds) throws IOException {
        Predicate<ClusterSurvey> isSettled = survey -> shardIds.stream().allMatch(id -> hasRecoveredRanges(survey, id))
                || !listOtherLeaderlessShardIds(survey, shardIds).isEmpty();
        ClusterSurvey survey = admin.waitForSurvey(
                isSettled.or(current -> shardIds.stream().anyMatch(current.status()::hasHistoryConflict)),
                ELECTION_TIMEOUT);
        List<ShardSummary> conflictingShards = shardIds.stream()
                .filter(survey.status()::hasHistoryConflict)
                .map(id -> getShard(survey.status(), id))
                .toList();
        if (!conflictingShards.isEmpty()) {
            electLeaders(admin, survey, conflictingShards);
            admin.waitForSurvey(isSettled, ELECTION_TIMEOUT);
        }
    }

    /** A recovered shard serves before it has compared its history with each other shard, which reveals the losses. */
    private static ClusterSurvey waitForLossReports(AdminClient admin, ClusterSurvey before, List<Integer> shardIds)
            throws IOException {
        long deadlineNs = System.nanoTime() + REPORT_TIMEOUT.toNanos();
        return admin.waitForSurvey(
                survey -> System.nanoTime() - deadlineNs > 0
                        || !listOtherLeaderlessShardIds(survey, shardIds).isEmpty()
                        || shardIds.stream()
                                .allMatch(id -> hasRecoveredRanges(survey, id)
                                        && new LossReport(survey, id, findRecoveryEpoch(before, id)).isComplete()),
                ELECTION_TIMEOUT);
    }

    private static Stream<ShardStatus> streamReplicas(ClusterSurvey survey, int shardId) {
        return survey.reportsByNodeId().values().stream().flatMap(report -> report.findShard(shardId).stream());
    }

    private static void requireUnusedIdEpoch(ClusterSurvey survey, int shardId) {
        if (streamReplicas(survey, shardId).anyMatch(replica -> replica.engine().idEpoch() >= IdEpochs.MAX_EPOCH)) {
            throw new ConfigurationException("nothing was changed, because shardId=" + shardId + " has reached idEpoch="
                    + IdEpochs.MAX_EPOCH + ", so a recovery would overflow its transaction IDs");
        }
    }

    private static long findRecoveryEpoch(ClusterSurvey survey, int shardId) {
        return streamReplicas(survey, shardId)
                .mapToLong(replica -> Terms.getRecoveryEpoch(replica.replica().lastTerm()))
                .max()
                .orElse(0);
    }

    private static String describeLostArrival(ShardRange range) {
        return "  It had lost the arrival of the partitions with hashes " + range.firstHash() + " to "
                + range.lastHash() + ". "
                + (range.shardId() == Frames.NO_SHARD
                        ? "No shard has kept their rows, so THEY CAN BE EMPTY or outdated."
                        : "They are as shard " + range.shardId() + " handed them over, without later transactions.");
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
    private boolean recoverShards(
            AdminClient admin,
            ClusterSurvey survey,
            List<ShardSummary> selectedShards,
            List<WitnessWaiver> witnessWaivers)
            throws IOException {
        List<ShardSummary> shards = Stream.concat(
                        Stream.ofNullable(survey.status().directory()).filter(RecoverCommand::needsAndAllowsRecovery),
                        selectedShards.stream())
                .distinct()
                .toList();
        shards.stream()
                .filter(shard -> shard.leaderNodeId() == null)
                .forEach(shard -> new ForcedElection(shard, survey).checkObstacles());
        shards.forEach(shard -> requireUnusedIdEpoch(survey, shard.shardId()));
        shards.forEach(shard -> getErrorOutput().print(describeRisk(shard, survey)));
        witnessWaivers.forEach(waiver -> getErrorOutput()
                .println("Shard " + waiver.shardId() + " waits for the unreachable nodes "
                        + waiver.nodeIds()
                        + ". Recovery resumes it without them. If its replicas were restored from copies,"
                        + " it then SERVES THEIR OLD STATE."));
        if (!dataLossAccepted) {
            getErrorOutput().println("Nothing was changed. To proceed, repeat the command with --accept-data-loss.");
            return false;
        }
        getErrorOutput().flush();
        Map<Boolean, List<ShardSummary>> shardsByIsDirectory =
                shards.stream().collect(partitioningBy(shard -> shard.shardId() == DirectoryShard.SHARD_ID));
        electLeaders(admin, survey, shardsByIsDirectory.getOrDefault(true, List.of()));
        List<ShardSummary> dataShards = shardsByIsDirectory.getOrDefault(false, List.of());
        ClusterSurvey latestSurvey = admin.waitForSurvey(
                current -> dataShards.stream().allMatch(shard -> hasLatestDirectory(shard, current)), ELECTION_TIMEOUT);
        electLeaders(admin, latestSurvey, dataShards);
        return true;
    }

    /** Includes a shard that is electing a leader by itself, since that leader can have to wait for the stopped witnesses. */
    private List<WitnessWaiver> listWitnessWaivers(ClusterSurvey survey) {
        return survey.status().shards().stream()
                .filter(shard -> shardId == null
                        ? !lacksQuorum(shard, survey)
                        : shardId == shard.shardId() && shard.leaderNodeId() != null)
                .map(shard -> new WitnessWaiver(
                        shard.shardId(),
                        shard.leaderNodeId() == null
                                ? RecoveryAdvice.listStoppedWitnessNodeIds(shard, survey.reportsByNodeId())
                                : DestroyedNodesRecovery.createPlan(shard, survey)
                                        .getMissingNodeIds()))
                .filter(waiver -> !waiver.nodeIds().isEmpty())
                .toList();
    }

    /** Omits a shard that is only electing a leader. */
    private static List<ShardSummary> listShardsInNeed(ClusterSurvey survey) {
        return survey.status().listAllShards().stream()
                .filter(shard -> lacksQuorum(shard, survey) || survey.status().hasHistoryConflict(shard.shardId()))
                .toList();
    }

    /** After a full restart, a shard whose replicas all run with their data, and can store more, resumes by itself. */
    private static boolean lacksQuorum(ShardSummary shard, ClusterSurvey survey) {
        return shard.leaderNodeId() == null
                && !shard.hasVerifiedQuorum()
                && shard.replicas().stream()
                        .anyMatch(replica -> !replica.hasOpenState()
                                || replica.state() == ReplicaState.REJOINING
                                || hasWriteRefusal(survey, shard.shardId(), replica.nodeId()));
    }

    private static boolean hasWriteRefusal(ClusterSurvey survey, int shardId, int nodeId) {
        return Optional.ofNullable(survey.reportsByNodeId().get(nodeId))
                .flatMap(report -> report.findShard(shardId))
                .filter(replica -> replica.writeRefusal() != null)
                .isPresent();
    }

    private static boolean hasRecoveredRanges(ClusterSurvey survey, int shardId) {
        return findRecoveredRanges(survey, shardId).isPresent();
    }

    private static Optional<RangeStatus> findRecoveredRanges(ClusterSurvey survey, int shardId) {
        return streamReplicas(survey, shardId)
                .filter(replica -> !replica.history().witnesses().suspended())
                .flatMap(replica -> Stream.ofNullable(replica.ranges()))
                .filter(ranges -> !ranges.recovering())
                .findFirst();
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
            if (shard.leaderNodeId() != null) {
                admin.acceptDataLoss(shard.leaderNodeId(), shard.shardId());
            } else {
                forceElection(admin, survey, shard.shardId());
            }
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

    /** Does nothing if the shard has elected a leader by itself, since the risks were printed. */
    private static void forceElection(AdminClient admin, ClusterSurvey survey, int shardId) throws IOException {
        ShardSummary shard = getShard(survey.status(), shardId);
        if (shard.leaderNodeId() != null) {
            return;
        }
        ForcedElection election = new ForcedElection(shard, survey);
        election.checkObstacles();
        List<Integer> abandonedNodeIds = election.abandonUnusableReplicas(admin);
        if (abandonedNodeIds.isEmpty()) {
            election.forceReplicas(admin);
            return;
        }
        ClusterSurvey reopened = admin.waitForSurvey(
                current -> getShard(current.status(), shardId)
                        .selectNodeIds(ReplicaSummary::hasOpenState)
                        .containsAll(abandonedNodeIds),
                ELECTION_TIMEOUT);
        new ForcedElection(getShard(reopened.status(), shardId), reopened).forceReplicas(admin);
    }

    /** The event that stops a data shard often stops the directory too, whose content the nodes' caches restore. */
    private static boolean needsAndAllowsRecovery(ShardSummary shard) {
        return shard.leaderNodeId() == null
                && !shard.hasVerifiedQuorum()
                && shard.hasMajority(ReplicaSummary::hasOpenState);
    }

    private static String describeRisk(ShardSummary shard, ClusterSurvey survey) {
        if (shard.leaderNodeId() == null) {
            return new ForcedElection(shard, survey).describeRisk();
        }
        return """
            Shard %d is %s.
            Recovery continues without that history. Its ACKNOWLEDGED TRANSACTIONS ARE LOST for good, a retry can take
            effect twice, and a transaction that involved another shard can remain applied there only.
            """.formatted(shard.shardId(), shard.problem());
    }

    private static ShardSummary getShard(ClusterStatus status, int shardId) {
        return status.listAllShards().stream()
                .filter(candidate -> candidate.shardId() == shardId)
                .findFirst()
                .orElseThrow(() -> new ConfigurationException(
                        "shardId=" + shardId + " is not one of the shards that 'hotshard status' lists"));
    }

    private static ShardSummary getRecoverableShard(ClusterSurvey survey, int shardId) {
        ClusterStatus status = survey.status();
        ShardSummary shard = getShard(status, shardId);
        // A client's claim can be forged, so it counts only for a shard that the operator names.
        boolean lacksClientPosition = streamReplicas(survey, shardId)
                .anyMatch(replica -> replica.history().lacksClientPosition());
        if (shard.leaderNodeId() != null && !status.hasHistoryConflict(shardId) && !lacksClientPosition) {
            throw new ConfigurationException(
                    "shardId=" + shardId + " has leader node " + shard.leaderNodeId() + " and needs no recovery");
        }
        return shard;
    }
}
