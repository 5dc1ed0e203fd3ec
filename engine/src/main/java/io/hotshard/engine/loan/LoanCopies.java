package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The borrower's replicated copies of the loan records that their owners had not committed at the grant. They are the
 * answer to a fence. The copies of one batch share a row of the LOAN_COPIES system table:
 *
 * <pre>
 * { ownerShardId:var loanId:var loan }*
 * </pre>
 *
 * A row's key is an outbox key. An owner that acknowledges a higher one has committed a batch since the grant, with no
 * fence pending, and so needs the copy no more.
 */
final class LoanCopies {
    private static final int FULL_ROW_BYTES = 16 * 1024;

    private interface CopyVisitor {
        void visitCopy(long rowKey, int ownerShardId, Loan loan);
    }

    private static final class Row {
        /** Above every outbox key until the row is logged. */
        long key = Long.MAX_VALUE;

        int awaitedOwnerCount;
    }

    private final EffectWriter effects;
    private final ShardMetadata metadata;
    /** The rows that each owner may need, oldest first. */
    private final Int2ObjectHashMap<ArrayDeque<Row>> rowsByOwnerShardId = new Int2ObjectHashMap<>();

    private final ByteWriter unloggedCopies = new ByteWriter();
    private Row unloggedRow = new Row();
    /** Rows through this key were there at the previous {@link #requestAcknowledgements}. */
    private long lateKey;

    private long lastKey;
    private int rowCount;

    LoanCopies(EffectWriter effects, ShardMetadata metadata) {
        this.effects = effects;
        this.metadata = metadata;
        Long2ObjectHashMap<Row> rowsByKey = new Long2ObjectHashMap<>();
        visitCopies(effects.getRows(), (rowKey, ownerShardId, _) -> {
            Row row = rowsByKey.computeIfAbsent(rowKey, _ -> new Row());
            row.key = rowKey;
            lastKey = rowKey;
            addOwner(row, ownerShardId);
        });
        rowCount = rowsByKey.size();
    }

    /** Returns the copies in a borrower's rows of the loans of ownerShardId above lastLoggedId, oldest first. */
    static List<Loan> findLoans(RowStore rows, int ownerShardId, long lastLoggedId) {
        List<Loan> loans = new ArrayList<>();
        visitCopies(rows, (_, shardId, loan) -> {
            if (shardId == ownerShardId && loan.loanId > lastLoggedId) {
                loans.add(loan);
            }
        });
        return loans;
    }

    int getRowCount() {
        return rowCount;
    }

    /** {@link #logCopies} must follow in the same batch. */
    void addCopy(int ownerShardId, Loan loan) {
        unloggedCopies.writeVarLong(ownerShardId);
        unloggedCopies.writeVarLong(loan.loanId);
        loan.encode(unloggedCopies);
        addOwner(unloggedRow, ownerShardId);
        if (unloggedCopies.getLength() >= FULL_ROW_BYTES) {
            logCopies();
        }
    }

    void logCopies() {
        if (unloggedCopies.getLength() > 0) {
            lastKey = Outbox.allocateKey(metadata);
            effects.putSystemRow(SystemTables.LOAN_COPIES, lastKey, 0, unloggedCopies);
            rowCount++;
            unloggedRow.key = lastKey;
            unloggedRow = new Row();
            unloggedCopies.clear();
        }
    }

    void handleReturnAck(int ownerShardId, long outboxKey) {
        ArrayDeque<Row> rows = rowsByOwnerShardId.get(ownerShardId);
        while (rows != null && !rows.isEmpty() && rows.getFirst().key < outboxKey) {
            Row row = rows.removeFirst();
            if (--row.awaitedOwnerCount == 0) {
                effects.deleteSystemRow(SystemTables.LOAN_COPIES, row.key, 0);
                rowCount--;
            }
        }
    }

    /** Covers the copies that no outbox row has followed, because their loans changed nothing. */
    void requestAcknowledgements(IntFunction<Outbox> outboxFinder) {
        if (!metadata.canAllocateIds()) {
            return;
        }
        rowsByOwnerShardId.forEachInt((ownerShardId, rows) -> {
            if (!rows.isEmpty() && rows.getFirst().key <= lateKey) {
                outboxFinder.apply(ownerShardId).ensureReturnAbove(rows.getFirst().key);
            }
        });
        lateKey = lastKey;
    }

    private void addOwner(Row row, int ownerShardId) {
        ArrayDeque<Row> rows = rowsByOwnerShardId.computeIfAbsent(ownerShardId, _ -> new ArrayDeque<>());
        if (rows.peekLast() != row) {
            rows.add(row);
            row.awaitedOwnerCount++;
        }
    }

    private static void visitCopies(RowStore rows, CopyVisitor visitor) {
        rows.scanPartition(
                SystemTables.PARTITION_HASH, SystemTables.LOAN_COPIES, 0, 0, (_, _, key, _, value, length) -> {
                    for (ByteReader reader = new ByteReader(value, 0, length); reader.hasRemaining(); ) {
                        visitor.visitCopy(key, reader.readVarInt(), Loan.decode(reader.readVarLong(), reader));
                    }
                    return true;
                });
    }
}
