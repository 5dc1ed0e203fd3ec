package io.hotshard.engine.batch;

import io.hotshard.storage.results.ResultStore;
import io.hotshard.storage.rows.RowStore;
import java.util.Arrays;

/**
 * Applies committed batches, which need no undo. It decodes a group of effects and prefetches their rows and result
 * slots before it applies the first, so that their cache misses overlap.
 */
public final class StoreWriter {
    private static final int GROUP_SIZE = 128;
    private static final int DELETED = -1;
    /** The tableId of an effect that adds a result. Its two keys are the halves of the request ID. */
    private static final int RESULT = -1;

    private static final class Effect {
        long partitionHash;
        int tableId;
        long firstKey;
        long secondKey;
        int offset;
        int length;
    }

    private final Effect[] group = new Effect[GROUP_SIZE];

    public StoreWriter() {
        Arrays.setAll(group, _ -> new Effect());
    }

    public void applyBatch(byte[] batch, RowStore rows, ResultStore results) {
        GroupingSink sink = new GroupingSink(batch, rows, results);
        BatchFormat.applyBatch(batch, sink);
        sink.applyGroup();
    }

    /** Keeps only the offset of each value, because all values are in the batch's array. */
    private final class GroupingSink implements EffectSink {
        private final byte[] batch;
        private final RowStore rows;
        private final ResultStore results;
        private int effectCount;

        GroupingSink(byte[] batch, RowStore rows, ResultStore results) {
            this.batch = batch;
            this.rows = rows;
            this.results = results;
        }

        @Override
        public void putRow(
                long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
            queuePrefetch(partitionHash, tableId, firstKey, secondKey);
            addEffect(partitionHash, tableId, firstKey, secondKey, offset, length);
        }

        @Override
        public void deleteRow(long partitionHash, int tableId, long firstKey, long secondKey) {
            queuePrefetch(partitionHash, tableId, firstKey, secondKey);
            addEffect(partitionHash, tableId, firstKey, secondKey, 0, DELETED);
        }

        @Override
        public void addResult(
                long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
            results.queuePrefetch(partitionHash, requestIdHigh, requestIdLow);
            addEffect(partitionHash, RESULT, requestIdHigh, requestIdLow, offset, length);
        }

        void applyGroup() {
            rows.runPrefetches();
            results.runPrefetches();
            for (int index = 0; index < effectCount; index++) {
                applyEffect(group[index]);
            }
            effectCount = 0;
        }

        private void queuePrefetch(long partitionHash, int tableId, long firstKey, long secondKey) {
            // Nearly all system rows that a batch changes were written within the last few batches.
            if (!SystemTables.isSystemTable(tableId)) {
                rows.queuePrefetch(partitionHash, tableId, firstKey, secondKey);
            }
        }

        private void addEffect(long partitionHash, int tableId, long firstKey, long secondKey, int offset, int length) {
            Effect effect = group[effectCount++];
            effect.partitionHash = partitionHash;
            effect.tableId = tableId;
            effect.firstKey = firstKey;
            effect.secondKey = secondKey;
            effect.offset = offset;
            effect.length = length;
            if (effectCount == GROUP_SIZE) {
                applyGroup();
            }
        }

        private void applyEffect(Effect effect) {
            long hash = effect.partitionHash;
            if (effect.tableId == RESULT) {
                results.add(hash, effect.firstKey, effect.secondKey, batch, effect.offset, effect.length);
            } else if (effect.length == DELETED) {
                rows.delete(hash, effect.tableId, effect.firstKey, effect.secondKey, null);
            } else {
                rows.put(
                        hash,
                        effect.tableId,
                        effect.firstKey,
                        effect.secondKey,
                        batch,
                        effect.offset,
                        effect.length,
                        null);
            }
        }
    }
}
