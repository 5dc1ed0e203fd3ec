package io.hotshard.engine.transaction;

import io.hotshard.api.SystemFunctions;
import io.hotshard.api.SystemFunctions.Conflict;
import io.hotshard.api.SystemFunctions.ConflictPolicy;
import io.hotshard.api.SystemFunctions.ImportResult;
import io.hotshard.api.SystemFunctions.RowBatch;
import io.hotshard.api.SystemFunctions.RowCounts;
import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.OriginalKeys;
import io.hotshard.api.codec.RowCodec;
import io.hotshard.engine.batch.ShardMetadata;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One execution of {@link SystemFunctions#IMPORT_ROWS}. It waits only for its first row, and defers the others that are not
 * here, so each call makes progress however many rows are on loan. See journal/design/import.md.
 */
final class RowImporter {
    /** Bounds the decoding of stored rows, which can be much larger than the call's. */
    private static final int MAX_STORED_BYTES = 160 * 1024;

    private final Transaction transaction;
    private final ShardMetadata metadata;
    private final Table<?> table;
    private final RowBatch batch;
    private final ByteReader value = new ByteReader();
    private final ByteWriter currentValue = new ByteWriter();
    private final IntStream.Builder deferredIndexes = IntStream.builder();
    private int insertedCount;
    private int replacedCount;
    private int identicalCount;
    private int skippedCount;

    RowImporter(Transaction transaction, ShardMetadata metadata, Table<?> table, RowBatch batch) {
        this.metadata = metadata;
        this.transaction = transaction;
        this.table = table;
        this.batch = batch;
    }

    ImportResult importRows() {
        metadata.skipIdsOfOtherClusters();
        ByteReader rows = new ByteReader(batch.rows());
        Conflict conflict = null;
        int storedBytes = 0;
        for (int index = 0; rows.hasRemaining() && conflict == null && !transaction.hasMissingRows(); index++) {
            long partitionId = rows.readSignedVarLong();
            long firstKey = rows.readSignedVarLong();
            long secondKey = rows.readSignedVarLong();
            int length = rows.readLength();
            value.wrap(batch.rows(), rows.skipBytes(length), length);
            if (index == 0
                    || (storedBytes < MAX_STORED_BYTES
                            && transaction.isRowPresent(table, partitionId, firstKey, secondKey))) {
                conflict = importRow(index, partitionId, firstKey, secondKey);
                storedBytes += currentValue.getLength();
            } else {
                deferredIndexes.add(index);
            }
        }
        return new ImportResult(
                new RowCounts(insertedCount, replacedCount, identicalCount, skippedCount),
                deferredIndexes.build().toArray(),
                conflict);
    }

    private @Nullable Conflict importRow(int index, long partitionId, long firstKey, long secondKey) {
        currentValue.clear();
        if (!transaction.tryEncodeCurrentRow(table, partitionId, firstKey, secondKey, currentValue)) {
            insertedCount++;
        } else if (isIdentical(table, partitionId, firstKey, secondKey)) {
            identicalCount++;
            return null;
        } else if (table.getKeyLayout().hasOriginals()
                && OriginalKeys.haveDifferentKeys(
                        value, new ByteReader(currentValue.getArray(), 0, currentValue.getLength()))) {
            return new Conflict(index, true);
        } else if (batch.onConflict() == ConflictPolicy.FAIL) {
            return new Conflict(index, false);
        } else if (batch.onConflict() == ConflictPolicy.SKIP) {
            skippedCount++;
            return null;
        } else {
            replacedCount++;
        }
        transaction.putValue(table, partitionId, firstKey, secondKey, value);
        return null;
    }

    /** An earlier version's value lacks the defaults of appended fields, so it is encoded again if its bytes differ. */
    private <R extends Record> boolean isIdentical(Table<R> rowTable, long partitionId, long firstKey, long secondKey) {
        if (equalsCurrentValue(value.getArray(), value.getPosition(), value.getRemainingBytes())) {
            return true;
        } else if (value.getRemainingBytes() >= currentValue.getLength()) {
            // A later version's value also has the fields that the running one does not know.
            transaction.appendStoredFields(rowTable, partitionId, firstKey, secondKey, currentValue);
            // Zero bytes encode the defaults of those that the stored row lacks.
            currentValue.writeBytes(new byte[Math.max(0, value.getRemainingBytes() - currentValue.getLength())]);
            return equalsCurrentValue(value.getArray(), value.getPosition(), value.getRemainingBytes());
        }
        ByteReader reader = new ByteReader(value.getArray(), value.getPosition(), value.getRemainingBytes());
        ByteWriter completeValue = new ByteWriter();
        RowCodec<R> codec = rowTable.getRowCodec();
        codec.encodeValue(codec.decodeRow(partitionId, firstKey, secondKey, reader), completeValue);
        return equalsCurrentValue(completeValue.getArray(), 0, completeValue.getLength());
    }

    private boolean equalsCurrentValue(byte[] array, int offset, int length) {
        return Arrays.equals(array, offset, offset + length, currentValue.getArray(), 0, currentValue.getLength());
    }
}
