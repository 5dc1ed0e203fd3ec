package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.RowKey;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.engine.loan.LoanMessage.Recall;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.engine.loan.LoanMessage.ReturnAck;
import io.hotshard.engine.loan.OwnedRow.AcquireId;
import io.hotshard.engine.loan.OwnedRow.LocalWaiter;
import io.hotshard.engine.loan.OwnedRow.RemoteWaiter;
import io.hotshard.engine.move.Ownership;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.rows.RowStore;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner's side of loans. It serves the waiters on a row, local and remote, in arrival order. It never reclaims a
 * row by itself, because the borrower may have committed a change: a late loan is recalled until it is returned.
 *
 * <p>A parked scan pins the start key of its table. No row of that table and partition is lent meanwhile, because the
 * scan would starve if a new row left before each lent one returned. A call that already holds one is
 * exempt, since it would wait for a lower key than it holds.
 */
final class Lender {
    private static final Logger LOGGER = LoggerFactory.getLogger(Lender.class);
    private static final long RECALL_INTERVAL_NS = 250_000_000;

    private final ShardLinks links;
    private final Ownership ownership;
    private final EffectWriter effects;
    private final ShardMetadata metadata;
    private final BooleanSupplier canGrow;
    private final long lastIdOfEarlierTerms;
    private final OwnedRows ownedRows = new OwnedRows();
    private final Long2ObjectHashMap<Loan> loansById = new Long2ObjectHashMap<>();
    private final Set<AcquireId> waitingAcquireIds = new HashSet<>();
    private final ByteWriter scratch = new ByteWriter();
    private long nowNs;

    /** Loads the loans of earlier terms. Their grants may be lost, so they are due for a recall. */
    Lender(
            ShardLinks links,
            Ownership ownership,
            EffectWriter effects,
            ShardMetadata metadata,
            BooleanSupplier canGrow) {
        this.links = links;
        this.ownership = ownership;
        this.effects = effects;
        this.metadata = metadata;
        this.canGrow = canGrow;
        this.lastIdOfEarlierTerms = metadata.getLastId();
        effects.getRows()
                .scanPartition(
                        SystemTables.PARTITION_HASH, SystemTables.LOANS, 0, 0, (_, _, loanId, _, value, length) -> {
                            addLoan(Loan.decode(loanId, new ByteReader(value, 0, length)));
                            return true;
                        });
    }

    void setTime(long newNowNs) {
        nowNs = newNowNs;
    }

    @Nullable
    Loan findLoan(RowKey key) {
        OwnedRow row = ownedRows.findRow(key);
        return row == null ? null : row.loan;
    }

    OwnedRows getOwnedRows() {
        return ownedRows;
    }

    /** Pins the row for reservation if that needs no wait, and returns whether it did. */
    boolean tryPin(RowKey key, Reservation reservation) {
        OwnedRow row = getOrAddRow(key);
        if (row.loan != null || !row.waiters.isEmpty()) {
            return false;
        }
        row.pinCount++;
        reservation.addPin(row);
        return true;
    }

    void waitForRow(RowKey key, Reservation reservation) {
        getOrAddRow(key).waiters.add(new LocalWaiter(reservation));
    }

    void handleAcquire(ShardLink link, Acquire acquire) {
        OwnedRow row = ownedRows.findRow(acquire.keys()[0]);
        if (row == null) {
            grantLoan(link, acquire);
        } else {
            addRemoteWaiter(row, link, acquire);
        }
    }

    /** Ignores the repetition of an acquire that is waiting, or for which the row is lent. */
    private void addRemoteWaiter(OwnedRow row, ShardLink link, Acquire acquire) {
        RemoteWaiter waiter = new RemoteWaiter(link, link.getTerm(), acquire);
        AcquireId acquireId = waiter.getAcquireId();
        if ((row.loan == null || !row.loan.getAcquireId().equals(acquireId)) && waitingAcquireIds.add(acquireId)) {
            row.waiters.add(waiter);
        }
    }

    void handleReturn(ShardLink link, Return loanReturn) {
        RowStore rows = effects.getRows();
        for (ReturnedLoans returned = new ReturnedLoans(loanReturn.loans()); returned.readNextLoan(); ) {
            Loan loan = loansById.get(returned.getLoanId());
            if (loan == null) {
                continue;
            }
            if (loan.borrowerShardId != link.getShardId() || returned.getMinRowCount() > loan.keys.length) {
                // A later leader gave this ID to another loan. This one is deposed, and nothing that it does will
                // commit.
                LOGGER.warn(
                        "ignoring a return from shardId={}: this leader lent loanId={} with rowCount={} to shardId={}",
                        link.getShardId(),
                        loan.loanId,
                        loan.keys.length,
                        loan.borrowerShardId);
                return;
            }
            rows.queuePrefetch(loan.keys[0].partitionHash());
        }
        rows.runPrefetches();
        for (ReturnedLoans returned = new ReturnedLoans(loanReturn.loans()); returned.readNextLoan(); ) {
            Loan loan = loansById.remove(returned.getLoanId());
            if (loan != null) {
                returned.applyChanges(loan.keys, effects);
                endLoan(loan);
            }
        }
        if (loanReturn.outboxKey() != Return.NO_OUTBOX_KEY) {
            links.sendAfterCommit(link, new ReturnAck(loanReturn.outboxKey()));
        }
    }

    private void endLoan(Loan loan) {
        effects.deleteSystemRow(SystemTables.LOANS, loan.loanId, 0);
        // From the highest key down, so that a waiter on the lowest finds the others free.
        for (int index = loan.keys.length - 1; index >= 0; index--) {
            OwnedRow row = getOrAddRow(loan.keys[index]);
            row.loan = null;
            serveWaiters(row);
        }
    }

    void serveWaiters(OwnedRow row) {
        while (row.loan == null && !row.waiters.isEmpty()) {
            switch (row.waiters.getFirst()) {
                case LocalWaiter local -> {
                    row.pinCount++;
                    local.reservation().acceptPin(row);
                }
                case RemoteWaiter remote -> {
                    if (row.pinCount > 0) {
                        return;
                    }
                    waitingAcquireIds.remove(remote.getAcquireId());
                    if (remote.borrowerTerm() == remote.link().getTerm()) {
                        resumeAcquire(row, remote);
                    }
                }
            }
            row.waiters.removeFirst();
        }
        if (row.loan == null && row.pinCount == 0) {
            ownedRows.removeRow(row);
        }
    }

    private void resumeAcquire(OwnedRow awaitedRow, RemoteWaiter waiter) {
        if (waiter.acquire().keys()[0].equals(awaitedRow.key)) {
            grantLoan(waiter.link(), waiter.acquire());
        } else {
            // It waited for a scan, and has yet to ask for its row.
            handleAcquire(waiter.link(), waiter.acquire());
        }
    }

    /** Returns the start row of key's table if a scan pins it, or null. */
    private @Nullable OwnedRow findScanPin(RowKey key) {
        OwnedRow row = ownedRows.hasRows(key.partitionHash()) ? ownedRows.findRow(key.getTableStart()) : null;
        return row != null && row.pinCount > 0 ? row : null;
    }

    /** Recalls the loans to the link's shard that an earlier leader of either shard acquired or granted. */
    void recallLoansOfEarlierTerms(ShardLink link) {
        for (Loan loan : loansById.values()) {
            if (loan.borrowerShardId == link.getShardId()
                    && (loan.borrowerTerm < link.getTerm() || loan.loanId <= lastIdOfEarlierTerms)) {
                recallLoan(loan);
            }
        }
    }

    void recallLateLoans() {
        for (Loan loan : loansById.values()) {
            if (loan.nextRecallNs <= nowNs) {
                recallLoan(loan);
            }
        }
    }

    private void recallLoan(Loan loan) {
        ShardLink link = links.getLink(loan.borrowerShardId);
        links.sendAfterCommit(link, new Recall(loan.loanId, loan.borrowerTerm, loan.acquireNumber));
        link.expectReply(nowNs);
        loan.nextRecallNs = nowNs + RECALL_INTERVAL_NS;
    }

    /** Lends the acquire's first row, which is free, and the free rows that directly follow it. */
    private void grantLoan(ShardLink link, Acquire acquire) {
        RowKey[] keys = acquire.keys();
        if (!ownership.isServed(keys[0].partitionHash())) {
            ShardRange range = ownership.findRedirect(keys[0].partitionHash());
            links.sendAfterCommit(link, new LoanMessage.Redirect(acquire.acquireNumber(), link.getTerm(), range));
            return;
        }
        OwnedRow scanPin = acquire.holdsRowOfTable() ? null : findScanPin(keys[0]);
        if (scanPin != null) {
            addRemoteWaiter(scanPin, link, acquire);
            return;
        }
        int freeCount = 1;
        while (freeCount < keys.length
                && ownedRows.findRow(keys[freeCount]) == null
                && findScanPin(keys[freeCount]) == null
                && ownership.isServed(keys[freeCount].partitionHash())) {
            freeCount++;
        }
        Loan loan = new Loan(
                metadata.allocateId(),
                link.getShardId(),
                link.getTerm(),
                acquire.acquireNumber(),
                freeCount == keys.length ? keys : Arrays.copyOf(keys, freeCount));
        loan.nextRecallNs = nowNs + RECALL_INTERVAL_NS;
        addLoan(loan);
        byte[] @Nullable [] values = new byte[freeCount][];
        for (int index = 0; index < freeCount; index++) {
            values[index] = readRow(keys[index]);
        }
        scratch.clear();
        loan.encode(scratch);
        effects.putSystemRow(SystemTables.LOANS, loan.loanId, 0, scratch);
        links.sendAfterCommit(
                link, new Grant(loan.loanId, loan.borrowerTerm, loan.acquireNumber, canGrow.getAsBoolean(), values));
    }

    private byte @Nullable [] readRow(RowKey key) {
        scratch.clear();
        int length =
                effects.getRows().get(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey(), scratch);
        return length == RowStore.ABSENT ? null : scratch.toByteArray();
    }

    private void addLoan(Loan loan) {
        loansById.put(loan.loanId, loan);
        for (RowKey key : loan.keys) {
            getOrAddRow(key).loan = loan;
        }
    }

    private OwnedRow getOrAddRow(RowKey key) {
        OwnedRow row = ownedRows.findRow(key);
        if (row == null) {
            row = new OwnedRow(this, key);
            ownedRows.addRow(row);
        }
        return row;
    }
}
