package io.hotshard.cluster.backup;

import io.hotshard.cluster.backup.BackupMessage.Barrier;
import io.hotshard.cluster.backup.BackupMessage.GetBarrier;
import io.hotshard.engine.history.HistoryTracker;
import io.hotshard.protocol.HistoryPosition;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;

/**
 * Advances scanned copies to a consistent cut: a prefix of each shard's log, such that each includes the positions on
 * which the others depend. The shards log those dependencies anyway, so they take no part. See journal/design/backup.md.
 *
 * <p>A dependency had committed before its dependent entry was written. So no copy advances past the moment of the last
 * barrier, and the search ends however busy the shards are.
 */
final class Cut {
    private static final Comparator<HistoryPosition> POSITION_ORDER =
            Comparator.comparingLong(HistoryPosition::term).thenComparingLong(HistoryPosition::lastId);

    private final BackupEnvironment environment;
    private final ShardClient client;
    private final Collection<ShardCopy> copies;
    private final Map<Integer, Barrier> barriersByShardId = new ConcurrentHashMap<>();
    private Map<Integer, HistoryPosition> dependenciesByShardId = Map.of();

    Cut(BackupEnvironment environment, ShardClient client, Collection<ShardCopy> copies) {
        this.environment = environment;
        this.client = client;
        this.copies = copies;
    }

    /**
     * Returns false if a copy has failed, or its shard is abandoned. Otherwise, the cut is consistent if it has
     * {@link #getRequiredShardIds}.
     */
    boolean advanceCopies() throws IOException {
        barriersByShardId.clear();
        environment.runTasks(
                copies,
                copy -> client.askLeaderUnlessAbandoned(copy.getShardId(), new GetBarrier(), Barrier.class)
                        .ifPresent(barrier -> barriersByShardId.put(copy.getShardId(), barrier)));
        if (barriersByShardId.size() < copies.size()) {
            return false;
        }
        environment.runTasks(copies, copy -> copy.copyLogUntil(() -> includesBarrier(copy)));
        while (copies.stream().allMatch(copy -> copy.getFailure() == null)) {
            dependenciesByShardId = collectDependencies();
            if (copies.stream().allMatch(this::includesDependency)) {
                return true;
            }
            environment.runTasks(copies, copy -> copy.copyLogUntil(() -> includesDependency(copy)));
        }
        return false;
    }

    /** Returns the shards on which the copies depend. Any of them can have borrowed rows or received a range. */
    Set<Integer> getRequiredShardIds() {
        return dependenciesByShardId.keySet();
    }

    List<BackupPublisher.CutShard> listShards() {
        return copies.stream()
                .map(copy -> new BackupPublisher.CutShard(
                        copy.getImage(),
                        getBarrier(copy).claims(),
                        getBarrier(copy).idOriginMs()))
                .toList();
    }

    private Map<Integer, HistoryPosition> collectDependencies() {
        Map<Integer, HistoryPosition> latest = new TreeMap<>();
        for (ShardCopy copy : copies) {
            HistoryTracker.readDependencies(copy.getImage().getSystemRows())
                    .forEach((shardId, position) ->
                            latest.merge(shardId, position, BinaryOperator.maxBy(POSITION_ORDER)));
        }
        return latest;
    }

    /** The scan of a deposed leader can have uncommitted entries beyond the barrier's index. */
    private boolean includesBarrier(ShardCopy copy) {
        Barrier barrier = getBarrier(copy);
        return copy.getImage().getIndex() >= barrier.commitIndex()
                && copy.getImage().includesPosition(barrier.position());
    }

    private boolean includesDependency(ShardCopy copy) {
        return copy.getImage()
                .includesPosition(dependenciesByShardId.getOrDefault(copy.getShardId(), HistoryPosition.NONE));
    }

    private Barrier getBarrier(ShardCopy copy) {
        return Objects.requireNonNull(barriersByShardId.get(copy.getShardId()));
    }
}
