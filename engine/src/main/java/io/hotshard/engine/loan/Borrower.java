package io.hotshard.engine.loan;

import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeyView;
import io.hotshard.engine.link.LinkWait;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.engine.loan.LoanMessage.Contention;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.engine.loan.LoanMessage.Recall;
import io.hotshard.engine.loan.LoanMessage.Redirect;
import io.hotshard.protocol.Frames;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The borrower's side of loans. A call first tries an {@link OptimisticGroup} if it can. Otherwise its rows are tracked,
 * and each has one request, however many calls need it. Calls share overlapping intervals too, so no two pending ones overlap.
 *
 * <p>Only the {@link Outbox} is replicated. Requests and present rows end with the leader's term, so to a later leader a
 * row is returned, with the value that the outbox holds, or unchanged if it has none.
 */
final class Borrower {
    private static final int MAX_UNLOGGED_BYTES = 64 * 1024;
    private static final int MAX_RELOGGED_BYTES = 2 * 1024 * 1024;

    final BorrowedMemory memory;
    final ContentionEstimate contentionEstimate = new ContentionEstimate();
    final PredictedAcquires predictedAcquires = new PredictedAcquires();

    /** The sum of {@link InsertedRows#getHeapBytes} over the present intervals. */
    long insertedBytes;

    private final ShardLinks links;
    private final CallTimestamps timestamps;
    private final Outbox outbox;
    private final RowWaiters waiters = new RowWaiters();
    private final ReturnWriter returnWriter;
    private final GrantedRows grantedRows;
    private final AcquireTable acquires;
    private final HeldGrants heldGrants = new HeldGrants();
    private final RowTable<BorrowedRow> rows = new RowTable<>(() -> new BorrowedRow(this));
    private final Int2ObjectHashMap<RemoteOwner> ownersByShardId = new Int2ObjectHashMap<>();
    private final KeyInterval groupKey = new KeyInterval();
    private final List<RemoteOwner> recallingOwners = new ArrayList<>();

    /** The rows changed since the last {@link #logPresentRows}. Most have been returned, and so logged, by then. */
    private final List<BorrowedRow> changedRows = new ArrayList<>();

    /** The changed rows that stay here until the open batch can take their returns. They can have left since. */
    private final ArrayDeque<BorrowedRow> postponedRows = new ArrayDeque<>(0);

    private int changedBytes;

    /** The earlier rows of the changed intervals, which are logged again with them. */
    private int reloggedBytes;

    private int presentRowCount;

    /** Returns what earlier leaders left in the outbox. */
    Borrower(
            ShardLinks links,
            EffectWriter effects,
            ShardMetadata metadata,
            CallTimestamps timestamps,
            BorrowedMemory memory,
            BooleanSupplier canGrow) {
        this.links = links;
        this.memory = memory;
        this.timestamps = timestamps;
        this.acquires = new AcquireTable(links);
        this.returnWriter = new ReturnWriter(links);
        this.grantedRows = new GrantedRows(returnWriter);
        this.outbox = new Outbox(effects, metadata, canGrow);
        loadOutbox();
    }

    /** Until this is true, no message may be passed to this object. */
    boolean isOutboxLoaded() {
        return outbox.isLoaded();
    }

    /** Loads the next part of the outbox. */
    void loadOutbox() {
        outbox.loadEntries(
                (row, entry) -> getOwner(entry.ownerShardId()).returns.inheritEntry(row, entry));
        if (outbox.isLoaded()) {
            ownersByShardId.values().stream()
                    .map(owner -> owner.returns)
                    .filter(ReturnQueue::awaitsAcknowledgement)
                    .forEach(ReturnQueue::requestAcknowledgement);
        }
    }

    RowWaiters getWaiters() {
        return waiters;
    }

    /** Returns the bytes of the calls in the optimistic groups of ownerShardId. */
    int getChargedBytes(int ownerShardId) {
        RemoteOwner owner = ownersByShardId.get(ownerShardId);
        return owner == null ? 0 : owner.chargedBytes;
    }

    boolean hasSeenFullOwner() {
        return outbox.hasSeenFullOwner;
    }

    int getPresentRowCount() {
        return presentRowCount;
    }

    void checkInvariants() {
        List<RowGroup> groups = new ArrayList<>();
        acquires.forEachGroup(groups::add);
        Int2IntCounterMap pendingRowCountsByShardId = new Int2IntCounterMap(0);
        int groupPresentRowCount = 0;
        for (RowGroup group : groups) {
            assert (group.pendingRowMask & group.presentRowMask) == 0
                    : "acquireNumber=" + group.acquireNumber + " has a pending row that is present";
            pendingRowCountsByShardId.addAndGet(group.owner.getShardId(), Long.bitCount(group.pendingRowMask));
            groupPresentRowCount += Long.bitCount(group.presentRowMask);
        }
        assert presentRowCount == groupPresentRowCount
                : "presentRowCount=" + presentRowCount + " differs from groupPresentRowCount=" + groupPresentRowCount;
        long unacknowledgedBytes = 0;
        for (RemoteOwner owner : ownersByShardId.values()) {
            owner.checkInvariants(pendingRowCountsByShardId.get(owner.getShardId()));
            unacknowledgedBytes += owner.returns.getUnacknowledgedBytes();
        }
        assert outbox.unacknowledgedBytes == unacknowledgedBytes
                : "the outbox counts " + outbox.unacknowledgedBytes + " instead of unacknowledgedBytes="
                        + unacknowledgedBytes;
        rows.forEachRow(BorrowedRow::checkInvariants);
        if (presentRowCount == 0) {
            memory.checkBalance(0);
            assert insertedBytes == 0 : "insertedBytes=" + insertedBytes + " without a present row";
        }
    }

    int countOutboxRows() {
        return outbox.countRows();
    }

    @Nullable
    BorrowedValue findPresentRow(KeyView key) {
        BorrowedValue grantedRow = grantedRows.findRow(key);
        return grantedRow != null ? grantedRow : findProvidingRow(key);
    }

    /** Returns the present tracked row or interval through which calls access key. */
    private @Nullable BorrowedRow findProvidingRow(KeyView key) {
        BorrowedRow row = rows.findRow(key);
        if (row != null && row.isPresent()) {
            return row;
        }
        row = rows.findFirstInterval(key);
        while (row != null && !row.providesKey(key)) {
            row = rows.findNextInterval(row);
        }
        return row;
    }

    /** Returns a present tracked row with which a call that has requested key can execute. */
    private @Nullable BorrowedRow findSharedRow(KeyInterval key) {
        return key.isSingleKey() ? findProvidingRow(key) : findOverlappingInterval(key, true);
    }

    private @Nullable BorrowedRow findPendingRow(KeyInterval key) {
        BorrowedRow row = key.isSingleKey() ? rows.findRow(key) : findOverlappingInterval(key, false);
        return row == null || row.isPresent() ? null : row;
    }

    private @Nullable BorrowedRow findOverlappingInterval(KeyInterval interval, boolean isPresent) {
        BorrowedRow row = rows.findFirstInterval(interval);
        while (row != null && (row == interval || row.isPresent() != isPresent || !row.overlapsInterval(interval))) {
            row = rows.findNextInterval(row);
        }
        return row;
    }

    /** Returns whether a call already waits for the row with the key at index. */
    boolean hasWaiters(RowKeys keys, int index) {
        BorrowedRow row = findPendingRow(keys.readKey(index, groupKey));
        return row != null && row.hasClaims();
    }

    /**
     * Requests the keys whose index has a bit in keyMask, unless one is tracked, or isPredicted and an owner is late. Returns
     * whether it did. ownerShardIds has the same indexes.
     */
    boolean tryRequestOptimistically(
            RowWaiter call, RowKeys keys, long keyMask, int[] ownerShardIds, boolean isPredicted) {
        if (isAnyRowTracked(keys, keyMask)) {
            contentionEstimate.recordContention();
            return false;
        }
        if (isPredicted && isAnyOwnerLate(keyMask, ownerShardIds)) {
            return false;
        }
        GroupShare share = call;
        for (long remainingMask = keyMask; ; share = share.nextShare) {
            int ownerShardId = ownerShardIds[Long.numberOfTrailingZeros(remainingMask)];
            long ownerMask = 0;
            for (long mask = remainingMask; mask != 0; mask &= mask - 1) {
                ownerMask |=
                        ownerShardIds[Long.numberOfTrailingZeros(mask)] == ownerShardId ? Long.lowestOneBit(mask) : 0;
            }
            getOwner(ownerShardId).requestOptimistically(call, share, keys, ownerMask);
            if (ownerMask != keyMask) {
                share.getGroup().sharesCalls = true;
                call.pendingGroupCount++;
            }
            remainingMask &= ~ownerMask;
            if (remainingMask == 0) {
                return true;
            }
            share.nextShare = new GroupShare();
        }
    }

    private boolean isAnyOwnerLate(long keyMask, int[] ownerShardIds) {
        for (long mask = predictedAcquires.hasLateOwner() ? keyMask : 0; mask != 0; mask &= mask - 1) {
            if (getOwner(ownerShardIds[Long.numberOfTrailingZeros(mask)]).isLate) {
                return true;
            }
        }
        return false;
    }

    /** Ends the waits of optimistic groups that have lasted too long. */
    void expireGroups(long nowNs) {
        predictedAcquires.expireGroups(nowNs, group -> wakeCalls(group, nowNs));
        // The grants for which the holders wait may need their memory.
        heldGrants.expireGroups(
                memory.canAcceptGrant() ? nowNs : Long.MAX_VALUE, this::isContended, this::returnHeldRows);
    }

    /** Returns whether another call, of any shard, is known to wait for a row that group holds. */
    private boolean isContended(OptimisticGroup group) {
        return group.contenderTimestamp != CallTimestamps.NONE
                || isAnyRowTracked(group.keys, group.presentRowMask & ~group.trackedRowMask);
    }

    /** The calls that still wait for another owner later treat these rows as declined. */
    private void returnHeldRows(OptimisticGroup group) {
        long rowMask = 0;
        for (int index = 0; index < group.callCount; index++) {
            RowWaiter call = group.calls[index];
            GroupShare share = call.pendingGroupCount > 0 ? call.findShare(group) : null;
            if (share != null) {
                rowMask |= share.groupRowMask & group.presentRowMask;
                group.detachShare(share);
            }
        }
        returnWriter.returnUnchangedRows(group.owner, group.loanId, rowMask);
        removeReturnedRows(group, rowMask);
    }

    private void removeReturnedRows(OptimisticGroup group, long rowMask) {
        group.owner.removeRows(group, rowMask);
        group.releaseUnusedGrant(memory);
        presentRowCount -= Long.bitCount(rowMask);
    }

    private boolean isAnyRowTracked(RowKeys keys, long rowMask) {
        for (long mask = rows.getRowCount() == 0 ? 0 : rowMask; mask != 0; mask &= mask - 1) {
            int index = Long.numberOfTrailingZeros(mask);
            if (rows.mayContainPartition(keys.getPartitionHash(index)) && isTracked(keys.readKey(index, groupKey))) {
                return true;
            }
        }
        return false;
    }

    private boolean isTracked(KeyInterval key) {
        return findSharedRow(key) != null || findPendingRow(key) != null;
    }

    /**
     * Lets a woken call execute from its groups' grants, if those have all its rows, no other call needs one, and the outbox
     * has capacity. If it returns true, {@link #releaseGroupRows} or {@link #claimGroupRows} must precede the next call or message.
     */
    boolean tryOpenGrantedRows(RowWaiter call) {
        for (GroupShare share = call; share != null; share = share.nextShare) {
            OptimisticGroup group = share.group;
            long rowMask = share.groupRowMask;
            if (group == null
                    || (rowMask & ~group.presentRowMask) != 0
                    || isAnyRowTracked(group.keys, rowMask)
                    || group.owner.returns.findClosedGate() != null) {
                grantedRows.closeRows();
                return false;
            }
            grantedRows.openRows(group, rowMask);
        }
        return true;
    }

    /** Returns the rows that a call which has ended still has in its groups, or passes them to its reservation. */
    void releaseGroupRows(RowWaiter call) {
        if (!grantedRows.isOpen()) {
            claimGroupRows(call);
            return;
        }
        grantedRows.returnRows();
        for (GroupShare share = call; share != null; share = share.nextShare) {
            removeReturnedRows(share.getGroup(), share.groupRowMask);
        }
        call.clearShares();
    }

    /** Makes a woken call of optimistic groups claim those of its rows that are here, and defer the others. */
    void claimGroupRows(RowWaiter call) {
        if (call.group == null) {
            return;
        }
        grantedRows.closeRows();
        Reservation reservation = new Reservation(call, waiters, true);
        call.reservation = reservation;
        reservation.setAwaitedShardId(call.getGroup().owner.getShardId());
        for (GroupShare share = call; share != null; share = share.nextShare) {
            claimRows(reservation, share.getGroup(), share.groupRowMask);
        }
        if (reservation.getDeferredKeys() != null) {
            contentionEstimate.recordContention();
        }
        call.clearShares();
    }

    private void claimRows(Reservation reservation, OptimisticGroup group, long rowMask) {
        for (long mask = rowMask; mask != 0; mask &= mask - 1) {
            int index = Long.numberOfTrailingZeros(mask);
            KeyInterval key = group.keys.readKey(index, groupKey);
            BorrowedRow row = findSharedRow(key);
            if (row != null) {
                // Only an owner that has lost its history grants a present row again.
                returnUntrackedRow(group, 1L << index);
                reservation.claimRow(row);
            } else if ((group.presentRowMask & (1L << index)) != 0) {
                reservation.claimRow(trackGrantedRow(group, index, key));
            } else {
                reservation.deferKey(key);
            }
        }
        group.releaseUnusedGrant(memory);
    }

    private void returnUntrackedRow(RowGroup group, long rowBit) {
        if ((group.presentRowMask & rowBit) != 0) {
            presentRowCount--;
            recallRows(group.owner, group.getLoanId(rowBit), rowBit);
        }
        group.owner.removeRows(group, rowBit);
    }

    /** The calls that wait for the same key share the grant. */
    private BorrowedRow trackGrantedRow(OptimisticGroup group, int rowIndex, KeyInterval key) {
        BorrowedRow pendingRow = key.isSingleKey() ? rows.findRow(key) : null;
        if (pendingRow != null) {
            removeFromGroup(pendingRow);
        }
        BorrowedRow row = pendingRow != null ? pendingRow : addRow(key);
        group.trackRow(rowIndex, row);
        row.limitRetention(group.contenderTimestamp);
        acceptRow(row, group.getGrant());
        return row;
    }

    private BorrowedRow addRow(KeyInterval key) {
        BorrowedRow row = rows.addRow(key);
        row.latestInterval.setInterval(key, key.spans);
        return row;
    }

    /**
     * Returns the row for key, present or requested with at most timestamp. The caller must claim it. Returns null if it
     * is not present and ownerShardId is NO_SHARD.
     *
     * @param isDeferred false if the call has just executed, so that no present interval has what it needs of an interval
     */
    @Nullable
    BorrowedRow requestRow(KeyInterval key, boolean isDeferred, int ownerShardId, long timestamp) {
        BorrowedRow row = isDeferred || key.isSingleKey() ? findSharedRow(key) : null;
        if (row != null || ownerShardId == Frames.NO_SHARD) {
            return row;
        }
        row = findPendingRow(key);
        if (row == null) {
            row = addRow(key);
            getOwner(ownerShardId).requestRow(row, timestamp);
        } else if (timestamp < row.getGroup().timestamp || ownerShardId != row.getOwnerShardId()) {
            replaceRequest(row, getOwner(ownerShardId), Math.min(timestamp, row.getGroup().timestamp));
        }
        if (!isDeferred) {
            row.latestInterval.setInterval(key, key.spans);
        }
        return row;
    }

    /** Returns a present row that is not retained, and requests it again if calls still need it. */
    void releaseUnlessRetained(BorrowedRow row) {
        if (row.isPresent() ? row.isRetained() : row.hasClaims()) {
            return;
        }
        if (row.isChanged && !links.canDeliverMessages()) {
            // One timer, message or call can release any number of rows.
            if (!row.isReturnPostponed) {
                row.isReturnPostponed = true;
                postponedRows.add(row);
            }
            return;
        }
        RemoteOwner owner = row.getGroup().owner;
        if (row.isPresent()) {
            outbox.deletePresentRow(row);
            returnWriter.returnRow(row);
            row.isUnlogged = false;
            presentRowCount--;
        }
        if (!row.hasClaims()) {
            removeRow(row);
            return;
        }
        if (!row.isSingleKey()) {
            row.setPresent(false);
            row.setInterval(row.latestInterval, row.latestInterval.spans);
            mergePendingIntervals(row);
        }
        replaceRequest(row, owner, row.findOldestClaimTimestamp());
    }

    void resumeReturns() {
        while (!postponedRows.isEmpty() && links.canDeliverMessages()) {
            BorrowedRow row = postponedRows.removeFirst();
            row.isReturnPostponed = false;
            if (row.isPresent()) {
                releaseUnlessRetained(row);
            }
        }
    }

    /** Withdraws the other requests that overlap interval, and lets their calls wait for it instead. */
    private void mergePendingIntervals(BorrowedRow interval) {
        BorrowedRow other;
        while ((other = findOverlappingInterval(interval, false)) != null) {
            other.moveClaimsTo(interval);
            removeRow(other);
        }
    }

    private void removeRow(BorrowedRow row) {
        removeFromGroup(row);
        row.setGroup(null);
        rows.removeRow(row);
    }

    long prefetchGroup(ShardLink link, long acquireNumber) {
        RowGroup group = acquires.findGroup(link.getShardId(), acquireNumber);
        return group == null ? 0 : group.prefetchState() + group.owner.returns.getRemainingGrowthBytes();
    }

    long prefetchOwner(ShardLink link) {
        return getOwner(link.getShardId()).returns.prefetchEntries();
    }

    void handleGrant(ShardLink link, Grant grant, long nowNs) {
        getOwner(link.getShardId()).returns.setGrowthBytes(grant.growthBytes());
        RowGroup group = findGroup(link, grant.borrowerTerm(), grant.acquireNumber());
        long acceptedRowMask = group == null ? 0 : acceptGrant(group, grant, nowNs);
        if (acceptedRowMask != grant.rowMask()) {
            recallRows(getOwner(link.getShardId()), grant.loanId(), grant.rowMask() & ~acceptedRowMask);
        }
    }

    /** Returns the mask of the grant's rows that were pending. */
    private long acceptGrant(RowGroup group, Grant grant, long nowNs) {
        if (group.pendingRowMask == 0) {
            return 0;
        }
        long acceptedRowMask = group.owner.acceptRows(group, grant.rowMask());
        presentRowCount += Long.bitCount(acceptedRowMask);
        if (grant.isEarly()) {
            group.owner.returns.addCopy(grant, group.keys);
        }
        if (group instanceof OptimisticGroup optimisticGroup) {
            optimisticGroup.setGrant(grant, memory);
            wakeCalls(optimisticGroup, nowNs);
        } else {
            acceptTrackedRows(group, grant, acceptedRowMask);
        }
        return acceptedRowMask;
    }

    /** Ends the group's acquire, and wakes the calls that await no other. The rows that are still pending were declined. */
    private void wakeCalls(OptimisticGroup group, long nowNs) {
        long contendedRowMask = group.findContendedRows(group.pendingRowMask);
        group.owner.removeRows(group, group.pendingRowMask);
        group.owner.chargedBytes -= group.chargedBytes;
        if (group.sharesCalls) {
            heldGrants.addGroup(group, nowNs);
            waiters.recordAnswers(group.calls, group.callCount);
        } else {
            waiters.wakeCalls(group.calls, group.callCount);
        }
        for (int index = 0; contendedRowMask != 0 && index < group.callCount; index++) {
            RowWaiter call = group.calls[index];
            GroupShare share = call.pendingGroupCount == 0 ? call.findShare(group) : null;
            if (share != null && (share.groupRowMask & contendedRowMask) != 0) {
                // A row that several of the calls need must stay until the last has run.
                claimGroupRows(call);
            }
        }
    }

    private void acceptTrackedRows(RowGroup group, Grant grant, long acceptedRowMask) {
        for (long mask = acceptedRowMask; mask != 0; mask &= mask - 1) {
            acceptRow(group.getFirstRow(mask), grant);
        }
        for (long mask = acceptedRowMask; mask != 0; mask &= mask - 1) {
            releaseUnlessRetained(group.getFirstRow(mask));
        }
    }

    private void acceptRow(BorrowedRow row, Grant grant) {
        if (!row.isSingleKey()) {
            mergePendingIntervals(row);
        }
        // Later calls can use the row, but a stream of them must not keep it here.
        row.limitRetention(timestamps.getCurrentTimestamp() + 1);
        row.acceptGrant(grant);
    }

    void handleDecline(ShardLink link, LoanMessage.Decline decline, long nowNs) {
        if (findGroup(link, decline.borrowerTerm(), decline.acquireNumber()) instanceof OptimisticGroup group
                && group.pendingRowMask != 0) {
            wakeCalls(group, nowNs);
        }
    }

    void handleContention(ShardLink link, Contention contention) {
        RowGroup group = findGroup(link, contention.borrowerTerm(), contention.acquireNumber());
        if (group == null) {
            return;
        }
        if (group instanceof OptimisticGroup optimisticGroup) {
            optimisticGroup.contenderTimestamp = Math.min(optimisticGroup.contenderTimestamp, contention.timestamp());
        }
        // Pending rows are included, since the message can overtake the grant.

        for (long mask = contention.rowMask() & group.trackedRowMask;
                mask != 0;
                mask &= (mask - 1) & group.trackedRowMask) {
            BorrowedRow row = group.getFirstRow(mask);

            row.isContended = true;
            row.limitRetention(contention.timestamp());
            releaseUnlessRetained(row);
        }
    }

    void handleRecall(ShardLink link, Recall recall, long nowNs) {
        RemoteOwner owner = getOwner(link.getShardId());
        RowGroup group = findGroup(link, recall.borrowerTerm(), recall.acquireNumber());

        // The grant may still arrive, and must not match once the rows are returned.
        if (group instanceof OptimisticGroup optimisticGroup && group.pendingRowMask != 0) {
            wakeCalls(optimisticGroup, nowNs);
        } else if (group != null) {
            for (long mask = recall.rowMask() & group.pendingRowMask; mask != 0; mask &= mask - 1) {
                replaceRequest(group.getFirstRow(mask), owner, group.timestamp);
            }
        }
        recallRows(owner, recall.loanId(), recall.rowMask());
    }

    /** Returns a call that waits for a row which redirect refuses, or null. The request ends with its last claim. */
    @Nullable
    Reservation findRedirectedCall(ShardLink link, Redirect redirect) {
        RowGroup group = findGroup(link, redirect.borrowerTerm(), redirect.acquireNumber());
        return group == null || (redirect.rowMask() & group.pendingRowMask & group.trackedRowMask) == 0
                ? null
                : group.getFirstRow(redirect.rowMask() & group.pendingRowMask & group.trackedRowMask)
                        .getFirstClaimant();
    }

    void handleReturnAck(ShardLink link, long entryNumber) {
        getOwner(link.getShardId()).returns.acknowledgeEntries(entryNumber);
    }

    void handleRepeatRequest(ShardLink link) {
        getOwner(link.getShardId()).rebuildStream();
    }

    /** The link accepts no more frames of the owner's earlier terms, so the reply stays complete. */
    void handleFence(ShardLink link, LoanMessage.Fence fence) {
        List<Loan> loans = getOwner(link.getShardId()).returns.listCopiesAbove(fence.lastLoggedId());
        links.sendAfterCommit(link, new LoanMessage.FenceReply(fence.lastLoggedId(), loans));
    }

    /** earlierBytes is the size of the rows that an interval had before this change. */
    void addUnloggedRow(BorrowedRow row, int valueLength, int earlierBytes) {
        changedBytes += valueLength + Long.BYTES;
        if (!row.isUnlogged) {
            reloggedBytes += earlierBytes;
            row.isUnlogged = true;
            changedRows.add(row);
        }
    }

    void limitUnloggedBytes() {
        // A growing interval is logged whenever it has doubled.
        if (changedBytes > MAX_UNLOGGED_BYTES + reloggedBytes || reloggedBytes > MAX_RELOGGED_BYTES) {
            logPresentRows();
        }
    }

    /** Adds all changes of borrowed rows, and the returns of released and recalled rows, to the open batch. */
    void flushReturns() {
        logPresentRows();
        if (!recallingOwners.isEmpty()) {
            answerRecalls();
        }
        returnWriter.flushReturns();
        outbox.logOpenRow();
    }

    void rebuildStream(ShardLink link) {
        RemoteOwner owner = ownersByShardId.get(link.getShardId());
        if (owner != null) {
            owner.rebuildStream();
        }
    }

    LinkWait getWait(ShardLink link) {
        RemoteOwner owner = ownersByShardId.get(link.getShardId());
        return owner == null ? LinkWait.NONE : owner.getWait();
    }

    private void answerRecalls() {
        // A present row is left alone: the hold timeout bounds how long it stays.
        acquires.forEachGroup(group -> group.owner.exemptPresentRows(group));
        recallingOwners.forEach(owner -> owner.returnRecalledRows(returnWriter));
        recallingOwners.clear();
    }

    private void logPresentRows() {
        for (BorrowedRow row : changedRows) {
            if (row.isUnlogged) {
                row.isUnlogged = false;
                outbox.logPresentRow(row);
            }
        }
        changedRows.clear();
        changedBytes = 0;
        reloggedBytes = 0;
    }

    private void replaceRequest(BorrowedRow row, RemoteOwner owner, long timestamp) {
        removeFromGroup(row);
        owner.requestRow(row, timestamp);
    }

    private static void removeFromGroup(BorrowedRow row) {
        row.getGroup().owner.removeRows(row.getGroup(), 1L << row.rowIndex);
    }

    private @Nullable RowGroup findGroup(ShardLink link, long borrowerTerm, long acquireNumber) {
        return borrowerTerm == links.getLocalTerm() ? acquires.findGroup(link.getShardId(), acquireNumber) : null;
    }

    private void recallRows(RemoteOwner owner, long loanId, long rowMask) {
        if (!owner.hasRecalledRows()) {
            recallingOwners.add(owner);
        }
        owner.recallRows(loanId, rowMask);
    }

    private RemoteOwner getOwner(int shardId) {
        RemoteOwner owner = ownersByShardId.get(shardId);
        if (owner == null) {
            ShardLink link = links.getLink(shardId);
            owner = new RemoteOwner(link, acquires, new ReturnQueue(links, link, outbox));
            ownersByShardId.put(shardId, owner);
        }
        return owner;
    }
}
