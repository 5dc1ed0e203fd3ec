package io.hotshard.engine.transaction;

import io.hotshard.api.Catalog;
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
import io.hotshard.api.schema.ValueVersions;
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
    /** Bounds the comparisons of differing rows with nested columns, each of which parses both values into several trees. */
    private static final int MAX_COMPARED_BYTES = 64 * 1024;

    private final Transaction transaction;
    private final ShardMetadata metadata;
    private final Catalog catalog;
    private final Table<?> table;
    private final RowBatch batch;
    private final ByteReader value = new ByteReader();
    private final ByteWriter currentValue = new ByteWriter();
    private final IntStream.Builder deferredIndexes = IntStream.builder();
    /** Null until a row differs from the stored one. */
    private @Nullable ValueVersions versions;

    private long comparedBytes;
    private int insertedCount;
    private int replacedCount;
    private int identicalCount;
    private int skippedCount;

    RowImporter(Transaction transaction, ShardMetadata metadata, Catalog catalog, Table<?> table, RowBatch batch) {
        this.catalog = catalog;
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
                            && comparedBytes < MAX_COMPARED_BYTES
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
        if (!transaction.tryCopyValue(table, partitionId, firstKey, secondKey, currentValue)) {
            insertedCount++;
            transaction.putValue(table, partitionId, firstKey, secondKey, value);
            return null;
        }
        byte[] storedValue = currentValue.toByteArray();
        if (table.getKeyLayout().hasOriginals() && OriginalKeys.haveDifferentKeys(value, new ByteReader(storedValue))) {
            return new Conflict(index, true);
        }
        byte[] fileValue = value.readBytes(value.getRemainingBytes());
        if (Arrays.equals(fileValue, storedValue)) {
            identicalCount++;
            return null;
        }
        // A column that a value lacks has no bytes, but still gets a node for each list element.
        comparedBytes += (long) getVersions().getNestedColumnCount() * (fileValue.length + storedValue.length);
        // Like a put, an import keeps the fields of a later version.
        byte[] newValue = getVersions().appendLaterColumns(fileValue, storedValue);
        if (getVersions().haveEqualFields(newValue, storedValue)
                || (areEqualOnceDecoded(partitionId, firstKey, secondKey, newValue, storedValue)
                        && !mustReplace(fileValue))) {
            identicalCount++;
        } else if (batch.onConflict() == ConflictPolicy.FAIL) {
            return new Conflict(index, false);
        } else if (batch.onConflict() == ConflictPolicy.SKIP) {
            skippedCount++;
        } else {
            replacedCount++;
            transaction.putValue(table, partitionId, firstKey, secondKey, new ByteReader(newValue));
        }
        return null;
    }

    /** The later version that has encoded fileValue can distinguish values that the running constructor makes equal. */
    private boolean mustReplace(byte[] fileValue) {
        return batch.onConflict() == ConflictPolicy.REPLACE && getVersions().hasLaterColumns(fileValue);
    }

    /** An export has the row that the constructor returns, whose fields can differ from the stored ones. */
    private boolean areEqualOnceDecoded(
            long partitionId, long firstKey, long secondKey, byte[] newValue, byte[] storedValue) {
        try {
            byte[] exportedValue = reencodeValue(table.getRowCodec(), partitionId, firstKey, secondKey, storedValue);
            if (!Arrays.equals(exportedValue, storedValue) && getVersions().haveEqualFields(newValue, exportedValue)) {
                return true;
            }
            // An earlier version's value lacks the appended fields, which the constructor can fill in. That version can
            // distinguish values that the constructor makes equal, so a replacement stores them.
            return batch.onConflict() != ConflictPolicy.REPLACE
                    && newValue.length < exportedValue.length
                    && Arrays.equals(
                            reencodeValue(table.getRowCodec(), partitionId, firstKey, secondKey, newValue),
                            exportedValue);
        } catch (RuntimeException | Error failure) {
            if (TransientFailures.isTransient(catalog.getMonitor(), failure)) {
                throw failure;
            }
            // The running version lacks an enum constant of a value, or its constructor refuses one.
            return false;
        }
    }

    private static <R> byte[] reencodeValue(
            RowCodec<R> codec, long partitionId, long firstKey, long secondKey, byte[] encodedValue) {
        ByteReader input = new ByteReader(encodedValue);
        ByteWriter output = new ByteWriter();
        codec.encodeValue(codec.decodeRow(partitionId, firstKey, secondKey, input), output);
        output.writeBytes(encodedValue, input.getPosition(), input.getRemainingBytes());
        return output.toByteArray();
    }

    private ValueVersions getVersions() {
        if (versions == null) {
            versions = new ValueVersions(table, catalog.getHistory());
        }
        return versions;
    }
}
