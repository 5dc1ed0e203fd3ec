package io.hotshard.cli;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.recovery.DestroyedNodesPlan;
import io.hotshard.cluster.recovery.RecoveryStep;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.admin.ClusterSurvey;
import io.hotshard.server.admin.Health;
import io.hotshard.server.admin.RecoveryAdvice;
import io.hotshard.server.admin.StatusReport;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/** Runs 'recover --destroyed-nodes': repeats each stopped shard's {@link DestroyedNodesPlan} until it serves or cannot. */
final class DestroyedNodesRecovery {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration SURVEY_INTERVAL = Duration.ofMillis(250);

    private final AdminClient admin;
    private final List<Integer> destroyedNodeIds;
    private final IntPredicate isShardSelected;

    DestroyedNodesRecovery(AdminClient admin, List<Integer> destroyedNodeIds, IntPredicate isShardSelected) {
        this.admin = admin;
        this.destroyedNodeIds = destroyedNodeIds.stream().distinct().sorted().toList();
        this.isShardSelected = isShardSelected;
    }

    /** Prints the outcome, and returns whether all selected shards serve. */
    boolean resumeShards(ClusterSurvey firstSurvey, PrintWriter output) throws IOException, InterruptedException {
        SortedSet<Integer> resumedShardIds = new TreeSet<>();
        long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
        ClusterSurvey survey = firstSurvey;
        while (System.nanoTime() - deadlineNs < 0) {
            List<RecoveryStep> steps = listSteps(survey);
            if (steps.isEmpty() && !isAnyShardResuming(survey)) {
                break;
            }
            for (RecoveryStep step : steps) {
                admin.runRecoveryStep(step);
                resumedShardIds.add(step.shardId());
            }
            Thread.sleep(SURVEY_INTERVAL);
            survey = admin.waitForSurvey(current -> !current.status().shards().isEmpty(), TIMEOUT);
        }
        List<ShardSummary> stoppedShards = listStoppedShards(survey);
        stoppedShards.forEach(shard -> resumedShardIds.remove(shard.shardId()));
        if (!resumedShardIds.isEmpty()) {
            output.println("Shards " + resumedShardIds + " serve again.");
            printRemovalAdvice(survey, output);
        } else if (stoppedShards.isEmpty()) {
            output.println("Nothing was changed, because no shard waits for nodes " + destroyedNodeIds + ".");
        }
        stoppedShards.forEach(shard -> output.println(
                "Not resumed: " + StatusReport.formatShardName(shard.shardId()) + ": " + shard.problem()));
        Optional<String> upgradeAdvice = survey.status().verdict().findUpgradeAdvice();
        RecoveryAdvice.describeCommand(stoppedShards, survey.reportsByNodeId())
                .ifPresent(advice -> output.println(
                        upgradeAdvice.map(text -> "Note that " + text).orElse("These " + advice)));
        printMissingMajorities(stoppedShards, survey, output);
        return stoppedShards.isEmpty();
    }

    /** Throws ConfigurationException if survey contradicts that nodeId was destroyed. */
    static void checkDeclaration(int nodeId, ClusterSurvey survey) {
        Optional<NodeSummary> node = survey.status().nodes().stream()
                .filter(candidate -> candidate.nodeId() == nodeId)
                .findAny();
        boolean isMissing = survey.status().listAllShards().stream()
                .anyMatch(shard -> createPlan(shard, survey).getMissingNodeIds().contains(nodeId));
        if (node.isEmpty() && !isMissing) {
            throw createRefusal(nodeId, "is not one of the nodes that 'hotshard status' lists");
        }
        if (node.filter(NodeSummary::runsOlderRelease).isPresent()) {
            throw createRefusal(nodeId, "is running an older release; upgrade it");
        }
        if (node.filter(NodeSummary::reachable).isPresent() && !isMissing) {
            throw createRefusal(nodeId, "is running, and no shard waits for data that it has lost");
        }
    }

    private static ConfigurationException createRefusal(int nodeId, String reason) {
        return new ConfigurationException("nothing was changed, because node " + nodeId + " " + reason);
    }

    static DestroyedNodesPlan createPlan(ShardSummary shard, ClusterSurvey survey) {
        return new DestroyedNodesPlan(
                survey.surveyReplicas(shard), survey.reportsByNodeId().keySet());
    }

    private List<RecoveryStep> listSteps(ClusterSurvey survey) {
        return listStoppedShards(survey).stream()
                .flatMap(shard -> createPlan(shard, survey).listSteps(destroyedNodeIds).stream())
                .toList();
    }

    /** A shard that is loading or electing a leader will wait for its witnesses next. */
    private boolean isAnyShardResuming(ClusterSurvey survey) {
        return listStoppedShards(survey).stream()
                .anyMatch(shard -> !survey.status().hasHistoryConflict(shard.shardId())
                        && createPlan(shard, survey).canResumeWithout(destroyedNodeIds));
    }

    /** Returns the selected shards that lack a leader, or whose witness check keeps them from serving. */
    private List<ShardSummary> listStoppedShards(ClusterSurvey survey) {
        return survey.status().listAllShards().stream()
                .filter(shard -> isShardSelected.test(shard.shardId()) && shard.health() == Health.UNAVAILABLE)
                .filter(shard -> {
                    ShardStatus leader = survey.surveyReplicas(shard).leader();
                    return leader == null || leader.history().witnesses().suspended();
                })
                .toList();
    }

    private void printRemovalAdvice(ClusterSurvey survey, PrintWriter output) {
        survey.status().nodes().stream()
                .filter(node -> !node.reachable() && destroyedNodeIds.contains(node.nodeId()))
                .forEach(node ->
                        output.println("Now replace node " + node.nodeId() + ", or run 'hotshard remove-node --node "
                                + node.nodeId() + "', so that no shard waits for it after the next restart."));
    }

    private static void printMissingMajorities(List<ShardSummary> shards, ClusterSurvey survey, PrintWriter output) {
        List<Integer> shardIds = shards.stream()
                .filter(shard -> !createPlan(shard, survey).hasRemainingMajority())
                .map(ShardSummary::shardId)
                .toList();
        if (!shardIds.isEmpty()) {
            output.println("Shards " + shardIds + " have no majority of intact replicas, so resuming them can lose"
                    + " acknowledged transactions. 'hotshard recover' describes that risk.");
        }
    }
}
