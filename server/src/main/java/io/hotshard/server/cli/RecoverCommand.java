package io.hotshard.server.cli;

import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.ClusterStatus.ReplicaState;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.config.ConfigurationException;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "recover", description = "Forces an unavailable shard to resume. Can lose acknowledged transactions.")
final class RecoverCommand extends ClusterCommand {
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(30);

    @Option(names = "--shard", paramLabel = "ID", required = true, description = "The unavailable shard.")
    private int shardId;

    @Option(names = "--accept-data-loss", description = "Confirms the risk. Without this, nothing changes.")
    private boolean dataLossAccepted;

    @Override
    public Integer call() throws IOException {
        AdminClient admin = new AdminClient(readClusterFile());
        ClusterStatus status = admin.getClusterStatus();
        List<ShardSummary> shards = Stream.concat(
                        Stream.of(getUnavailableShard(status)),
                        Stream.ofNullable(status.directory()).filter(RecoverCommand::needsAndAllowsRecovery))
                .distinct()
                .toList();
        for (ShardSummary shard : shards) {
            getErrorOutput().print(describeRisk(shard, selectTrustedNodeIds(shard)));
        }
        if (!dataLossAccepted) {
            getErrorOutput().println("Nothing was changed. To proceed, repeat the command with --accept-data-loss.");
            return FAILURE;
        }
        getErrorOutput().flush();
        for (ShardSummary shard : shards) {
            recoverShard(admin, shard);
        }
        getOutput().println("Shard " + shardId + " serves again.");
        return SUCCESS;
    }

    private static void recoverShard(AdminClient admin, ShardSummary shard) throws IOException {
        for (int nodeId : selectTrustedNodeIds(shard)) {
            admin.forceVerification(nodeId, shard.shardId());
        }
        admin.waitForStatus(
                status -> status.listAllShards().stream()
                        .anyMatch(current -> current.shardId() == shard.shardId() && current.leaderNodeId() != null),
                ELECTION_TIMEOUT);
    }

    /** The event that stops a data shard often stops the directory too, whose content the nodes' caches restore. */
    private static boolean needsAndAllowsRecovery(ShardSummary shard) {
        int minority = shard.replicas().size() / 2;
        return shard.leaderNodeId() == null
                && shard.replicas().stream().filter(ReplicaSummary::verified).count() <= minority
                && shard.replicas().stream()
                                .filter(ReplicaSummary::hasOpenState)
                                .count()
                        > minority;
    }

    /**
     * Returns the intact replicas, and only as many rejoining ones as a majority needs. More of those could elect one
     * of themselves, which would erase the intact data.
     */
    private static List<Integer> selectTrustedNodeIds(ShardSummary shard) {
        Predicate<ReplicaSummary> rejoining = replica -> replica.state() == ReplicaState.REJOINING;
        List<ReplicaSummary> running =
                shard.replicas().stream().filter(ReplicaSummary::hasOpenState).toList();
        int majority = shard.replicas().size() / 2 + 1;
        if (running.size() < majority) {
            throw new ConfigurationException("shardId=" + shard.shardId() + " has " + running.size()
                    + " running replicas; start " + majority + ", with an empty data directory where the disk is lost");
        }
        long intactCount = running.stream().filter(rejoining.negate()).count();
        return running.stream()
                .sorted(Comparator.comparing(rejoining::test))
                .limit(Math.max(majority, intactCount))
                .map(ReplicaSummary::nodeId)
                .toList();
    }

    private static String describeRisk(ShardSummary shard, List<Integer> trustedNodeIds) {
        if (shard.shardId() == DirectoryShard.SHARD_ID) {
            return "The directory is " + shard.problem() + ". Recovery restores it from the nodes' cached copies.\n";
        }
        return """
            Shard %d is %s.
            Recovery trusts the replicas on nodes %s as they are. If one of their disks was emptied, damaged or
            restored from a copy, ACKNOWLEDGED TRANSACTIONS CAN BE LOST for good, a retry can take effect twice, and
            rows that were lent between shards can disagree. Bringing a missing node back with its data has no such risk.
            """.formatted(shard.shardId(), shard.problem(), trustedNodeIds);
    }

    private ShardSummary getUnavailableShard(ClusterStatus status) throws IOException {
        if (status.shards().isEmpty()) {
            throw new IOException(
                    "no node gave its status: " + status.nodes().getFirst().error());
        }
        ShardSummary shard = status.listAllShards().stream()
                .filter(candidate -> candidate.shardId() == shardId)
                .findFirst()
                .orElseThrow(() -> new ConfigurationException("shardId=" + shardId + " must be from 0 to "
                        + (status.shards().size() - 1) + ", or " + DirectoryShard.SHARD_ID + " for the directory"));
        if (shard.leaderNodeId() != null) {
            throw new ConfigurationException(
                    "shardId=" + shardId + " has leader node " + shard.leaderNodeId() + " and needs no recovery");
        }
        return shard;
    }
}
