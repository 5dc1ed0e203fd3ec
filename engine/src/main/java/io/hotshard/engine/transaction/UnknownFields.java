package io.hotshard.engine.transaction;

import io.hotshard.api.Catalog;
import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.OriginalKeys;
import io.hotshard.api.schema.ColumnTransfer;
import io.hotshard.api.schema.ColumnTransfer.LaterLayout;
import io.hotshard.engine.batch.ShardLineage;
import io.hotshard.engine.key.RowKey;
import io.hotshard.protocol.json.RecordAccess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The trailing fields that another version of the application appended to the rows that a function has read. Writing
 * such a row back keeps them, so that a rollback or a deploy in progress loses no data. See {@link ColumnTransfer}.
 */
final class UnknownFields {
    /** An encoded value with its unknown fields. The function can later change a list of the decoded row. */
    @SuppressWarnings("ArrayRecordComponent")
    private record ReadValue(byte[] bytes, List<Record> repeatedRecords) {}

    private static final class ReadRow {
        /** Those that transfer has yet to get. Most rows are never written, so they are parsed at the first write. */
        final List<ReadValue> values = new ArrayList<>();

        // Both are those of the last read.
        byte[] unknownBytes = {};
        List<Record> repeatedRecords = List.of();

        @Nullable
        ColumnTransfer transfer;
    }

    private final ShardLineage lineage;
    private final Map<Integer, Optional<LaterLayout>> layoutsByTableId = new HashMap<>();
    private @Nullable Catalog catalog;

    /** Null for nearly all executions. */
    private @Nullable Map<RowKey, ReadRow> rowsByKey;

    UnknownFields(ShardLineage lineage) {
        this.lineage = lineage;
    }

    void setCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        layoutsByTableId.clear();
    }

    boolean isEmpty() {
        return rowsByKey == null;
    }

    void clear() {
        rowsByKey = null;
    }

    /** Keeps what the codec left unread in value, from which it has decoded row. */
    <R extends Record> void retainFields(Table<R> table, RowKey key, R row, ByteReader value, boolean isWritable) {
        if (rowsByKey == null) {
            rowsByKey = new HashMap<>();
        }
        ReadRow readRow = rowsByKey.computeIfAbsent(key, _ -> new ReadRow());
        readRow.unknownBytes = value.readBytes(value.getRemainingBytes());
        if (isWritable && lacksShardSchema()) {
            readRow.repeatedRecords = RecordAccess.listRepeatedRecords(row);
        } else if (isWritable && findLaterLayout(table) != null) {
            // The constructor can have changed a stored list, so row is encoded again.
            ByteWriter bytes = new ByteWriter();
            table.getRowCodec().encodeValue(row, bytes);
            bytes.writeBytes(readRow.unknownBytes);
            readRow.values.add(new ReadValue(bytes.toByteArray(), RecordAccess.listRepeatedRecords(row)));
        }
    }

    /** Appends the unknown fields as they were read. */
    void appendStoredFields(RowKey key, ByteWriter value) {
        ReadRow readRow = rowsByKey == null ? null : rowsByKey.get(key);
        if (readRow != null) {
            value.writeBytes(readRow.unknownBytes);
        }
    }

    /**
     * Appends the unknown fields of row, whose encoding is the end of value from offset on. Returns false if that needs a
     * schema which a deploy in progress has yet to give this leader.
     */
    boolean tryAppendFields(Table<?> table, RowKey key, Record row, ByteWriter value, int offset) {
        ReadRow readRow = rowsByKey == null ? null : rowsByKey.get(key);
        if (readRow == null) {
            return true;
        }
        if (readRow.transfer == null && readRow.values.isEmpty()) {
            value.writeBytes(readRow.unknownBytes);
            return readRow.repeatedRecords.isEmpty()
                    || startsWithSameObjects(RecordAccess.listRepeatedRecords(row), readRow.repeatedRecords);
        }
        if (readRow.transfer == null) {
            readRow.transfer = new ColumnTransfer(Objects.requireNonNull(findLaterLayout(table)));
        }
        for (ReadValue read : readRow.values) {
            readRow.transfer.addReadValue(skipKeys(table, new ByteReader(read.bytes)), read.repeatedRecords);
        }
        readRow.values.clear();
        ByteReader knownColumns = new ByteReader(value.getArray(), offset, value.getLength() - offset);
        readRow.transfer.writeAppendedColumns(
                skipKeys(table, knownColumns), RecordAccess.listRepeatedRecords(row), value);
        return true;
    }

    void removeFields(RowKey key) {
        if (rowsByKey != null) {
            rowsByKey.remove(key);
        }
    }

    private boolean lacksShardSchema() {
        return !Objects.requireNonNull(catalog).getLineage().includesSchemasOf(lineage.getValue());
    }

    private @Nullable LaterLayout findLaterLayout(Table<?> table) {
        return layoutsByTableId
                .computeIfAbsent(
                        table.getId(),
                        _ -> Optional.ofNullable(ColumnTransfer.findLaterLayout(
                                table, Objects.requireNonNull(catalog).getHistory())))
                .orElse(null);
    }

    private static ByteReader skipKeys(Table<?> table, ByteReader value) {
        if (table.getKeyLayout().hasOriginals()) {
            value.skipBytes(OriginalKeys.measurePrefix(value));
        }
        return value;
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean startsWithSameObjects(List<Record> records, List<Record> prefix) {
        return records.size() >= prefix.size()
                && IntStream.range(0, prefix.size()).allMatch(index -> records.get(index) == prefix.get(index));
    }
}
