package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.storage.rows.RowStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Ends one owner's open loans to one borrower, given only the system rows that they have at a consistent cut. */
public final class LoanSettlement {
    private final RowStore ownerRows;
    private final int ownerShardId;
    private final RowStore borrowerRows;
    /** The loans that were granted early, and whose records the owner has lost or logs only after the cut. */
    private final Map<Long, Loan> unloggedLoansById = new HashMap<>();

    public LoanSettlement(int ownerShardId, RowStore ownerRows, int borrowerShardId, RowStore borrowerRows) {
        this.ownerRows = ownerRows;
        this.ownerShardId = ownerShardId;
        this.borrowerRows = borrowerRows;
        long lastLoggedId = Fences.readLastLoggedId(ownerRows, borrowerShardId);
        OutboxEntry.visitEntries(
                borrowerRows,
                ownerShardId,
                entry -> entry.findCopyAbove(lastLoggedId).ifPresent(loan -> unloggedLoansById.put(loan.loanId, loan)));
    }

    /** Returns the shards that can have committed changes to the lent rows of an owner with ownerRows. */
    public static Set<Integer> listBorrowerShardIds(RowStore ownerRows) {
        Set<Integer> shardIds = new HashSet<>();
        ownerRows.scanPartition(
                SystemTables.PARTITION_HASH, SystemTables.LENDING_EPOCHS, 0, 0, (_, _, shardId, _, _, _) -> {
                    shardIds.add((int) shardId);
                    return true;
                });
        ownerRows.scanPartition(
                SystemTables.PARTITION_HASH,
                SystemTables.LOANS,
                Long.MIN_VALUE,
                0,
                (_, _, loanId, _, value, length) -> {
                    shardIds.add(Loan.decode(loanId, new ByteReader(value, 0, length)).borrowerShardId);
                    return true;
                });
        return shardIds;
    }

    /** Passes ownerSink each change that the borrower has committed to a row of the owner, and that the owner lacks. */
    public void settleLoans(EffectSink ownerSink) {
        OutboxEntry.visitEntries(borrowerRows, ownerShardId, entry -> {
            if (!entry.isCopy()) {
                applyReturn(new ReturnedRows(entry.content()), ownerSink);
            }
        });
    }

    private void applyReturn(ReturnedRows returned, EffectSink ownerSink) {
        while (returned.readNextEntry()) {
            Loan loan = findLoan(returned.getLoanId());
            if (loan != null) {
                for (long mask = returned.getRowMask() & loan.rowMask; mask != 0; mask &= mask - 1) {
                    KeyInterval key = loan.keys.readKey(Long.numberOfTrailingZeros(mask), new KeyInterval());
                    returned.applyChanges(key, ownerSink, _ -> {});
                }
            }
        }
    }

    private @Nullable Loan findLoan(long loanId) {
        ByteWriter value = new ByteWriter();
        return ownerRows.get(SystemTables.PARTITION_HASH, SystemTables.LOANS, loanId, 0, value) == RowStore.ABSENT
                ? unloggedLoansById.get(loanId)
                : Loan.decode(loanId, new ByteReader(value.toByteArray()));
    }
}
