package io.hotshard.engine.transaction;

import io.hotshard.api.Catalog;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.SystemFunctions;
import io.hotshard.api.SystemFunctions.DeletionResult;
import io.hotshard.api.SystemFunctions.DeletionStep;
import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.KeyDigest;
import io.hotshard.api.schema.Schema;
import io.hotshard.engine.batch.ScheduledCallHeader;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.key.RowKey;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One execution of {@link SystemFunctions#DELETE_ROWS}. See journal/design/delete-partition.md. */
final class PartitionDeleter {
    /** Bounds the time for which a step occupies the executor, for rows and for visited scheduled calls each. */
    private static final int MAX_STEP_ROWS = 1024;
    /** A scan copies each value. */
    private static final int MAX_STEP_BYTES = 1024 * 1024;

    private final Transaction transaction;
    private final RowStore rows;
    private final Catalog catalog;
    private final DeletionStep step;
    private final long partitionHash;
    private final byte @Nullable [] idDigest;
    private final ByteReader valueReader = new ByteReader();
    private @Nullable ScheduledCall nextCall;
    private int visitedCallCount;
    private int rowCount;
    private int byteCount;

    PartitionDeleter(Transaction transaction, RowStore rows, Catalog catalog, DeletionStep step) {
        this.transaction = transaction;
        this.rows = rows;
        this.catalog = catalog;
        this.step = step;
        this.partitionHash = SystemFunctions.HOME_KIND.hashPartition(step.homeId());
        this.idDigest = step.idText() == null ? null : KeyDigest.computeWholeDigest(step.idText());
    }

    /** The scheduled calls go first, because they could write rows again, or fail forever without them. */
    DeletionResult deleteRows() {
        requireDeclaredTables();
        int callCount = step.nextCall() == null ? 0 : cancelScheduledCalls(step.nextCall());
        if (nextCall != null) {
            return new DeletionResult(0, callCount, nextCall, false);
        }
        for (Table<?> table : catalog.getTables()) {
            if (table.getPartitionKind().getName().equals(step.partitionKind())
                    && !isStepFull()
                    && !transaction.hasMissingRows()) {
                deleteTableRows(table);
            }
        }
        return new DeletionResult(rowCount, callCount, null, !isStepFull());
    }

    /** A rollback leaves the rows of the tables that it removes. Reporting success would leave them unerased. */
    private void requireDeclaredTables() {
        for (Schema schema : catalog.getHistory()) {
            for (Schema.TableSchema table : schema.tables()) {
                if (catalog.findTable(table.id()) == null
                        && table.partitionKind().equals(step.partitionKind())) {
                    rows.scanPartition(
                            partitionHash, table.id(), Long.MIN_VALUE, Long.MIN_VALUE, (_, _, _, _, _, _) -> {
                                throw new InvalidArgumentException("the partition has rows of table " + table.name()
                                        + ", which the running version lacks; deploy one that declares it");
                            });
                }
            }
        }
    }

    /** Scheduled calls are ordered by time, so a partition's can be anywhere among those of its shard. */
    private int cancelScheduledCalls(ScheduledCall firstCall) {
        List<ScheduledCall> calls = new ArrayList<>();
        rows.scanPartition(
                SystemTables.PARTITION_HASH,
                SystemTables.SCHEDULED_CALLS,
                firstCall.timeMs(),
                firstCall.callId(),
                (_, _, timeMs, callId, value, length) -> {
                    if (visitedCallCount++ == MAX_STEP_ROWS || byteCount >= MAX_STEP_BYTES) {
                        nextCall = new ScheduledCall(timeMs, callId);
                    } else if (isOwnCall(ScheduledCallHeader.decodeHeader(valueReader.wrap(value, 0, length)))) {
                        calls.add(new ScheduledCall(timeMs, callId));
                    }
                    byteCount += length;
                    return nextCall == null;
                });
        calls.forEach(call -> transaction.deleteScheduledCall(call, _ -> true));
        return calls.size();
    }

    private boolean isOwnCall(ScheduledCallHeader header) {
        return header.hasHome(partitionHash, idDigest)
                && ScheduledCallHomes.hasHomeKind(catalog, header, step.partitionKind());
    }

    private void deleteTableRows(Table<?> table) {
        RowKey startKey = new RowKey(partitionHash, table.getId(), Long.MIN_VALUE, Long.MIN_VALUE);
        List<RowKey> keys = new ArrayList<>();
        rows.scanPartition(
                partitionHash,
                table.getId(),
                Long.MIN_VALUE,
                Long.MIN_VALUE,
                (_, tableId, firstKey, secondKey, value, length) -> {
                    if (!table.getKeyLayout().isInOtherPartition(valueReader.wrap(value, 0, length), step.idText())) {
                        keys.add(new RowKey(partitionHash, tableId, firstKey, secondKey));
                        rowCount++;
                        byteCount += length;
                    }
                    return !isStepFull();
                });
        long partitionId = table.getPartitionKind().getPartitionId(partitionHash);
        if (table.isLendable()) {
            // A borrower can insert a row that is not stored yet.
            RowKey lastKey = isStepFull() ? keys.getLast() : startKey.getTableEnd();
            transaction.getLendableAccesses().accessRange(table, partitionId, startKey, lastKey);
        }
        for (int index = 0; index < keys.size() && !transaction.hasMissingRows(); index++) {
            RowKey key = keys.get(index);
            transaction.deleteRow(table, partitionId, key.firstKey(), key.secondKey());
        }
    }

    private boolean isStepFull() {
        return rowCount >= MAX_STEP_ROWS || byteCount >= MAX_STEP_BYTES;
    }
}
