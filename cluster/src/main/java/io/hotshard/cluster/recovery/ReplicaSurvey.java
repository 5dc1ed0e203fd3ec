package io.hotshard.cluster.recovery;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.replication.MembershipStatus;
import io.hotshard.replication.ReplicaStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one shard's open replicas report at about one time.
 *
 * @param voterSets one set, or two during a joint change
 * @param leader the serving replica with the highest term, or null
 */
public record ReplicaSurvey(
        int shardId,
        List<List<Integer>> voterSets,
        Map<Integer, ReplicaStatus> statusesByNodeId,
        @Nullable ShardStatus leader) {
    static final Comparator<ReplicaStatus> LOG_RECENCY =
            Comparator.comparingLong(ReplicaStatus::lastTerm).thenComparingLong(ReplicaStatus::lastIndex);

    /** Surveys the voters and otherNodeIds. statusFinder returns the status of a node's replica if that is open. */
    public static ReplicaSurvey createSurvey(
            int shardId,
            List<List<Integer>> voterSets,
            List<Integer> otherNodeIds,
            IntFunction<Optional<ShardStatus>> statusFinder) {
        List<ShardStatus> statuses = Stream.concat(
                        otherNodeIds.stream(), voterSets.stream().flatMap(List::stream))
                .distinct()
                .flatMap(nodeId -> statusFinder.apply(nodeId).stream())
                .toList();
        Map<Integer, ReplicaStatus> statusesByNodeId = new LinkedHashMap<>();
        statuses.forEach(status -> statusesByNodeId.put(status.nodeId(), status.replica()));
        ShardStatus leader = statuses.stream()
                .filter(ShardStatus::serving)
                .max(Comparator.comparingLong(status -> status.replica().term()))
                .orElse(null);
        return new ReplicaSurvey(shardId, voterSets, statusesByNodeId, leader);
    }

    /** The directory has only the intended voters, and its cached copy can be stale, so the replicas are asked. */
    public static List<List<Integer>> findVoterSets(
            ReplicaSet replicaSet, IntFunction<Optional<ShardStatus>> statusFinder) {
        List<ReplicaStatus> statuses = replicaSet.listMemberNodeIds().stream()
                .flatMap(nodeId -> statusFinder.apply(nodeId).stream())
                .map(ShardStatus::replica)
                .filter(status -> !status.membership().voterNodeIds().isEmpty())
                .toList();
        return statuses.stream()
                .filter(status -> !hasSupersededConfiguration(status, statuses))
                .map(ReplicaStatus::membership)
                .max(Comparator.comparingLong(MembershipStatus::index))
                .filter(membership -> !isObsolete(membership, replicaSet, statusFinder))
                .map(MembershipStatus::listVoterSets)
                .orElse(List.of(replicaSet.dataNodeIds()));
    }

    /**
     * Returns whether a log with a later term decides instead, since it has this configuration's entry if that was committed.
     * The status of a replica without a checkpoint does not show the term of that entry.
     */
    private static boolean hasSupersededConfiguration(ReplicaStatus status, List<ReplicaStatus> statuses) {
        return !status.membership().committed()
                && status.membership().index() <= status.lastIndex()
                && statuses.stream().anyMatch(other -> other.lastTerm() > status.lastTerm());
    }

    /** Returns whether nodeIds include a majority of each of voterSets. */
    public static boolean isMajority(List<List<Integer>> voterSets, Collection<Integer> nodeIds) {
        return voterSets.stream()
                .allMatch(voters -> voters.stream().filter(nodeIds::contains).count() > voters.size() / 2);
    }

    /** Returns whether the open replica on nodeId counts in no quorum, because it is empty, damaged or outdated. */
    public boolean isExcluded(int nodeId) {
        ReplicaStatus status = statusesByNodeId.get(nodeId);
        // A replica cannot tell that its directory is an old copy, but a candidate with a later log can.
        return status != null
                && (status.directoryLost()
                        || statusesByNodeId.values().stream()
                                .anyMatch(other -> other.outdatedNodeIds().contains(nodeId)));
    }

    /** Returns the data replicas that belong to each of voterSets. They differ from the voters only if there are arbiters. */
    public List<List<Integer>> listDataSets() {
        return statusesByNodeId.values().stream()
                .map(ReplicaStatus::membership)
                .filter(membership -> membership.listVoterSets().equals(voterSets))
                .max(Comparator.comparingLong(MembershipStatus::index))
                .map(MembershipStatus::listDataSets)
                .orElse(voterSets);
    }

    List<Integer> listDataNodeIds() {
        return listDataSets().stream().flatMap(List::stream).distinct().toList();
    }

    public List<Integer> listArbiterNodeIds() {
        List<Integer> dataNodeIds = listDataNodeIds();
        return listVoterNodeIds().stream()
                .filter(nodeId -> !dataNodeIds.contains(nodeId))
                .toList();
    }

    /** Returns the status with the most recent log among the open replicas on nodeIds. */
    Optional<ReplicaStatus> findLatestLog(Collection<Integer> nodeIds) {
        return nodeIds.stream()
                .flatMap(nodeId -> Stream.ofNullable(statusesByNodeId.get(nodeId)))
                .max(LOG_RECENCY);
    }

    boolean isVerified(int nodeId) {
        ReplicaStatus status = statusesByNodeId.get(nodeId);
        return status != null && status.verified() && !isExcluded(nodeId);
    }

    List<Integer> listVoterNodeIds() {
        return voterSets.stream().flatMap(List::stream).distinct().sorted().toList();
    }

    /** Returns whether the directory has completed a later change, and too few of the former voters still run a replica. */
    private static boolean isObsolete(
            MembershipStatus membership, ReplicaSet replicaSet, IntFunction<Optional<ShardStatus>> statusFinder) {
        List<Integer> openNodeIds = membership.listVoterSets().stream()
                .flatMap(List::stream)
                .filter(nodeId -> statusFinder.apply(nodeId).isPresent())
                .toList();
        return replicaSet.isStable()
                && membership.committedVersion() < replicaSet.version()
                && !isMajority(membership.listVoterSets(), openNodeIds);
    }
}
