package io.hotshard.engine.loan;

import static io.hotshard.engine.loan.OutboxEntry.ALL_OWNERS;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.batch.SystemTables;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicated record of what the owners of borrowed rows may lack: the rows' new values, and copies of the loan
 * records that were uncommitted at the grant. The copies are the answer to a fence.
 *
 * <p>The entries of one batch share a row, however many owners they have. It is deleted once each of those owners has
 * acknowledged it. A changed row that stays here has an outbox row of its own, which only a later leader sends.
 *
 * <p>The outbox is in the row store, and counts as row memory. The heap has only the {@link OutboxIndex}.
 */
final class Outbox {
    static final long NO_KEY = 0;

    private static final int FULL_ROW_BYTES = 16 * 1024;

    private static final long MAX_BYTES_PER_OWNER = 48 * 1024 * 1024;
    private static final long MAX_BYTES = 64 * 1024 * 1024;

    /** Each owner can use this much, so that unavailable ones do not stop the others. */
    private static final long RESERVED_BYTES_PER_OWNER = 256 * 1024;

    /** Reading this much takes about one timer tick, and so far less than an election timeout. */
    private static final int MAX_LOADED_BYTES_PER_STEP = 16 * 1024 * 1024;

    /** Keeps the keys above those of system schema 1, which are the owner's loan IDs. */
    private static final long FIRST_KEY = 1L << 60;

    static final class Row {

        private int entryCount;
        private int unacknowledgedEntryCount;

        private final long firstKey;
        private final long key;

        private Row(long firstKey, long key) {
            this.firstKey = firstKey;
            this.key = key;
        }

        /** Returns the index of the row's next entry. */
        int addEntry() {
            unacknowledgedEntryCount++;
            return entryCount++;
        }
    }

    final OutboxIndex index = new OutboxIndex();

    /** The returns of all owners. */
    long unacknowledgedBytes;

    /** Whether {@link ReturnQueue#canOwnerGrow} has been false after a grant. */
    boolean hasSeenFullOwner;

    private final EffectWriter effects;
    private final ShardMetadata metadata;
    private final BooleanSupplier canGrow;
    private final ByteWriter openEntries = new ByteWriter();
    private final ByteWriter copy = new ByteWriter();
    private @Nullable Row openRow;

    private int rowCount;

    /** The key from which rows of earlier leaders have yet to be loaded, or null. */
    private @Nullable Row firstUnloadedRow = new Row(0, 0);

    // Consecutive reads are usually of one row.
    private @Nullable Row lastReadRow;
    private List<OutboxEntry> lastReadEntries = List.of();

    Outbox(EffectWriter effects, ShardMetadata metadata, BooleanSupplier canGrow) {
        this.canGrow = canGrow;
        this.effects = effects;
        this.metadata = metadata;
    }

    /** Until this is true, the outbox must not change. */
    boolean isLoaded() {
        return firstUnloadedRow == null;
    }

    /** Passes action the next entries of earlier leaders and their rows, oldest first. */
    void loadEntries(BiConsumer<Row, OutboxEntry> action) {
        Row startRow = Objects.requireNonNull(firstUnloadedRow);
        long[] loadedBytes = {0};
        firstUnloadedRow = null;
        effects.getRows()
                .scanPartition(
                        SystemTables.PARTITION_HASH,
                        SystemTables.OUTBOX,
                        startRow.firstKey,
                        startRow.key,
                        (_, _, firstKey, key, value, length) -> {
                            Row row = new Row(firstKey, key);
                            if (loadedBytes[0] >= MAX_LOADED_BYTES_PER_STEP) {
                                firstUnloadedRow = row;
                                return false;
                            }
                            loadedBytes[0] += length;
                            rowCount++;
                            OutboxEntry.decodeRow(firstKey, value, length, _ -> true)
                                    .forEach(entry -> action.accept(row, entry));
                            return true;
                        });
    }

    int countRows() {
        return rowCount;
    }

    /** Returns whether an owner with ownerBytes of unacknowledged returns must get no more. */
    boolean isFull(long ownerBytes) {
        return ownerBytes >= RESERVED_BYTES_PER_OWNER
                && (ownerBytes >= MAX_BYTES_PER_OWNER || unacknowledgedBytes >= MAX_BYTES || !canGrow.getAsBoolean());
    }

    /** {@link #logOpenRow} must precede the end of the batch. */
    Row addReturn(int ownerShardId, ByteWriter returnedRows) {
        Row row = obtainOpenRow();
        OutboxEntry.writeEntry(openEntries, ownerShardId, false, returnedRows);
        return row;
    }

    /** {@link #logOpenRow} must precede the end of the batch. */
    Row addCopy(int ownerShardId, int borrowerShardId, LoanMessage.Grant grant, RowKeys keys) {
        Row row = obtainOpenRow();
        copy.clear();
        copy.writeVarLong(grant.loanId());
        Loan.encodeRecord(borrowerShardId, grant.borrowerTerm(), grant.acquireNumber(), grant.rowMask(), keys, copy);
        OutboxEntry.writeEntry(openEntries, ownerShardId, true, copy);
        return row;
    }

    void logOpenRow() {
        if (openRow != null) {
            effects.putSystemRow(SystemTables.OUTBOX, ALL_OWNERS, openRow.key, openEntries);
            rowCount++;
            openEntries.clear();
            openRow = null;
        }
    }

    /** Makes a large return count toward the size of the open batch. */
    void logOpenRowIfFull() {
        if (openEntries.getLength() > FULL_ROW_BYTES) {
            logOpenRow();
        }
    }

    /** Logs the value of a changed row that stays here. */
    void logPresentRow(BorrowedRow row) {
        if (row.outboxKey == NO_KEY) {
            row.outboxKey = allocateKey();
            rowCount++;
        }
        ReturnedRows.Writer returnedRows = new ReturnedRows.Writer();
        row.writeReturn(returnedRows);
        ByteWriter entry = new ByteWriter();
        OutboxEntry.writeEntry(entry, row.getOwnerShardId(), false, returnedRows.bytes);
        effects.putSystemRow(SystemTables.OUTBOX, ALL_OWNERS, row.outboxKey, entry);
    }

    /** Undoes {@link #logPresentRow}, if that was called. The row's return must be logged in the same batch. */
    void deletePresentRow(BorrowedRow row) {
        if (row.outboxKey != NO_KEY) {
            effects.deleteSystemRow(SystemTables.OUTBOX, ALL_OWNERS, row.outboxKey);
            row.outboxKey = NO_KEY;
            rowCount--;
        }
    }

    /** Returns the entry at indexInRow of a logged row. */
    OutboxEntry readEntry(Row row, int indexInRow) {
        if (row != lastReadRow) {
            ByteWriter value = new ByteWriter();
            effects.getRows().get(SystemTables.PARTITION_HASH, SystemTables.OUTBOX, row.firstKey, row.key, value);
            lastReadEntries = OutboxEntry.decodeRow(row.firstKey, value.getArray(), value.getLength(), _ -> true);
            lastReadRow = row;
        }
        return lastReadEntries.get(indexInRow);
    }

    /** Reports that an owner has acknowledged one entry of row. */
    void releaseEntry(Row row) {
        if (--row.unacknowledgedEntryCount == 0) {
            effects.deleteSystemRow(SystemTables.OUTBOX, row.firstKey, row.key);
            rowCount--;
        }
    }

    private Row obtainOpenRow() {
        // One branch covers an empty row and a full one. The first full row would otherwise deoptimize the executor.
        if (Integer.compareUnsigned(openEntries.getLength() - 1, FULL_ROW_BYTES) >= 0) {
            logOpenRow();
            openRow = new Row(ALL_OWNERS, allocateKey());
        }
        return Objects.requireNonNull(openRow);
    }

    private long allocateKey() {
        return FIRST_KEY + metadata.allocateId();
    }
}
