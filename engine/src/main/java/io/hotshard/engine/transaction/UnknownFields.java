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
import io.hotshard.protocol.json.RecordAccess.NestedRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The trailing fields that another version of the application appended to the rows that a function has read. Writing
 * such a row back keeps them, so that a rollback or a deploy in progress loses no data. See {@link ColumnTransfer}.
 */
final class UnknownFields {
    /** An encoded value with its unknown fields. The function can later change a list of the decoded row. */
    @SuppressWarnings("ArrayRecordComponent")
    private record ReadValue(byte[] bytes, List<Record> nestedRecords) {}

    private static final class ReadRow {
        /** Those that transfer has yet to get. Most rows are never written, so they are parsed at the first write. */
        final List<ReadValue> values = new ArrayList<>();

        // Both are those of the last read.
        byte[] unknownBytes = {};
        List<NestedRecord> nestedRecords = List.of();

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
            readRow.nestedRecords = RecordAccess.listNestedRecords(row);
        } else if (isWritable && findLaterLayout(table) != null) {
            // The constructor can have changed a stored list, so row is encoded again.
            ByteWriter bytes = new ByteWriter();
            RowEncoder.encodeRow(table, row, bytes);
            bytes.writeBytes(readRow.unknownBytes);
            readRow.values.add(new ReadValue(bytes.toByteArray(), listNestedRecords(row)));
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
            return readRow.nestedRecords.isEmpty()
                    || keepsPositions(readRow.nestedRecords, RecordAccess.listNestedRecords(row));
        }
        if (readRow.transfer == null) {
            readRow.transfer = new ColumnTransfer(Objects.requireNonNull(findLaterLayout(table)));
        }
        for (ReadValue read : readRow.values) {
            readRow.transfer.addReadValue(skipKeys(table, new ByteReader(read.bytes)), read.nestedRecords);
        }
        readRow.values.clear();
        ByteReader knownColumns = new ByteReader(value.getArray(), offset, value.getLength() - offset);
        readRow.transfer.writeAppendedColumns(skipKeys(table, knownColumns), listNestedRecords(row), value);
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

    private static List<Record> listNestedRecords(Record row) {
        return RecordAccess.listNestedRecords(row).stream()
                .map(NestedRecord::value)
                .toList();
    }

    /** Returns whether the read bytes still fit: each list and optional value was only extended, and no required record has moved. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean keepsPositions(List<NestedRecord> readRecords, List<NestedRecord> writtenRecords) {
        Map<String, Queue<Record>> writtenByPath = new HashMap<>();
        Set<Record> writtenObjects = Collections.newSetFromMap(new IdentityHashMap<>());
        for (NestedRecord written : writtenRecords) {
            writtenByPath
                    .computeIfAbsent(written.path(), _ -> new ArrayDeque<>())
                    .add(written.value());
            writtenObjects.add(written.value());
        }
        Set<Record> readObjects = Collections.newSetFromMap(new IdentityHashMap<>());
        readRecords.forEach(read -> readObjects.add(read.value()));
        for (NestedRecord read : readRecords) {
            Queue<Record> successors = writtenByPath.get(read.path());
            Record successor = successors == null ? null : successors.poll();
            if (successor != read.value()
                    && (read.isRepeated()
                            || writtenObjects.contains(read.value())
                            || readObjects.contains(successor))) {
                return false;
            }
        }
        return true;
    }
}
