package io.hotshard.engine.loan;

import io.hotshard.engine.link.ShardLink;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A row of this shard that {@link OwnedRows} tracks. */
final class OwnedRow extends TrackedRow {
    /** Another shard's request for the row, which is at rowIndex of its acquire. */
    record Waiter(ShardLink link, long borrowerTerm, LoanMessage.Acquire acquire, int rowIndex) {}

    @Nullable
    Loan loan;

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
        loan = newLoan;
        rowIndex = newRowIndex;
        reportedTimestamp = CallTimestamps.NONE;
        setPresent(false);
    }

    boolean hasWaiters() {
        return getContenderTimestamp() != CallTimestamps.NONE;
    }

    /** Replaces an earlier request of the same shard, which has withdrawn it, and ignores a repeated or late one. */
    void addWaiter(Waiter waiter) {
        for (Waiter other : waiters) {
            if (other.link == waiter.link
                    && other.borrowerTerm == waiter.borrowerTerm
                    && other.acquire.acquireNumber() >= waiter.acquire.acquireNumber()) {
                return;
            }
        }
        waiters.removeIf(other -> other.link == waiter.link);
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
}
