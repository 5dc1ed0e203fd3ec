package io.hotshard.engine.loan;

import io.hotshard.engine.batch.RowKey;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The {@link OwnedRow}s of a shard, chained by partition: a partition has few, and a scan needs all of its own. */
final class OwnedRows {
    private final Long2ObjectHashMap<OwnedRow> firstRowsByPartition = new Long2ObjectHashMap<>();

    @Nullable
    OwnedRow findRow(RowKey key) {
        OwnedRow row = firstRowsByPartition.get(key.partitionHash());
        while (row != null && !row.key.equals(key)) {
            row = row.nextInPartition;
        }
        return row;
    }

    void addRow(OwnedRow row) {
        row.nextInPartition = firstRowsByPartition.put(row.key.partitionHash(), row);
        if (row.nextInPartition != null) {
            row.nextInPartition.previousInPartition = row;
        }
    }

    void removeRow(OwnedRow row) {
        OwnedRow next = row.nextInPartition;
        if (next != null) {
            next.previousInPartition = row.previousInPartition;
        }
        if (row.previousInPartition != null) {
            row.previousInPartition.nextInPartition = next;
        } else if (next != null) {
            firstRowsByPartition.put(row.key.partitionHash(), next);
        } else {
            firstRowsByPartition.remove(row.key.partitionHash());
        }
    }

    boolean hasRows(long partitionHash) {
        return firstRowsByPartition.containsKey(partitionHash);
    }

    Stream<OwnedRow> streamPartition(long partitionHash) {
        return Stream.iterate(firstRowsByPartition.get(partitionHash), Objects::nonNull, row -> row.nextInPartition);
    }

    Stream<OwnedRow> streamRows() {
        return firstRowsByPartition.keySet().stream().flatMap(this::streamPartition);
    }
}
