package io.hotshard.server.cli;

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
        ShardSummary shard = getUnavailableShard(admin.getClusterStatus());
        List<Integer> trustedNodeIds = selectTrustedNodeIds(shard);
        getErrorOutput().print(describeRisk(shard, trustedNodeIds));
        if (!dataLossAccepted) {
            getErrorOutput().println("Nothing was changed. To proceed, repeat the command with --accept-data-loss.");
            return FAILURE;
        }
        getErrorOutput().flush();
        for (int nodeId : trustedNodeIds) {
            admin.forceVerification(nodeId, shardId);
        }
        admin.waitForStatus(
                status -> !status.shards().isEmpty()
                        && status.shards().get(shardId).leaderNodeId() != null,
                ELECTION_TIMEOUT);
        getOutput().println("Shard " + shardId + " serves again.");
        return SUCCESS;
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
        if (shardId < 0 || shardId >= status.shards().size()) {
            throw new ConfigurationException("shardId=" + shardId + " must be from 0 to "
                    + (status.shards().size() - 1));
        }
        ShardSummary shard = status.shards().get(shardId);
        if (shard.leaderNodeId() != null) {
            throw new ConfigurationException(
                    "shardId=" + shardId + " has leader node " + shard.leaderNodeId() + " and needs no recovery");
        }
        return shard;
    }
}
