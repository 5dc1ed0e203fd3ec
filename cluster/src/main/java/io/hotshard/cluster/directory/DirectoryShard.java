package io.hotshard.cluster.directory;

import io.hotshard.api.Application;
import io.hotshard.api.Empty;
import io.hotshard.api.Key;
import io.hotshard.api.Limits;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codecs;
import io.hotshard.cluster.directory.legacy.Format1State;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** The application of the directory shard: one partition with a row for each record that has changed. */
public final class DirectoryShard implements Application {
    /** Above the ID of any data shard. */
    public static final int SHARD_ID = 1_000_000;

    /**
     * The stored changes, and the shard's time, from which the controller derives request IDs and versions.
     *
     * @param recoveryEpoch the last recovery epoch of this shard in which the caches of all active nodes were merged
     * @param restartId the last full restart of this shard after which they were merged
     */
    public record Snapshot(StateDelta changes, long timeMs, long recoveryEpoch, long restartId) {}

    /** Stores delta if the stored version is expectedVersion. A delta from the initial version replaces all records. */
    public record Change(long expectedVersion, StateDelta delta, long recoveryEpoch, long restartId) {}

    /** Why a change was not stored. */
    public enum Rejection {
        VERSION_CONFLICT
    }

    record VersionRow(@PartitionId long partitionId, long version) {}

    record NodeRow(@PartitionId long partitionId, @Key int nodeId, NodeRecord node) {}

    record ShardRow(@PartitionId long partitionId, @Key int shardId, ShardRecord shard) {}

    record Format1ShardRow(
            @PartitionId long partitionId, @Key int shardId, Format1State.Shard shard) {}

    record SettingRow(@PartitionId long partitionId, @Key int nameHash, SettingRecord setting) {}

    record RecoveryRow(@PartitionId long partitionId, long recoveryEpoch, long restartId) {}

    private static final long PARTITION_ID = 0;
    private static final PartitionKind KIND = PartitionKind.define("directory");
    private static final Table<VersionRow> VERSION = Table.define(1, "version", KIND, VersionRow.class);
    private static final Table<NodeRow> NODES = Table.define(2, "nodes", KIND, NodeRow.class);
    private static final Table<Format1ShardRow> FORMAT_1_SHARDS =
            Table.define(3, "format1Shards", KIND, Format1ShardRow.class);
    private static final Table<SettingRow> SETTINGS = Table.define(4, "settings", KIND, SettingRow.class);
    private static final Table<RecoveryRow> RECOVERY = Table.define(5, "recovery", KIND, RecoveryRow.class);
    private static final Table<ShardRow> SHARDS = Table.define(6, "shards", KIND, ShardRow.class);

    public static final TransactionFunction<Empty, Snapshot> READ_SNAPSHOT = TransactionFunction.define(
                    "readSnapshot", Empty.class, Snapshot.class)
            .homeIn(KIND, _ -> PARTITION_ID)
            .reads((context, _) -> readSnapshot(context));
    public static final TransactionFunction<Change, Empty> STORE_CHANGE = TransactionFunction.define(
                    "storeChange", Change.class, Empty.class)
            .homeIn(KIND, _ -> PARTITION_ID)
            .rejectWith(Rejection.class)
            .writes(DirectoryShard::storeChange);

    @Override
    public List<Table<?>> getTables() {
        return List.of(VERSION, NODES, FORMAT_1_SHARDS, SETTINGS, RECOVERY, SHARDS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(READ_SNAPSHOT, STORE_CHANGE);
    }

    /** Throws IllegalArgumentException if the result of READ_SNAPSHOT could be too large once state is stored. */
    public static void validateSnapshotSize(ClusterState state) {
        long maxValue = Long.MAX_VALUE;
        Snapshot snapshot =
                new Snapshot(state.selectChanges(ClusterState.INITIAL_VERSION), maxValue, maxValue, maxValue);
        ByteWriter writer = new ByteWriter();
        Codecs.getCodec(Snapshot.class).encode(snapshot, writer);
        if (writer.getLength() > Limits.MAX_RESULT_BYTES) {
            throw new IllegalArgumentException("the directory would have snapshotBytes=" + writer.getLength()
                    + ", above the limit of " + Limits.MAX_RESULT_BYTES);
        }
    }

    private static Result<Snapshot> readSnapshot(TransactionContext context) {
        StateDelta changes = new StateDelta(
                ClusterState.INITIAL_VERSION,
                readVersion(context),
                readRecords(context, NODES, NodeRow::node),
                Stream.concat(
                                readRecords(
                                        context,
                                        FORMAT_1_SHARDS,
                                        row -> row.shard().toRecord())
                                        .stream(),
                                readRecords(context, SHARDS, ShardRow::shard).stream())
                        .toList(),
                readRecords(context, SETTINGS, SettingRow::setting));
        RecoveryRow recovery =
                Objects.requireNonNullElse(context.get(RECOVERY, PARTITION_ID), new RecoveryRow(PARTITION_ID, 0, 0));
        return Result.ok(new Snapshot(changes, context.getTimeMs(), recovery.recoveryEpoch(), recovery.restartId()));
    }

    private static Result<Empty> storeChange(TransactionContext context, Change change) {
        if (readVersion(context) != change.expectedVersion()) {
            return Result.reject(Rejection.VERSION_CONFLICT);
        }
        StateDelta delta = change.delta();
        context.put(VERSION, new VersionRow(PARTITION_ID, delta.version()));
        context.put(RECOVERY, new RecoveryRow(PARTITION_ID, change.recoveryEpoch(), change.restartId()));
        if (delta.baseVersion() == ClusterState.INITIAL_VERSION) {
            readRecords(context, NODES, NodeRow::nodeId).forEach(key -> context.delete(NODES, PARTITION_ID, key));
            readRecords(context, FORMAT_1_SHARDS, Format1ShardRow::shardId)
                    .forEach(key -> context.delete(FORMAT_1_SHARDS, PARTITION_ID, key));
            readRecords(context, SHARDS, ShardRow::shardId).forEach(key -> context.delete(SHARDS, PARTITION_ID, key));
            readRecords(context, SETTINGS, SettingRow::nameHash)
                    .forEach(key -> context.delete(SETTINGS, PARTITION_ID, key));
        }
        for (NodeRecord node : delta.nodes()) {
            context.put(NODES, new NodeRow(PARTITION_ID, node.nodeId(), node));
        }
        for (ShardRecord shard : delta.shards()) {
            context.delete(FORMAT_1_SHARDS, PARTITION_ID, shard.shardId());
            context.put(SHARDS, new ShardRow(PARTITION_ID, shard.shardId(), shard));
        }
        for (SettingRecord setting : delta.settings()) {
            context.put(SETTINGS, new SettingRow(PARTITION_ID, setting.name().hashCode(), setting));
        }
        return Result.ok();
    }

    private static long readVersion(TransactionContext context) {
        VersionRow row = context.get(VERSION, PARTITION_ID);
        return row == null ? ClusterState.INITIAL_VERSION : row.version();
    }

    private static <R extends Record, V> List<V> readRecords(
            TransactionContext context, Table<R> table, Function<R, V> selector) {
        return context.scan(table, PARTITION_ID, Long.MIN_VALUE, Limits.MAX_SCANNED_ROWS / 4).stream()
                .map(selector)
                .toList();
    }
}
