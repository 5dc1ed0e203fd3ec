package io.hotshard.cluster.archive;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.cluster.feed.BatchSummary;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectRouter;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.history.StoredHistory;
import io.hotshard.engine.move.StoredMoves;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.storage.rows.RowStore;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The effects of one batch that determine a cut: those on system rows, except scheduled calls, of which there can be millions.
 *
 * @param dependenciesByShardId those that the batch has changed, and possibly others
 * @param hasRestoreStep whether the shard begins, continues or ends a restore
 */
record SystemBatch(
        byte[] effects,
        BatchSummary summary,
        Map<Integer, HistoryPosition> dependenciesByShardId,
        boolean hasRestoreStep) {
    private static final class Collector implements EffectRouter {
        final BatchFormat effects = new BatchFormat();
        final Map<Integer, HistoryPosition> dependenciesByShardId = new HashMap<>();
        boolean hasRestoreStep;

        @Override
        public @Nullable EffectSink selectSink(long partitionHash, int tableId) {
            return isCutTable(tableId) ? effects : null;
        }

        @Override
        public void putRow(
                long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
            if (!isCutTable(tableId)) {
                return;
            }
            effects.putRow(partitionHash, tableId, firstKey, secondKey, value, offset, length);
            ByteReader reader = new ByteReader(value, offset, length);
            if (tableId == SystemTables.DEPENDENCIES) {
                StoredHistory.decodeDependencies(reader, dependenciesByShardId);
            } else {
                hasRestoreStep |= StoredMoves.isRestoreRow(tableId, firstKey, reader);
            }
        }
    }

    static SystemBatch extractBatch(byte[] batch) {
        Collector collector = new Collector();
        BatchFormat.applyBatch(batch, collector);
        byte[] effects = collector.effects.takeBatch();
        return new SystemBatch(
                effects, new BatchSummary(effects), collector.dependenciesByShardId, collector.hasRestoreStep);
    }

    /** Returns a batch that puts the rows that determine a cut. */
    static byte[] encodeRows(RowStore systemRows) {
        BatchFormat batch = new BatchFormat();
        systemRows.scanAll(
                Long.MIN_VALUE,
                0,
                Long.MIN_VALUE,
                Long.MIN_VALUE,
                (hash, tableId, firstKey, secondKey, value, length) -> {
                    if (isCutTable(tableId)) {
                        batch.putRow(hash, tableId, firstKey, secondKey, value, 0, length);
                    }
                    return true;
                });
        return batch.takeBatch();
    }

    private static boolean isCutTable(int tableId) {
        return SystemTables.isSystemTable(tableId) && tableId != SystemTables.SCHEDULED_CALLS;
    }
}
