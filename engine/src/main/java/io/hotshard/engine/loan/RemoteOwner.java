package io.hotshard.engine.loan;

import io.hotshard.engine.link.LinkWait;
import io.hotshard.engine.link.ShardLink;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What this shard has requested from one other shard, holds of it, and has yet to return to it. */
final class RemoteOwner {
    final ReturnQueue returns;

    /** The sum of {@link RowWaiter#getChargedBytes} over the calls in this owner's unanswered optimistic groups. */
    int chargedBytes;

    /** See {@link PredictedAcquires}. */
    boolean isLate;

    private final ShardLink link;
    private final int shardId;
    private final AcquireTable acquires;

    /** Recalls are answered together, since that takes a pass over all groups. */
    private final Map<Long, Long> recalledRowMasksByLoanId = new TreeMap<>();

    // These collect rows until the link sends its next frame.
    private @Nullable RowGroup unsentGroup;
    private @Nullable OptimisticGroup unsentOptimisticGroup;

    /** A decaying maximum of the rows in an optimistic group. */
    private int expectedRowCount;

    private int pendingRowCount;

    RemoteOwner(ShardLink link, AcquireTable acquires, ReturnQueue returns) {
        this.link = link;
        this.shardId = link.getShardId();
        this.acquires = acquires;
        this.returns = returns;
    }

    int getShardId() {
        return shardId;
    }

    void requestRow(BorrowedRow row, long timestamp) {
        RowGroup group = unsentGroup;
        if (group == null || !group.hasCapacity(1) || group.timestamp != timestamp) {
            sendIfUnsent(group);
            group = new RowGroup(this, acquires.allocateAcquireNumber(), timestamp, 1);
            unsentGroup = group;
            acquires.addGroup(group);
        }
        group.addPendingRow(row);
        pendingRowCount++;
    }

    /** See {@link OptimisticGroup#addCall}. */
    void requestOptimistically(RowWaiter call, GroupShare share, RowKeys keys, long keyMask) {
        int keyCount = Long.bitCount(keyMask);
        OptimisticGroup group = unsentOptimisticGroup;
        if (group == null || !group.hasCapacity(keyCount)) {
            sendIfUnsent(group);
            group = new OptimisticGroup(this, acquires.allocateAcquireNumber(), Math.max(keyCount, expectedRowCount));
            expectedRowCount = expectedRowCount * 3 / 4;
            unsentOptimisticGroup = group;
            acquires.addGroup(group);
        }
        group.addCall(call, share, keys, keyMask);
        expectedRowCount = Math.max(expectedRowCount, group.keys.getKeyCount());
        pendingRowCount += keyCount;
    }

    long prefetchReturnPath() {
        return link.getTerm() + returns.getRemainingGrowthBytes();
    }

    long prefetchLink() {
        return link.prefetchState();
    }

    void sendIfUnsent(@Nullable RowGroup group) {
        if (group != null && closeGroup(group)) {
            sendAcquire(group);
        }
    }

    /** Returns whether the link still keeps the acquire of group, which nothing can withdraw from it. */
    boolean isUnacknowledged(RowGroup group) {
        return !link.isReleased(group.linkSequence);
    }

    /** groupRowCount is the number of pending rows in this owner's groups. */
    void checkInvariants(int groupRowCount) {
        returns.checkInvariants();
        assert pendingRowCount == groupRowCount && (groupRowCount > 0 || chargedBytes == 0)
                : "shardId=" + shardId + " has pendingRowCount=" + pendingRowCount + " and chargedBytes=" + chargedBytes
                        + " for groupRowCount=" + groupRowCount;
    }

    private void sendAcquire(RowGroup group) {
        group.linkSequence = link.getOpenSequence();
        link.sendMessage(group.createAcquire());
    }

    /** Marks the pending rows of rowMask as present, and returns their mask. */
    long acceptRows(RowGroup group, long rowMask) {
        long acceptedRowMask = rowMask & group.pendingRowMask;
        group.pendingRowMask &= ~acceptedRowMask;
        group.presentRowMask |= acceptedRowMask;
        pendingRowCount -= Long.bitCount(acceptedRowMask);
        return acceptedRowMask;
    }

    /** Takes rows out of their group, so that no grant matches their request any more. */
    void removeRows(RowGroup group, long rowMask) {
        pendingRowCount -= Long.bitCount(group.pendingRowMask & rowMask);
        group.pendingRowMask &= ~rowMask;
        group.presentRowMask &= ~rowMask;
        group.trackedRowMask &= ~rowMask;
        if ((group.pendingRowMask | group.presentRowMask) == 0) {
            acquires.removeGroup(group);
            closeGroup(group);
        }
    }

    boolean hasRecalledRows() {
        return !recalledRowMasksByLoanId.isEmpty();
    }

    /** {@link #returnRecalledRows} must follow. */
    void recallRows(long loanId, long rowMask) {
        recalledRowMasksByLoanId.merge(loanId, rowMask, (first, second) -> first | second);
    }

    /** Returns absent rows as unchanged. The return of any change precedes that in the stream, and takes effect instead. */
    void returnRecalledRows(ReturnWriter writer) {
        recalledRowMasksByLoanId.forEach((loanId, rowMask) -> writer.returnUnchangedRows(this, loanId, rowMask));
        recalledRowMasksByLoanId.clear();
    }

    LinkWait getWait() {
        if (pendingRowCount > 0) {
            return LinkWait.URGENT;
        }
        return returns.awaitsAcknowledgement() ? LinkWait.DEFERRED : LinkWait.NONE;
    }

    /** Repeats the returns and acquires that the owner has not answered. It has a new leader, or has dropped some. */
    void rebuildStream() {
        returns.sendUnacknowledgedRows();
        acquires.forEachGroup(group -> {
            if (group.owner == this
                    && group.pendingRowMask != 0
                    && group != unsentGroup
                    && group != unsentOptimisticGroup) {
                sendAcquire(group);
            }
        });
    }

    /** Keeps further rows out of group. Returns whether it was still collecting them. */
    private boolean closeGroup(RowGroup group) {
        if (group == unsentGroup) {
            unsentGroup = null;
        } else if (group == unsentOptimisticGroup) {
            unsentOptimisticGroup = null;
        } else {
            return false;
        }
        return true;
    }

    void exemptPresentRows(RowGroup group) {
        for (long mask = group.presentRowMask; mask != 0 && hasRecalledRows(); mask &= mask - 1) {
            long rowBit = Long.lowestOneBit(mask);
            recalledRowMasksByLoanId.computeIfPresent(group.getLoanId(rowBit), (_, rowMask) -> rowMask & ~rowBit);
        }
    }
}
