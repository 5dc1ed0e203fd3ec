package io.hotshard.engine.loan;

import io.hotshard.engine.link.ShardLink;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A row of this shard that {@link OwnedRows} tracks, or one request or loan of an interval. */
final class OwnedRow extends TrackedRow {
    /** A row leaves FREE for one of the other states, and returns to it from there. */
    enum State {
        /** No loan includes the row. */
        FREE,
        LENT,
        /** The row waits for the return of a lent interval. */
        COVERED
    }

    /** Another shard's request for the row, which is at rowIndex of its acquire. */
    record Waiter(ShardLink link, long borrowerTerm, LoanMessage.Acquire acquire, int rowIndex) {
        /** Returns whether other, a request of the same shard, is this one again or an earlier one. */
        boolean supersedes(Waiter other) {
            return borrowerTerm == other.borrowerTerm && acquire.acquireNumber() >= other.acquire.acquireNumber();
        }
    }

    @Nullable
    Loan loan;

    /** The lent interval for which this row waits. loan is then that interval's. */
    @Nullable
    OwnedRow coveringInterval;

    /** The borrower need not hear of a waiter with this timestamp or a later one. */
    long reportedTimestamp;

    /** The neighbors in {@link OwnedRows}' index by partition and table. */
    @Nullable
    OwnedRow previousOfTable;

    @Nullable
    OwnedRow nextOfTable;

    private final Lender lender;

    /** Oldest first, and at most one for each shard. */
    private final List<Waiter> waiters = new ArrayList<>();

    OwnedRow(Lender lender) {
        this.lender = lender;
    }

    @Override
    int getAwaitedShardId() {
        return Objects.requireNonNull(loan).borrowerShardId;
    }

    @Override
    void releaseUnlessRetained() {
        lender.handleReleasedClaim(this);
    }

    void markLent(Loan newLoan, int newRowIndex) {
        if (loan != null) {
            throw new IllegalStateException(
                    "loanId=" + newLoan.loanId + " has key=" + getKey() + " of loanId=" + loan.loanId);
        }
        loan = newLoan;
        newLoan.trackedRowMask |= 1L << newRowIndex;
        rowIndex = newRowIndex;
        reportedTimestamp = CallTimestamps.NONE;
        setPresent(false);
    }

    void markCovered(OwnedRow interval) {
        assert getState() == State.FREE && interval.getState() == State.LENT
                : "key=" + getKey() + " in state=" + getState() + " cannot wait for an interval in state="
                        + interval.getState();
        loan = interval.loan;
        coveringInterval = interval;
        setPresent(false);
    }

    /** {@link Lender} then lends the row again, or makes it present. */
    void markReturned() {
        loan = null;
        coveringInterval = null;
    }

    /** Returns whether this is itself a row of its loan. */
    boolean isLent() {
        return loan != null && coveringInterval == null;
    }

    /** Returns the row whose return ends the wait for this one. */
    OwnedRow getAwaitedRow() {
        return coveringInterval != null ? coveringInterval : this;
    }

    @Nullable
    Waiter findWaiter(ShardLink link) {
        for (Waiter waiter : waiters) {
            if (waiter.link == link) {
                return waiter;
            }
        }
        return null;
    }

    boolean hasWaiters() {
        return getContenderTimestamp() != CallTimestamps.NONE;
    }

    /** Replaces an earlier request of the same shard, which has withdrawn it, and ignores a repeated or late one. */
    void addWaiter(Waiter waiter) {
        Waiter other = findWaiter(waiter.link);
        if (other != null && other.supersedes(waiter)) {
            return;
        }
        waiters.removeIf(earlier -> earlier.link == waiter.link);
        int index = waiters.size();
        while (index > 0 && waiters.get(index - 1).acquire.timestamp() > waiter.acquire.timestamp()) {
            index--;
        }
        waiters.add(index, waiter);
        setContenderTimestamp(waiters.getFirst().acquire.timestamp());
    }

    Waiter takeOldestWaiter() {
        Waiter waiter = waiters.removeFirst();
        setContenderTimestamp(
                waiters.isEmpty()
                        ? CallTimestamps.NONE
                        : waiters.getFirst().acquire.timestamp());
        return waiter;
    }

    State getState() {
        return loan == null ? State.FREE : isLent() ? State.LENT : State.COVERED;
    }

    void checkInvariants() {
        checkClaimCounts();
        assert isPresent() == (getState() == State.FREE)
                : "key=" + getKey() + " has state=" + getState() + " and isPresent=" + isPresent();
        OwnedRow lentRow = getAwaitedRow();
        assert loan == null
                        || (lentRow.loan == loan
                                && (loan.rowMask & loan.trackedRowMask & (1L << lentRow.rowIndex)) != 0)
                : "key=" + getKey() + " in state=" + getState() + " waits for a row that loanId=" + loan.loanId
                        + " lacks";
    }
}
