package io.hotshard.engine.loan;

import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.engine.loan.LoanMessage.Return;
import java.util.Arrays;
import java.util.Map;
import java.util.function.BiConsumer;
import org.agrona.collections.LongHashSet;

/**
 * The replicated changes to one owner's rows that the owner has not acknowledged.
 *
 * <p>The rows that are returned in one batch share an outbox row, a message and an acknowledgement. A changed row that
 * stays here has an outbox row of its own, which only a later leader sends.
 */
final class Outbox {
    private static final int FULL_ROW_BYTES = 4096;

    /** Keeps the keys above those of system schema 1, which are the owner's loan IDs. */
    private static final long FIRST_KEY = 1L << 60;

    private final ShardLinks links;
    private final ShardLink link;
    private final EffectWriter effects;
    private final ShardMetadata metadata;

    /** The rows that have been returned since the last {@link #flushReturnedRows}. */
    private final ReturnedRows.Writer returnedRows = new ReturnedRows.Writer();

    /** The keys of all rows but those of borrowed rows that are still here. */
    private final LongHashSet unacknowledgedKeys = new LongHashSet();

    private boolean hasChangedRow;
    private int contendedRowCount;
    private long lastReturnKey;

    /** Sends the rows of earlier terms. */
    Outbox(ShardLinks links, ShardLink link, EffectWriter effects, ShardMetadata metadata) {
        this.links = links;
        this.link = link;
        this.effects = effects;
        this.metadata = metadata;
        forEachRow((key, _) -> unacknowledgedKeys.add(key));
        sendUnacknowledgedRows();
    }

    boolean awaitsAcknowledgement() {
        return !unacknowledgedKeys.isEmpty();
    }

    /** Logs the value of a changed row that stays here. */
    void logPresentRow(BorrowedRow row) {
        if (row.outboxKey == Return.NO_OUTBOX_KEY) {
            row.outboxKey = allocateKey(metadata);
        }
        ReturnedRows.Writer writer = new ReturnedRows.Writer();
        writer.writeRow(row);
        effects.putSystemRow(SystemTables.OUTBOX, link.getShardId(), row.outboxKey, writer.bytes);
    }

    /** {@link #flushReturnedRows} must follow in the same batch. */
    void returnRow(BorrowedRow row) {
        if (row.outboxKey != Return.NO_OUTBOX_KEY) {
            deleteRow(row.outboxKey);
            row.outboxKey = Return.NO_OUTBOX_KEY;
        }
        hasChangedRow |= row.isChanged;
        if (row.isContended) {
            contendedRowCount++;
            links.closeBatchEarly();
        }

        returnedRows.writeRow(row);
        flushIfFull();
    }

    /** Returns an untracked row, which is deleted if length is negative. {@link #flushReturnedRows} must follow. */
    void returnChangedRow(long loanId, int rowIndex, byte[] value, int offset, int length) {
        hasChangedRow = true;
        returnedRows.writeChangedRow(loanId, rowIndex, value, offset, length);
        flushIfFull();
    }

    void returnUnchangedRows(long loanId, long rowMask) {
        returnedRows.writeUnchangedRows(loanId, rowMask);
        flushIfFull();
    }

    private void flushIfFull() {
        if (returnedRows.bytes.getLength() >= FULL_ROW_BYTES) {
            flushReturnedRows();
        }
    }

    /** Logs the returned rows, unless all are unchanged, and sends them once the open batch has committed. */
    void flushReturnedRows() {
        if (returnedRows.bytes.getLength() > 0) {
            sendReturnedRows(hasChangedRow);
        }
    }

    /** Makes the owner acknowledge a key above minKey, if need be that of a return without rows. */
    void ensureReturnAbove(long minKey) {
        if (lastReturnKey <= minKey) {
            sendReturnedRows(true);
        }
    }

    private void sendReturnedRows(boolean isLogged) {
        long key = Return.NO_OUTBOX_KEY;
        if (isLogged) {
            key = allocateKey(metadata);
            lastReturnKey = key;
            unacknowledgedKeys.add(key);
            effects.putSystemRow(SystemTables.OUTBOX, link.getShardId(), key, returnedRows.bytes);
        }
        links.sendAfterCommit(link, new Return(key, returnedRows.bytes.toByteArray()), contendedRowCount);
        returnedRows.clear();
        hasChangedRow = false;
        contendedRowCount = 0;
    }

    /** Returns absent rows as unchanged. The return of any change precedes that in the stream, and takes effect instead. */
    void returnUnusedRows(Map<Long, Long> rowMasksByLoanId) {
        rowMasksByLoanId.forEach(returnedRows::writeUnchangedRows);
        flushReturnedRows();
    }

    /** The owner has committed the row's changes. */
    void acknowledgeRow(long key) {
        if (unacknowledgedKeys.remove(key)) {
            deleteRow(key);
        }
    }

    void sendUnacknowledgedRows() {
        forEachRow((key, row) -> {
            if (unacknowledgedKeys.contains(key)) {
                links.sendAfterCommit(link, new Return(key, row), 0);
            }
        });
    }

    private void deleteRow(long key) {
        effects.deleteSystemRow(SystemTables.OUTBOX, link.getShardId(), key);
    }

    static long allocateKey(ShardMetadata metadata) {
        return FIRST_KEY + metadata.allocateId();
    }

    private void forEachRow(BiConsumer<Long, byte[]> action) {
        int shardId = link.getShardId();
        effects.getRows()
                .scanPartition(
                        SystemTables.PARTITION_HASH,
                        SystemTables.OUTBOX,
                        shardId,
                        0,
                        (_, _, ownerShardId, key, row, length) -> {
                            if (ownerShardId == shardId) {
                                action.accept(key, Arrays.copyOf(row, length));
                            }
                            return ownerShardId == shardId;
                        });
    }
}
