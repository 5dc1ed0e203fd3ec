package io.hotshard.server.deploy;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.engine.batch.CatalogFloor;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.admin.ClusterSurvey;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.admin.SettingUpdater;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * Finds the shards that can still execute a replaced version or a paused function. The directory waits only for the nodes
 * that it reaches, whereas a committed {@link CatalogFloor} binds all later leaders of a shard. Methods block.
 */
final class ShardConfirmation {
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final AdminClient admin;
    private final Predicate<CatalogFloor> isFloorCurrent;
    private final Predicate<NodeStatus> isNodeCurrent;
    private final Set<Integer> confirmedShardIds = new HashSet<>();

    /** Before cluster version 3, a leader can report no floor. isNodeCurrent must then hold for the nodes of all replicas. */
    private ShardConfirmation(
            AdminClient admin, Predicate<CatalogFloor> isFloorCurrent, Predicate<NodeStatus> isNodeCurrent) {
        this.admin = admin;
        this.isFloorCurrent = isFloorCurrent;
        this.isNodeCurrent = isNodeCurrent;
    }

    static ShardConfirmation createForVersion(AdminClient admin, long version) {
        return new ShardConfirmation(
                admin,
                floor -> floor.version() >= version,
                node -> node.applicationVersion() >= version && !isVersion3Active(node));
    }

    /** The cluster state of stateVersion has the setting of revision. */
    static ShardConfirmation createForPause(AdminClient admin, long revision, long stateVersion) {
        return new ShardConfirmation(
                admin,
                floor -> floor.pauseRevision() >= revision,
                node -> !isVersion3Active(node) && SettingUpdater.hasStoredState(node, stateVersion));
    }

    static boolean isVersion3Active(NodeStatus node) {
        return node.clusterVersions() != null && node.clusterVersions().active() >= ClusterVersions.V3;
    }

    /** Returns the shards that are unconfirmed after timeout. */
    List<Integer> waitForShards(Duration timeout) throws IOException {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (true) {
            List<Integer> shardIds = fetchUnconfirmedShardIds();
            if (shardIds.isEmpty() || System.nanoTime() - deadlineNs >= 0) {
                return shardIds;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    List<Integer> fetchUnconfirmedShardIds() throws IOException {
        ClusterSurvey survey = admin.surveyCluster();
        if (survey.reportsByNodeId().isEmpty()) {
            throw new IOException("no node answers, so no shard has confirmed the change");
        }
        List<ShardSummary> shards = survey.status().shards();
        shards.stream()
                .filter(shard -> isConfirmed(shard, survey))
                .map(ShardSummary::shardId)
                .forEach(confirmedShardIds::add);
        return shards.stream()
                .map(ShardSummary::shardId)
                .filter(shardId -> !confirmedShardIds.contains(shardId))
                .toList();
    }

    private boolean isConfirmed(ShardSummary shard, ClusterSurvey survey) {
        ShardStatus leader = survey.surveyReplicas(shard).leader();
        CatalogFloor floor = leader == null ? null : leader.engine().catalogFloor();
        if (floor != null && isFloorCurrent.test(floor)) {
            return true;
        }
        // An abandoned shard has no replicas.
        return shard.replicas().stream()
                .filter(replica -> !replica.arbiter())
                .map(replica -> survey.reportsByNodeId().get(replica.nodeId()))
                .allMatch(node -> node != null && isNodeCurrent.test(node));
    }
}
