package io.hotshard.engine.loan;

import io.hotshard.engine.batch.RowKey;
import io.hotshard.engine.link.ShardLink;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A row of this shard that is lent, pinned or waited for. Other rows have no such object. */
final class OwnedRow implements Pin {
    sealed interface Waiter {}

    record LocalWaiter(Reservation reservation) implements Waiter {}

    record RemoteWaiter(ShardLink link, long borrowerTerm, LoanMessage.Acquire acquire) implements Waiter {}

    final RowKey key;
    final ArrayDeque<Waiter> waiters = new ArrayDeque<>(0);
    private final Lender lender;

    @Nullable
    Loan loan;

    int pinCount;

    @Nullable
    OwnedRow nextInPartition;

    @Nullable
    OwnedRow previousInPartition;

    OwnedRow(Lender lender, RowKey key) {
        this.lender = lender;
        this.key = key;
    }

    /** Returns whether the row is lent for this acquire, or the acquire is waiting already. */
    boolean hasAcquire(int borrowerShardId, long borrowerTerm, long acquireNumber) {
        if (loan != null
                && loan.borrowerShardId == borrowerShardId
                && loan.borrowerTerm == borrowerTerm
                && loan.acquireNumber == acquireNumber) {
            return true;
        }
        for (Waiter waiter : waiters) {
            if (waiter instanceof RemoteWaiter remote
                    && remote.link().getShardId() == borrowerShardId
                    && remote.borrowerTerm() == borrowerTerm
                    && remote.acquire().acquireNumber() == acquireNumber) {
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean coversKey(RowKey otherKey) {
        return key.equals(otherKey);
    }

    @Override
    public RowKey getHighestKey() {
        return key;
    }

    @Override
    public void release() {
        pinCount--;
        lender.serveWaiters(this);
    }
}
