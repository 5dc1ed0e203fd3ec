package io.hotshard.cluster.backup;

import io.hotshard.engine.batch.EffectSink;

/** Receives the final rows of a {@link ChangeMerge} that gets no results. */
@FunctionalInterface
interface RowSink extends EffectSink {
    @Override
    default void deleteRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        throw new IllegalStateException("merged rows include a deletion in tableId=" + tableId);
    }

    @Override
    default void addResult(
            long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
        throw new IllegalStateException("merged rows include a result in partitionHash=" + partitionHash);
    }
}
