package io.hotshard.server.admin;

import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The one judgement of a cluster's health, which the status command, the console and /health all show.
 *
 * @param summary a few words that name no key and quote no error, such as "2 shards unavailable"
 * @param problems what is wrong and what to do, most severe first, and within a severity the directory first
 */
public record Verdict(Health health, String summary, List<String> problems) {
    static final Verdict UNKNOWN = new Verdict(Health.UNAVAILABLE, "no node gave its status", List.of());

    /** Starts a shard's last problem. The number of calls follows, and then the last error in parentheses. */
    static final String FAILING_CALLS = "failed scheduled calls that await a retry: ";

    static final String UNFINISHED_RESTORE = "being restored; if 'hotshard restore' has stopped, run it again";

    static final String UNFINISHED_UPGRADE = "after an upgrade from 0.1.0, no function runs without nodes ";

    /** Returns what an upgrade can need besides a recovery. */
    public Optional<String> findUpgradeAdvice() {
        return problems.stream()
                .filter(problem -> problem.startsWith(UNFINISHED_UPGRADE))
                .findFirst();
    }

    /** Returns whether a shard serves nothing until a restore has finished. */
    public boolean hasUnfinishedRestore() {
        return problems.stream().anyMatch(problem -> problem.contains(": " + UNFINISHED_RESTORE));
    }

    /** Returns the verdict for the application token. */
    public Verdict omitApplicationErrors() {
        return new Verdict(
                health,
                summary,
                problems.stream().map(Verdict::omitApplicationError).toList());
    }

    /** The error of another caller's scheduled call can quote its arguments or rows. */
    static String omitApplicationError(String problem) {
        return problem.replaceFirst("(?s)(" + FAILING_CALLS + "[0-9]+) .*", "$1; see 'hotshard status'");
    }

    /** shards includes the directory. */
    static Verdict judgeCluster(
            List<ShardSummary> shards,
            Optional<String> recoveryAdvice,
            Optional<String> upgradeAdvice,
            List<Integer> nodeIdsWithoutApplication,
            List<String> quarantines) {
        Health shardHealth = shards.stream().map(ShardSummary::health).reduce(Health.HEALTHY, Health::selectWorse);
        Stream<String> shardProblems = shards.stream()
                .filter(shard -> shard.problem() != null)
                .sorted(Comparator.comparing(ShardSummary::health)
                        .thenComparing(shard -> shard.shardId() == DirectoryShard.SHARD_ID)
                        .reversed())
                .map(shard -> StatusReport.formatShardName(shard.shardId()) + ": " + shard.problem());
        Stream<String> nodeProblems = nodeIdsWithoutApplication.stream()
                .map(nodeId -> "node " + nodeId + " has yet to get the application, so it neither leads nor forwards"
                        + " calls; if this lasts, see its log");
        List<String> problems = Stream.of(
                        shardProblems,
                        recoveryAdvice.stream(),
                        upgradeAdvice.stream(),
                        nodeProblems,
                        quarantines.stream())
                .flatMap(Function.identity())
                .toList();
        if (shardHealth.isFullyReplicated() && !nodeIdsWithoutApplication.isEmpty()) {
            return new Verdict(Health.DEGRADED, "node without the application", problems);
        }
        if (shardHealth != Health.HEALTHY) {
            return new Verdict(shardHealth, summarizeShards(shards, shardHealth), problems);
        }
        return quarantines.isEmpty()
                ? new Verdict(Health.HEALTHY, "healthy", problems)
                : new Verdict(Health.WARNING, "function quarantined", problems);
    }

    private static String summarizeShards(List<ShardSummary> shards, Health health) {
        long count = shards.stream()
                .filter(shard -> shard.health() == health && shard.shardId() != DirectoryShard.SHARD_ID)
                .count();
        String subject = count == 0 ? "directory " : count == 1 ? "1 shard " : count + " shards ";
        return subject
                + (health == Health.WARNING ? "with a warning" : health.name().toLowerCase(Locale.ROOT));
    }
}
