package io.hotshard.engine.loan;

import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.RowKey;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.engine.move.Ownership;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings the lendable rows that a call needs to its home shard, for one term of one leader.
 *
 * <p>A call takes its rows in key order and never waits for a key while it pins a higher one, so no cycle of waits
 * can form. Local rows take part in that order: a pin keeps one from being lent.
 */
public final class Loans implements ShardLinks.LeaderListener {
    private final Ownership ownership;
    private final Lender lender;
    private final Borrower borrower;
    /** The reservations that pin some rows while they wait for another. */
    private final Map<Reservation, Long> pinDeadlinesNs = new LinkedHashMap<>();
    /** The reservations whose next row is between two owners. */
    private final List<Reservation> unroutedReservations = new ArrayList<>();

    private long nowNs;

    /** canGrow returns whether this shard has memory for larger rows. */
    public Loans(
            Ownership ownership,
            ShardLinks links,
            EffectWriter effects,
            ShardMetadata metadata,
            BooleanSupplier canGrow) {
        this.ownership = ownership;
        this.lender = new Lender(links, ownership, effects, metadata, canGrow);
        this.borrower = new Borrower(links, effects);
    }

    public void setTime(long newNowNs) {
        nowNs = newNowNs;
        lender.setTime(newNowNs);
        borrower.setTime(newNowNs);
    }

    public boolean isOwned(long partitionHash) {
        return ownership.isServed(partitionHash);
    }

    public boolean isLent(long partitionHash, int tableId, long firstKey, long secondKey) {
        return lender.findLoan(new RowKey(partitionHash, tableId, firstKey, secondKey)) != null;
    }

    public boolean hasLentRows(ShardRange range) {
        return lender.getOwnedRows()
                .streamRows()
                .anyMatch(row -> row.loan != null && range.containsHash(row.key.partitionHash()));
    }

    /** Returns the other shard that has a row which is missing here. */
    public int getHoldingShardId(RowKey missingKey) {
        Loan loan = lender.findLoan(missingKey);
        return loan != null ? loan.borrowerShardId : ownership.findRemoteShardId(missingKey.partitionHash());
    }

    /** Returns whether a row of key's table and partition, absent ones included, is lent, pinned or waited for. */
    public boolean isTableContended(RowKey key) {
        return !lender.getOwnedRows()
                .getRange(key.getTableStart(), key.getTableEnd())
                .isEmpty();
    }

    /** Returns the highest lent key from firstKey through lastKey, which are in one partition. */
    public @Nullable RowKey findLastLentKey(RowKey firstKey, RowKey lastKey) {
        for (OwnedRow row :
                lender.getOwnedRows().getRange(firstKey, lastKey).reversed().values()) {
            if (row.loan != null) {
                return row.key;
            }
        }
        return null;
    }

    /** Returns the lowest lent key of startKey's table, in any partition, from startKey on. */
    public @Nullable RowKey findFirstLentKey(RowKey startKey) {
        return lender.getOwnedRows()
                .streamRows()
                .filter(row -> row.loan != null && row.key.tableId() == startKey.tableId())
                .map(row -> row.key)
                .filter(key -> key.compareTo(startKey) >= 0)
                .min(RowKey::compareTo)
                .orElse(null);
    }

    /** Logs the loans that have closed. It must precede the end of each batch, since their changes commit with it. */
    public void flushReturns() {
        borrower.flushReturns();
    }

    /** Sets the rows that reservation needs. Returns true if it holds them all, and otherwise starts a wait. */
    public boolean reserveRows(Reservation reservation, RowKey[] sortedKeys) {
        reservation.setKeys(sortedKeys);
        return continueReservation(reservation);
    }

    /** Takes reservation's next rows after a wait. Returns true if it holds them all, and otherwise starts a wait. */
    public boolean continueReservation(Reservation reservation) {
        cancelPinTimeout(reservation);
        RowKey[] keys = reservation.getKeys();
        for (int index = 0; index < keys.length; index++) {
            RowKey key = keys[index];
            if (reservation.holdsKey(key) || (isOwned(key.partitionHash()) && lender.tryPin(key, reservation))) {
                continue;
            }
            if (reservation.releasePinsAbove(key)) {
                // A released loan may have covered lower keys too.
                return continueReservation(reservation);
            }
            waitForKey(reservation, index);
            return false;
        }
        return true;
    }

    /** Returns whether reservation has yet to borrow one of its rows. */
    public boolean needsLoan(Reservation reservation) {
        return Arrays.stream(reservation.getKeys())
                .anyMatch(key -> !reservation.holdsKey(key) && !isOwned(key.partitionHash()));
    }

    public void releaseReservation(Reservation reservation) {
        cancelPinTimeout(reservation);
        reservation.releaseAllPins();
    }

    private void cancelPinTimeout(Reservation reservation) {
        if (!pinDeadlinesNs.isEmpty()) {
            pinDeadlinesNs.remove(reservation);
        }
    }

    private void waitForKey(Reservation reservation, int index) {
        reservation.setAwaitedIndex(index);
        RowKey[] keys = reservation.getKeys();
        int ownerShardId = ownership.findRemoteShardId(keys[index].partitionHash());
        if (isOwned(keys[index].partitionHash())) {
            lender.waitForRow(keys[index], reservation);
        } else if (ownerShardId == Frames.NO_SHARD) {
            waitForRoute(reservation);
        } else {
            int endIndex = index + 1;
            while (endIndex < keys.length
                    && ownership.findRemoteShardId(keys[endIndex].partitionHash()) == ownerShardId) {
                endIndex++;
            }
            borrower.waitForRows(ownerShardId, reservation, index, endIndex);
        }
        if (reservation.hasPins()) {
            pinDeadlinesNs.put(reservation, nowNs + reservation.getPinTimeoutNs());
        }
    }

    /** A frozen range waits for its lent rows, so a call that waits for that range must hold none. */
    private void waitForRoute(Reservation reservation) {
        releaseReservation(reservation);
        unroutedReservations.add(reservation);
    }

    @Override
    public void handleNewTerm(ShardLink link) {
        lender.recallLoansOfEarlierTerms(link);
    }

    @Override
    public void resendToNewLeader(ShardLink link) {
        borrower.resendToNewLeader(link);
    }

    public void handleMessage(ShardLink link, LoanMessage message) {
        switch (message) {
            case LoanMessage.Acquire acquire -> lender.handleAcquire(link, acquire);
            case LoanMessage.Grant grant -> borrower.handleGrant(link, grant);
            case LoanMessage.Return loanReturn -> lender.handleReturn(link, loanReturn);
            case LoanMessage.ReturnAck ack -> borrower.handleReturnAck(link, ack.outboxKey());
            case LoanMessage.Recall recall -> borrower.handleRecall(link, recall);
            case LoanMessage.Redirect redirect -> {
                ownership.followRedirect(redirect.range());
                borrower.handleRedirect(link, redirect).forEach(this::waitForRoute);
            }
        }
    }

    /** Repeats late messages, and frees the rows of calls that wait for an unavailable shard. */
    public void runTimers() {
        unroutedReservations.forEach(Reservation::retry);
        unroutedReservations.clear();
        lender.recallLateLoans();
        borrower.resendLateMessages();
        List<Reservation> expired = new ArrayList<>();
        pinDeadlinesNs.entrySet().removeIf(entry -> entry.getValue() <= nowNs && expired.add(entry.getKey()));
        expired.forEach(Reservation::expirePins);
    }

    public int countLentRows() {
        return (int) lender.getOwnedRows()
                .streamRows()
                .filter(row -> row.loan != null)
                .count();
    }

    public int countBorrowedRows() {
        return borrower.getBorrowedRowCount();
    }

    public int countUnacknowledgedReturns() {
        return borrower.countOutboxRows();
    }
}
