package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.context.WriteLimits;
import io.hotshard.engine.key.RowKey;
import io.hotshard.engine.link.LinkMessage;
import io.hotshard.engine.link.LinkWait;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.engine.loan.LoanMessage.Contention;
import io.hotshard.engine.loan.LoanMessage.Recall;
import io.hotshard.engine.loan.LoanMessage.Redirect;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.engine.loan.OwnedRow.Waiter;
import io.hotshard.engine.move.Ownership;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner's side of loans. It grants the free rows of an acquire at once, as one loan. If the acquire can
 * wait, each other row goes to its oldest waiter, local or remote, when it is free. The owner never reclaims a row by itself, because the borrower may
 * have committed a change: it recalls its loans whenever either shard has a new leader.
 *
 * <p>A parked scan claims the start key of its table. No row of that table and partition is lent to a younger call
 * meanwhile, because the scan would starve if a new row left before each lent one returned.
 */
final class Lender {
    private static final Logger LOGGER = LoggerFactory.getLogger(Lender.class);

    /** Bounds the bytes that the open batch has yet to count. */
    private static final int MAX_UNLOGGED_LOAN_COUNT = 16;

    private final ShardLinks links;
    private final Ownership ownership;
    private final EffectWriter effects;
    private final RowStore rows;
    private final ShardMetadata metadata;
    private final LendingEpochs epochs;
    private final CallTimestamps timestamps;
    private final WriteLimits limits;

    private final Long2ObjectHashMap<Loan> loansById = new Long2ObjectHashMap<>();
    private final Int2IntCounterMap loanCountsByShardId = new Int2IntCounterMap(0);
    private final OwnedRows ownedRows = new OwnedRows(this);
    private final List<OwnedRow> returnedRows = new ArrayList<>();

    private final List<Loan> unloggedLoans = new ArrayList<>();
    private final ByteWriter scratch = new ByteWriter();

    /** Collects rows until {@link #sendGrant}, which ends each operation that can lend one. */
    private @Nullable Loan unsentLoan;

    private long earlyGrantCount;
    private long restoredLoanCount;

    /** Loads the loans of earlier terms. Their grants may be lost, so it recalls them. */
    Lender(
            ShardLinks links,
            Ownership ownership,
            EffectWriter effects,
            ShardMetadata metadata,
            LendingEpochs epochs,
            CallTimestamps timestamps,
            WriteLimits limits) {
        this.links = links;
        this.ownership = ownership;
        this.effects = effects;
        this.rows = effects.getRows();
        this.metadata = metadata;
        this.epochs = epochs;
        this.timestamps = timestamps;
        this.limits = limits;
        rows.scanPartition(SystemTables.PARTITION_HASH, SystemTables.LOANS, 0, 0, (_, _, loanId, _, value, length) -> {
            addLoan(Loan.decode(loanId, new ByteReader(value, 0, length)));
            return true;
        });
        loansById.values().forEach(this::recallLoan);
    }

    private void addLoan(Loan loan) {
        loansById.put(loan.loanId, loan);
        loanCountsByShardId.incrementAndGet(loan.borrowerShardId);
        for (long mask = loan.rowMask; mask != 0; mask &= mask - 1) {
            ownedRows.addLentRow(loan, Long.numberOfTrailingZeros(mask));
        }
    }

    /**
     * Logs and recalls a loan that an earlier leader granted early and did not commit. Only after a loss of committed entries can its
     * ID be in use, or one of its rows be lent or foreign.
     */
    void restoreLoan(Loan loan) {
        for (long mask = loan.rowMask; mask != 0; mask &= mask - 1) {
            RowKey key = loan.keys.getKey(Long.numberOfTrailingZeros(mask));
            if (!ownership.isOwned(key.partitionHash())
                    || ownedRows.findLoan(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey())
                            != null) {
                loan.rowMask &= ~Long.lowestOneBit(mask);
            }
        }
        if (!loansById.containsKey(loan.loanId)) {
            addLoan(loan);
            logLoan(loan);
            recallLoan(loan);
            restoredLoanCount++;
        }
    }

    boolean hasLoans() {
        return !loansById.isEmpty();
    }

    long getEarlyGrantCount() {
        return earlyGrantCount;
    }

    long getRestoredLoanCount() {
        return restoredLoanCount;
    }

    Stream<RowKey> streamLentKeys() {
        return loansById.values().stream().flatMap(Loan::streamLentKeys);
    }

    Stream<Integer> streamBorrowerShardIds() {
        return loansById.values().stream().map(loan -> loan.borrowerShardId);
    }

    long findOldestLoanId(ShardRange range) {
        return loansById.values().stream()
                .filter(loan -> loan.streamLentKeys().anyMatch(key -> range.containsHash(key.partitionHash())))
                .mapToLong(loan -> loan.loanId)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    OwnedRows getOwnedRows() {
        return ownedRows;
    }

    int countLentRows() {
        return loansById.values().stream()
                .mapToInt(loan -> Long.bitCount(loan.rowMask))
                .sum();
    }

    /** Returns the row with the key at index, for a local call with timestamp. The caller must claim it. */
    OwnedRow requestRow(RowKeys keys, int index, long timestamp) {
        OwnedRow row = ownedRows.getOrAddRow(keys, index);
        reportContention(row, timestamp);
        return row;
    }

    void handleAcquire(ShardLink link, Acquire acquire) {
        RowKeys keys = acquire.keys();
        boolean canWait = acquire.timestamp() != CallTimestamps.NONE;
        boolean isAnswered = false;
        prefetchRows(keys, acquire.rowMask());
        for (long mask = acquire.rowMask(); mask != 0; mask &= mask - 1) {
            int index = Long.numberOfTrailingZeros(mask);
            OwnedRow row = ownedRows.findBusyRow(keys, index);
            if (row == null
                    && !isHeldByScan(keys.getPartitionHash(index), keys.getTableId(index), acquire.timestamp())) {
                lendRow(link, acquire, index);
            } else if (row != null && isRepetition(row.loan, link, acquire)) {
                isAnswered = true;
            } else if (canWait) {
                addWaiter(ownedRows.getOrAddRow(keys, index), link, acquire, index);
            }
        }
        if (!canWait && !isAnswered && unsentLoan == null) {
            links.sendAfterCommit(link, new LoanMessage.Decline(acquire.acquireNumber(), link.getTerm()));
        }
        sendGrant();
    }

    private void addWaiter(OwnedRow row, ShardLink link, Acquire acquire, int rowIndex) {

        row.addWaiter(new Waiter(link, link.getTerm(), acquire, rowIndex));
        // The calls of one shard share a row, and so never contend for it.
        if (row.loan != null && row.loan.borrowerShardId != link.getShardId()) {
            reportContention(row, acquire.timestamp());
        }
        serveWaiters(row);
    }

    private void prefetchRows(RowKeys keys, long rowMask) {
        for (long mask = rowMask; mask != 0; mask &= mask - 1) {
            int index = Long.numberOfTrailingZeros(mask);
            rows.queuePrefetch(
                    keys.getPartitionHash(index),
                    keys.getTableId(index),
                    keys.getFirstKey(index),
                    keys.getSecondKey(index));
        }
        rows.runPrefetches();
    }

    private static boolean isRepetition(@Nullable Loan loan, ShardLink link, Acquire acquire) {
        return loan != null
                && loan.borrowerShardId == link.getShardId()
                && loan.borrowerTerm == link.getTerm()
                && loan.acquireNumber == acquire.acquireNumber();
    }

    /**
     * Returns false if it stopped because the open batch is oversized: a few bytes can delete a large row, whose value the
     * batch then holds. A repetition skips the rows that were applied.
     */
    boolean handleReturn(Return loanReturn) {
        ReturnedRows returned = new ReturnedRows(loanReturn.rows());
        boolean hasEntry = returned.readNextEntry();
        while (hasEntry && links.canDeliverMessages()) {
            long loanId = returned.getLoanId();
            Loan loan = loansById.get(loanId);
            long lentRowMask = loan == null ? 0 : loan.rowMask;
            for (; hasEntry && returned.getLoanId() == loanId; hasEntry = returned.readNextEntry()) {
                if (loan != null) {
                    applyEntry(loan, returned);
                }
            }
            if (loan != null && loan.rowMask != lentRowMask) {
                recordReturn(loan);
            }
        }
        returnedRows.forEach(this::serveWaiters);
        returnedRows.clear();
        sendGrant();
        return !hasEntry;
    }

    /** A loan's rows often come back in several returns of one frame, which then share one change of its record. */
    private void recordReturn(Loan loan) {
        if (loan.rowMask == 0) {
            unloggedLoans.remove(loan);
            logLoan(loan);
        } else if (!unloggedLoans.contains(loan)) {
            unloggedLoans.add(loan);
        }
        if (unloggedLoans.size() == MAX_UNLOGGED_LOAN_COUNT) {
            logReturnedLoans();
        }
    }

    /** Must precede the end of each batch. */
    void logReturnedLoans() {
        unloggedLoans.forEach(this::logLoan);
        unloggedLoans.clear();
    }

    /** Returns false if loanReturn must be ignored. */
    boolean prefetchReturnedLoans(ShardLink link, Return loanReturn) {
        long lastLoanId = 0;
        for (ReturnedRows returned = new ReturnedRows(loanReturn.rows()); returned.readNextEntry(); ) {
            Loan loan = returned.getLoanId() == lastLoanId ? null : loansById.get(returned.getLoanId());
            lastLoanId = returned.getLoanId();
            if (loan == null) {
                continue;
            }
            if (loan.borrowerShardId != link.getShardId()) {
                // A later leader gave this ID to another loan. This one is deposed, and can commit nothing.
                LOGGER.warn(
                        "ignoring a return from shardId={}: this leader lent loanId={} to shardId={}",
                        link.getShardId(),
                        loan.loanId,
                        loan.borrowerShardId);
                return false;
            }
            prefetchRows(loan.keys, loan.rowMask);
        }
        return true;
    }

    /** Ignores the rows that were returned before. */
    private void applyEntry(Loan loan, ReturnedRows returned) {
        for (long mask = returned.getRowMask() & loan.rowMask; mask != 0; mask &= mask - 1) {
            int index = Long.numberOfTrailingZeros(mask);
            RowKeys keys = loan.keys;
            returned.applyChange(keys, index, effects);
            if (returned.isChanged()) {
                links.getLink(loan.borrowerShardId)
                        .getHistory()
                        .recordReturnedRow(
                                keys.getPartitionHash(index),
                                keys.getTableId(index),
                                keys.getFirstKey(index),
                                keys.getSecondKey(index));
            }
            epochs.markUncommitted(keys.hashKey(index));
            OwnedRow row = ownedRows.findRow(
                    keys.getPartitionHash(index),
                    keys.getTableId(index),
                    keys.getFirstKey(index),
                    keys.getSecondKey(index));
            if (row != null) {
                row.loan = null;
                returnedRows.add(row);
            }
        }
        loan.rowMask &= ~returned.getRowMask();
    }

    void handleReleasedClaim(OwnedRow row) {
        if (row.firstKey == Long.MIN_VALUE && row.secondKey == Long.MIN_VALUE) {
            ownedRows.listRowsOfTable(row.partitionHash, row.tableId).forEach(this::serveWaiters);
        } else {
            serveWaiters(row);
        }
        sendGrant();
    }

    /** Gives a row that is not lent to its oldest waiter, or stops tracking it if no call needs it. */
    private void serveWaiters(OwnedRow row) {
        while (row.loan == null
                && row.hasWaiters()
                && !row.isRetained()
                && !isHeldByScan(row.partitionHash, row.tableId, row.getContenderTimestamp())) {
            Waiter waiter = row.takeOldestWaiter();
            if (waiter.borrowerTerm() == waiter.link().getTerm()) {
                links.closeBatchEarly();
                lendRow(waiter.link(), waiter.acquire(), waiter.rowIndex());
                reportContention(row, Math.min(row.getContenderTimestamp(), row.findOldestClaimTimestamp()));
            }
        }
        if (row.loan == null) {
            row.setPresent(true);
            if (!row.hasClaims() && !row.hasWaiters()) {
                ownedRows.removeRow(row);
            }
        }
    }

    /** Returns whether a parked scan of this table and partition is older than timestamp. */
    private boolean isHeldByScan(long partitionHash, int tableId, long timestamp) {
        OwnedRow startRow = ownedRows.findRow(partitionHash, tableId, Long.MIN_VALUE, Long.MIN_VALUE);
        return startRow != null && startRow.findOldestClaimTimestamp() < timestamp;
    }

    /** Tells the borrower, if the row is lent, that a call with timestamp waits for it. */
    private void reportContention(OwnedRow row, long timestamp) {
        Loan loan = row.loan;
        if (loan != null && timestamp < row.reportedTimestamp) {
            row.reportedTimestamp = timestamp;
            links.getLink(loan.borrowerShardId)
                    .sendMessage(new Contention(loan.acquireNumber, loan.borrowerTerm, 1L << row.rowIndex, timestamp));
        }
    }

    /** Recalls the loans to the link's shard, whose new leader knows only those in its outbox. */
    void recallLoans(ShardLink link) {
        for (Loan loan : loansById.values()) {
            if (loan.borrowerShardId == link.getShardId()) {
                recallLoan(loan);
            }
        }
    }

    LinkWait getWait(ShardLink link) {
        return loanCountsByShardId.containsKey(link.getShardId()) ? LinkWait.BACKGROUND : LinkWait.NONE;
    }

    private void recallLoan(Loan loan) {
        ShardLink link = links.getLink(loan.borrowerShardId);
        links.sendAfterCommit(link, new Recall(loan.loanId, loan.borrowerTerm, loan.acquireNumber, loan.rowMask));
    }

    /** Adds a free row to the unsent loan, or redirects the request if this shard does not serve the row. */
    private void lendRow(ShardLink link, Acquire acquire, int rowIndex) {
        long acquireNumber = acquire.acquireNumber();
        long partitionHash = acquire.keys().getPartitionHash(rowIndex);
        if (!ownership.isServed(partitionHash)) {
            ShardRange range = ownership.findRedirect(partitionHash);
            links.sendAfterCommit(link, new Redirect(acquireNumber, link.getTerm(), 1L << rowIndex, range));
            return;
        }
        Loan loan = unsentLoan;
        if (loan == null || loan.keys != acquire.keys()) {
            sendGrant();
            loan = new Loan(metadata.allocateId(), link.getShardId(), link.getTerm(), acquireNumber, acquire.keys());
            addLoan(loan);
            unsentLoan = loan;
        }
        loan.rowMask |= 1L << rowIndex;
        ownedRows.addLentRow(loan, rowIndex);
    }

    /** Logs the unsent loan, if there is one, and grants it early or once the open batch has committed. */
    private void sendGrant() {
        Loan loan = unsentLoan;
        if (loan == null) {
            return;
        }
        unsentLoan = null;
        logLoan(loan);
        boolean isEarly = epochs.canGrantEarly(loan);
        byte[] values =
                GrantedValues.encodeValues(rows, loan.keys, loan.rowMask, links.getMaxCopiedContentBytes(), scratch);
        long growthBytes =
                limits.isDiskFull() ? 0 : Math.ceilDiv(limits.getSpareRowBytes(), loanCountsByShardId.size());
        LinkMessage grant = values != null
                ? loan.createGrant(isEarly, growthBytes, timestamps.getLatestTimeMs(), values)
                : new LazyGrant(rows, loan, isEarly, growthBytes, timestamps.getLatestTimeMs());
        ShardLink link = links.getLink(loan.borrowerShardId);
        if (isEarly) {
            link.sendMessage(grant);
            links.flushPromptly();
            earlyGrantCount++;
        } else {
            links.sendAfterCommit(link, grant, Long.bitCount(loan.rowMask));
        }
    }

    /** Logs which of the loan's rows are lent, and ends the loan if none is. */
    private void logLoan(Loan loan) {
        if (loan.rowMask == 0) {
            loansById.remove(loan.loanId);
            loanCountsByShardId.decrementAndGet(loan.borrowerShardId);
            ownedRows.removeLoan(loan);
            effects.deleteSystemRow(SystemTables.LOANS, loan.loanId, 0);
        } else {
            scratch.clear();
            loan.encode(scratch);
            effects.putSystemRow(SystemTables.LOANS, loan.loanId, 0, scratch);
        }
    }
}
