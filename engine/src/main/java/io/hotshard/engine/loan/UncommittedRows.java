package io.hotshard.engine.loan;

import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.batch.ShardMetadata;
import java.util.ArrayDeque;
import org.agrona.collections.IntHashSet;

/** A set from which each row disappears when the batch that added it commits. Key hashes can collide. */
final class UncommittedRows {
    /** firstId is the ID counter at the batch's first row. */
    private record Batch(long batchNumber, long firstId, IntHashSet keyHashes) {}

    private final CommitPipeline pipeline;
    private final ShardMetadata metadata;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private int expectedRowCount;

    UncommittedRows(CommitPipeline pipeline, ShardMetadata metadata) {
        this.pipeline = pipeline;
        this.metadata = metadata;
    }

    void addRow(int keyHash) {
        Batch batch = batches.peekLast();
        if (batch == null || batch.batchNumber != pipeline.getOpenBatchNumber()) {
            removeCommittedBatches();
            batch = new Batch(
                    pipeline.getOpenBatchNumber(), metadata.getLastId(), new IntHashSet(2 * expectedRowCount));
            batches.add(batch);
        }
        batch.keyHashes.add(keyHash);
    }

    boolean containsAny(RowKeys keys, long rowMask) {
        removeCommittedBatches();
        for (Batch batch : batches) {
            for (long mask = rowMask; mask != 0; mask &= mask - 1) {
                if (batch.keyHashes.contains(keys.hashKey(Long.numberOfTrailingZeros(mask)))) {
                    return true;
                }
            }
        }
        return false;
    }

    private void removeCommittedBatches() {
        while (!batches.isEmpty() && batches.getFirst().firstId < pipeline.getCommittedLastId()) {
            expectedRowCount = batches.removeFirst().keyHashes.size();
        }
    }
}
