package io.hotshard.engine.loan;

import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.context.EngineContext;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeySpans;
import io.hotshard.engine.key.KeyView;
import io.hotshard.engine.key.RowKey;
import io.hotshard.engine.link.LinkUser;
import io.hotshard.engine.link.LinkWait;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.engine.move.Ownership;
import io.hotshard.engine.move.ServingState;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the lendable rows that a call needs to its home shard, for one term of one leader.
 *
 * <p>A call whose rows seem to be free first asks each owner for them without waiting, in an {@link OptimisticGroup}.
 * Any other call, or one that was declined, requests all its rows at once and claims them, local ones included. While
 * it waits for one, it yields the others to any older call of another shard (wound-wait), so no cycle of waits can
 * form. It keeps its timestamp, and so eventually is the oldest.
 *
 * <p>While one of the {@link Fences} is pending, every row of this shard counts as lent.
 */
public final class LoanManager {
    private final Ownership ownership;
    private final CallTimestamps timestamps;
    private final Fences fences;
    private final LendingEpochs epochs;
    private final Lender lender;
    private final IncomingReturns incomingReturns;
    private final EpochRequester epochRequester;
    private final Borrower borrower;
    private final IntervalPlanner intervalPlanner;
    private final KeyInterval claimedKey = new KeyInterval();

    /** By the index of each key that a call requests. */
    private final int[] ownerShardIds = new int[LoanMessage.MAX_ROW_COUNT];
    /** The reservations that have waited for rows since the last timer tick. */
    private final List<Reservation> timedReservations = new ArrayList<>();
    /** The reservations that need a row which is between two owners. */
    private final List<Reservation> unroutedReservations = new ArrayList<>();

    private long nowNs;

    /** Must precede the term's first change to the ID counter of metadata. */
    public LoanManager(
            EngineContext context,
            Ownership ownership,
            ShardLinks links,
            CommitPipeline pipeline,
            ShardMetadata metadata,
            BooleanSupplier hasArbiter) {
        EffectWriter effects = pipeline.getEffects();
        BooleanSupplier canGrow = () -> context.writeLimits().getGrowthRefusal() == null;
        this.ownership = ownership;
        this.timestamps = new CallTimestamps(links.getLocalShardId(), context.clock());
        this.fences = new Fences(links, pipeline, metadata, context.writeLimits());
        this.epochs = new LendingEpochs(pipeline, metadata, ownership);
        this.lender = new Lender(links, ownership, pipeline, metadata, epochs, timestamps, context.writeLimits());
        this.epochRequester = new EpochRequester(links, context.hotBorrowerRowsPerSecond(), hasArbiter);
        this.incomingReturns =
                new IncomingReturns(links, lender, fences, context.heap().openAccount(HeapPool.LINK_RECEIVES));
        BorrowedMemory memory = new BorrowedMemory(context.heap().openAccount(HeapPool.BORROWED_ROWS));
        this.borrower = new Borrower(links, effects, metadata, timestamps, memory, canGrow);
        this.intervalPlanner = new IntervalPlanner(borrower, this::isOwned);
    }

    public void setTime(long newNowNs) {
        nowNs = newNowNs;
    }

    public boolean isOwned(long partitionHash) {
        return ownership.isServed(partitionHash);
    }

    /** Returns false if the row may be on loan. Otherwise the running function can read and write it. */
    public boolean tryAccessOwnedRow(KeyView key) {
        boolean isLending = lender.hasLoans() || epochs.getEpochCount() > 0 || fences.isPending();
        return !isLending || tryAccessLendableRow(key);
    }

    private boolean tryAccessLendableRow(KeyView key) {
        if (fences.isPending() || lender.getOwnedRows().findLoan(key) != null) {
            return false;
        }
        epochs.markRowUncommitted(key);
        return true;
    }

    /** Returns the row of another shard if it is here. Any call can use it, until the next release or message. */
    public @Nullable BorrowedValue findBorrowedRow(KeyView key) {
        return borrower.findPresentRow(key);
    }

    /** Returns whether a call already waits for another shard's row among keys. */
    public boolean hasWaiters(RowKeys keys) {
        for (int index = 0; index < keys.getKeyCount(); index++) {
            if (borrower.hasWaiters(keys, index)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether any row has been borrowed that cannot grow. */
    public boolean hasSeenFullOwner() {
        return borrower.hasSeenFullOwner();
    }

    /** Returns the other shard that has the missing row with the key at index. */
    public int getHoldingShardId(RowKeys keys, int index) {
        KeyInterval key = keys.readKey(index, new KeyInterval());
        OwnedRow interval = key.isSingleKey() ? null : lender.getOwnedRows().findBlockingInterval(key, Long.MIN_VALUE);
        Loan loan = interval != null ? interval.loan : lender.getOwnedRows().findLoan(key);
        return loan != null ? loan.borrowerShardId : ownership.findRemoteShardId(key.partitionHash);
    }

    public boolean hasLentRows(ShardRange range) {
        return fences.isPending() || lender.streamLentKeys().anyMatch(key -> range.containsHash(key.partitionHash));
    }

    /** Returns the least ID of a loan of range's rows, Long.MAX_VALUE if there is none, or 0 while they are unknown. */
    public long findOldestLoanId(ShardRange range) {
        return fences.isPending() ? 0 : lender.findOldestLoanId(range);
    }

    /**
     * Returns whether each partition in range that has a lent row of tableIds now has since ended a batch without any. Returns
     * null while the loans are unknown. It must run between batches.
     */
    public @Nullable BooleanSupplier watchLentPartitions(ShardRange range, BitSet tableIds) {
        return fences.isPending() ? null : lender.getLentPartitions().watchPartitions(range, tableIds);
    }

    /** Must follow the end of each batch. */
    public void handleClosedBatch() {
        lender.getLentPartitions().handleClosedBatch();
    }

    /** Returns whether a row of key's table and partition, absent ones included, is lent, claimed or waited for. */
    public boolean isTableContended(RowKey key) {
        return fences.isPending()
                || !lender.getOwnedRows().listRowsOfTable(KeyView.copyKey(key)).isEmpty();
    }

    /**
     * Returns the highest lent key or interval that can have a row from firstKey through lastKey, which are in one table and
     * partition. It is valid until the next release or message.
     */
    public @Nullable KeyInterval findLastLentKey(RowKey firstKey, RowKey lastKey) {
        return lender.getOwnedRows().listRowsOfTable(KeyView.copyKey(firstKey)).stream()
                .filter(row -> row.isLent()
                        && row.getMaxKey().compareTo(firstKey) >= 0
                        && row.getMinKey().compareTo(lastKey) <= 0)
                .max(Comparator.comparing(KeyInterval::getMinKey))
                .orElse(null);
    }

    /** Returns the lowest lent key or interval of startKey's table, in any partition, that can have a row from startKey on. */
    public @Nullable KeyInterval findFirstLentKey(RowKey startKey) {
        if (fences.isPending()) {
            return new KeyInterval().setInterval(KeyView.copyKey(startKey), KeySpans.NONE);
        }
        return lender.streamLentKeys()
                .filter(key ->
                        key.tableId == startKey.tableId() && key.getMaxKey().compareTo(startKey) >= 0)
                .min(Comparator.comparing(KeyInterval::getMinKey))
                .orElse(null);
    }

    /** Logs the changes of borrowed rows and of loans. It must precede the end of each batch, since they commit with it. */
    public void flushReturns() {
        borrower.flushReturns();
        lender.logReturnedLoans();
    }

    /** Logs large changes of borrowed rows early, so that they count toward the size of the open batch. It follows each call. */
    public void limitUnloggedBytes() {
        borrower.limitUnloggedBytes();
    }

    /** Returns the borrowed rows for which an earlier batch had no capacity. */
    public void resumeReturns() {
        borrower.resumeReturns();
    }

    public RowWaiters getWaiters() {
        return borrower.getWaiters();
    }

    /** Returns the shard against whose limit a parked call counts. */
    public int getAwaitedShardId(RowWaiter call) {
        return call.group != null
                ? call.group.owner.getShardId()
                : Objects.requireNonNull(call.reservation).getAwaitedShardId();
    }

    /** Returns the sum of {@link RowWaiter#getChargedBytes} over the calls that await shardId. */
    public int countChargedBytes(int shardId) {
        return borrower.getChargedBytes(shardId)
                + getWaiters().reservedBytesByShardId.get(shardId);
    }

    /** Parks a call that has not executed yet, if other shards own some of keys and are responsive. Returns whether it did. */
    public boolean tryRequestPredictedRows(RowWaiter call, RowKeys keys) {
        if (!tryRequestOptimistically(call, keys, true)) {
            return false;
        }
        call.timestamp = timestamps.issueTimestamp(nowNs);
        return true;
    }

    /** The call's own shard's rows are not claimed, so it finds out only in its next execution if one has been lent. */
    private boolean tryRequestOptimistically(RowWaiter call, RowKeys keys, boolean isPredicted) {
        if (keys.getKeyCount() > ownerShardIds.length) {
            return false;
        }
        long remoteKeyMask = 0;
        long ownedHash = RowWaiter.NO_PARTITION;
        boolean isOwned = false;
        boolean hasSeveralShards = false;
        int ownerShardId = Frames.NO_SHARD;
        for (int index = 0; index < keys.getKeyCount(); index++) {
            long partitionHash = keys.getPartitionHash(index);
            if (index == 0 || partitionHash != keys.getPartitionHash(index - 1)) {
                isOwned = isOwned(partitionHash);
                ownerShardId = ownership.findRemoteShardId(partitionHash);
            }
            if (isOwned && !isPredicted && isContended(keys.readKey(index, claimedKey))) {
                borrower.contentionEstimate.recordContention();
                return false;
            }
            if (!isOwned && ownerShardId == Frames.NO_SHARD) {
                return false;
            }
            ownedHash = isOwned ? partitionHash : ownedHash;
            ownerShardIds[index] = ownerShardId;
            hasSeveralShards |= isOwned || ownerShardId != ownerShardIds[0];
            remoteKeyMask |= isOwned ? 0 : 1L << index;
        }
        if (remoteKeyMask == 0
                || (hasSeveralShards && !borrower.contentionEstimate.areRowsUsuallyFree())
                || !borrower.tryRequestOptimistically(call, keys, remoteKeyMask, ownerShardIds, isPredicted)) {
            return false;
        }
        call.ownedPartitionHash = ownedHash;
        borrower.predictedAcquires.recordRequest(call, isPredicted, nowNs);
        return true;
    }

    /** A scan lists an interval or the start of its table only if that is in use. */
    private boolean isContended(KeyInterval ownedKey) {
        return !ownedKey.isSingleKey()
                || ownedKey.isTableStart()
                || lender.getOwnedRows().findRow(ownedKey) != null
                || lender.getOwnedRows().findLoan(ownedKey) != null
                || fences.isPending();
    }

    /**
     * Lets a parked call request intervals for those of keys that have replaced its borrowed keys. Returns whether it has also
     * borrowed a row of a table and partition in which it needs none any more.
     */
    public boolean widenChangedKeys(RowWaiter call, RowKeys keys) {
        List<BorrowedRow> unusedRows = Objects.requireNonNull(call.reservation).listUnusedRows(keys);
        intervalPlanner.widenChangedKeys(keys, unusedRows);
        List<KeyInterval> neededKeys = keys.listKeys();
        return unusedRows.stream().anyMatch(row -> neededKeys.stream().noneMatch(row::isInTableOf));
    }

    /** Lets a parked call request the intervals again that provide keys now. */
    public void widenToPresentIntervals(RowKeys keys) {
        intervalPlanner.widenToPresentIntervals(keys);
    }

    /** Returns whether a woken call with claims has borrowed a row that provides none of keys. */
    public boolean hasUnusedRows(RowWaiter call, RowKeys keys) {
        return !Objects.requireNonNull(call.reservation).listUnusedRows(keys).isEmpty();
    }

    /**
     * Releases the claims of a woken call, counts their difference to accessedKeys as a key change, and gives the call a new
     * timestamp. {@link #requestRows} must follow.
     */
    public void renewTimestamp(RowWaiter call, RowKeys accessedKeys) {
        Reservation reservation = Objects.requireNonNull(call.reservation);
        countKeyChanges(call, reservation.listUnusedRows(accessedKeys), accessedKeys);
        reservation.releaseAll();
        timestamps.recordWait(Objects.requireNonNull(call.timestamp), nowNs);
        call.timestamp = timestamps.issueTimestamp(nowNs);
        call.reservation = new Reservation(call, getWaiters(), false);
    }

    /** Starts a wait for accessedKeys and a closed gate. Without a gate, a key must be missing. They replace the earlier keys. */
    public void requestRows(RowWaiter call, RowKeys accessedKeys, @Nullable CallGate gate) {
        borrower.claimGroupRows(call);

        RowKeys keys = intervalPlanner.mergeIntervals(accessedKeys);
        if (!call.isParked()) {
            call.timestamp = timestamps.issueTimestamp(nowNs);
            if (gate == null && tryRequestOptimistically(call, keys, false)) {
                return;
            }
            call.reservation = new Reservation(call, getWaiters(), false);
        }
        Reservation reservation = Objects.requireNonNull(call.reservation);
        countKeyChanges(call, reservation.listUnusedRows(accessedKeys), accessedKeys);
        reservation.releaseClaimsExcept(keys);
        if (gate != null) {
            reservation.claimRow(gate);
        }
        if (claimRows(reservation, keys, false)) {
            throw new IllegalStateException("no row is missing among keyCount=" + keys.getKeyCount());
        }
    }

    private static void countKeyChanges(RowWaiter call, List<BorrowedRow> unusedRows, RowKeys keys) {
        if (unusedRows.isEmpty()) {
            return;
        }
        List<KeyInterval> intervals =
                keys.listKeys().stream().filter(key -> !key.isSingleKey()).toList();
        if (unusedRows.stream().anyMatch(row -> intervals.stream().anyMatch(row::excludesKey))) {
            call.excludedKeyCount++;
        } else {
            call.keyChangeCount++;
        }
    }

    public boolean hasRemoteKey(RowKeys keys) {
        for (int index = 0; index < keys.getKeyCount(); index++) {
            if (!isOwned(keys.getPartitionHash(index))) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns true if a woken call should execute, and otherwise starts another wait. After true, {@link #requestRows}
     * or {@link #releaseRows} must precede the next call or message.
     */
    public boolean acquireRows(RowWaiter call) {
        borrower.contentionEstimate.recordResumedCall();
        if (!call.isParked() || borrower.tryOpenGrantedRows(call)) {
            return true;
        }
        borrower.claimGroupRows(call);
        Reservation reservation = Objects.requireNonNull(call.reservation);

        RowKeys deferredKeys = reservation.takeDeferredKeys();
        return (deferredKeys == null || call.isAwaitingPredictedRows() || claimRows(reservation, deferredKeys, true))
                && checkOutboxCapacity(reservation);
    }

    /** Continues the wait of a woken call with claims until a closed gate opens. */
    public void waitForGate(RowWaiter call, CallGate gate) {
        Reservation reservation = Objects.requireNonNull(call.reservation);
        reservation.claimRow(gate);
        waitForRows(reservation);
    }

    /** Returns true if the outbox can take changes of the claimed rows, and otherwise starts a wait. */
    private boolean checkOutboxCapacity(Reservation reservation) {
        OutboxGate gate = reservation.findClosedGate();
        if (gate != null) {
            reservation.deferClaims(OutboxGate.class::isInstance);
            reservation.claimRow(gate);
            waitForRows(reservation);
        }
        return gate == null;
    }

    /** Returns whether a woken call has yet to borrow one of its rows. */
    public boolean needsLoan(RowWaiter call) {

        RowKeys keys = call.reservation == null ? null : call.reservation.getDeferredKeys();
        for (int index = 0; keys != null && index < keys.getKeyCount(); index++) {
            if (!isOwned(keys.getPartitionHash(index))) {
                return true;
            }
        }
        return false;
    }

    /** Releases all rows of a woken call, which is then no longer parked. */
    public void releaseRows(RowWaiter call) {
        timestamps.recordWait(Objects.requireNonNull(call.timestamp), nowNs);
        borrower.releaseGroupRows(call);
        if (call.reservation != null) {
            call.reservation.releaseAll();
            call.reservation = null;
        }
        call.timestamp = null;
        call.keyChangeCount = 0;
        call.excludedKeyCount = 0;
    }

    /** Returns true if all claimed rows are present, and otherwise starts a wait. See {@link Borrower#requestRow} for isDeferred. */
    private boolean claimRows(Reservation reservation, RowKeys keys, boolean isDeferred) {
        if (fences.isPending() && hasOwnedKey(keys)) {
            waitForFences(reservation, keys);
            return false;
        }
        for (int index = 0; index < keys.getKeyCount(); index++) {
            KeyInterval key = keys.readKey(index, claimedKey);
            if (isOwned(key.partitionHash)) {
                lender.claimRow(key, reservation);
                continue;
            }
            BorrowedRow row = borrower.requestRow(
                    key, isDeferred, ownership.findRemoteShardId(key.partitionHash), reservation.timestamp);
            if (row != null) {
                reservation.claimRow(row);
            } else {
                reservation.deferKey(key);
            }
        }
        if (reservation.getDeferredKeys() != null) {
            waitForRoute(reservation);
        } else if (reservation.isWaitingForRows()) {
            waitForRows(reservation);
        } else {
            return true;
        }
        return false;
    }

    private boolean hasOwnedKey(RowKeys keys) {
        return IntStream.range(0, keys.getKeyCount()).anyMatch(index -> isOwned(keys.getPartitionHash(index)));
    }

    private void waitForFences(Reservation reservation, RowKeys keys) {
        reservation.deferClaims(_ -> true);
        for (int index = 0; index < keys.getKeyCount(); index++) {
            reservation.deferKey(keys.readKey(index, claimedKey));
        }
        reservation.startWait(nowNs);
        reservation.setAwaitedShardId(Frames.NO_SHARD);
        fences.deferAction(reservation::endWait);
    }

    private void waitForRows(Reservation reservation) {
        reservation.startWait(nowNs);
        reservation.setAwaitedShardId(reservation.findMissingRow().getAwaitedShardId());
        if (!reservation.isTimed) {
            reservation.isTimed = true;
            timedReservations.add(reservation);
        }
    }

    /** A frozen range waits for its lent rows, so a call that waits for that range must hold none. */
    private void waitForRoute(Reservation reservation) {
        reservation.deferClaims(_ -> true);
        reservation.startWait(nowNs);
        reservation.setAwaitedShardId(Frames.NO_SHARD);
        unroutedReservations.add(reservation);
    }

    /** Tells the new leader of the link's shard of all acquires, outbox rows and loans that involve that shard. */
    public void rebuildStream(ShardLink link) {
        fences.sendFence(link);
        borrower.rebuildStream(link);
        lender.recallLoans(link);
    }

    public LinkWait getWait(ShardLink link) {
        return fences.awaitsReply(link)
                ? LinkWait.URGENT
                : borrower.getWait(link).combineWith(lender.getWait(link));
    }

    /** See {@link LinkUser#prefetchMessage}. It covers the two messages that a hot borrower gets from every owner. */
    public long prefetchMessage(ShardLink link, LoanMessage message) {
        if (message instanceof LoanMessage.Grant grant) {
            return borrower.prefetchGroup(link, grant.acquireNumber());
        }
        return message instanceof LoanMessage.ReturnAck ? borrower.prefetchOwner(link) : 0;
    }

    /** See {@link LinkUser#tryHandleMessage}. */
    public boolean tryHandleMessage(ShardLink link, LoanMessage message) {
        if (!borrower.isOutboxLoaded()) {
            return false;
        }
        if (fences.mustDefer() && message instanceof LoanMessage.Return loanReturn) {
            incomingReturns.deferReturn(link, loanReturn);
        } else if (fences.mustDefer() && message instanceof LoanMessage.Acquire) {
            incomingReturns.deferMessage(
                    link, message.getDecodingOverheadBytes(), () -> dispatchMessage(link, message));
        } else {
            return dispatchMessage(link, message);
        }
        return true;
    }

    /** Returns false if message must be passed again. */
    private boolean dispatchMessage(ShardLink link, LoanMessage message) {
        switch (message) {
            case LoanMessage.Acquire acquire -> {
                timestamps.observeTimestamp(acquire.timestamp());
                lender.handleAcquire(link, acquire);
                epochs.postponeCommit(link, nowNs);
            }
            case LoanMessage.Grant _
            when !borrower.memory.canAcceptGrant() -> {
                return false;
            }
            case LoanMessage.Grant grant -> {
                epochRequester.recordGrant(link, Long.bitCount(grant.rowMask()), nowNs);
                timestamps.observeTimeMs(grant.latestTimeMs());
                borrower.handleGrant(link, grant, nowNs);
            }
            case LoanMessage.Decline decline -> borrower.handleDecline(link, decline, nowNs);
            case LoanMessage.Contention contention -> {
                timestamps.observeTimestamp(contention.timestamp());
                borrower.handleContention(link, contention);
            }
            case LoanMessage.Return loanReturn -> {
                epochs.postponeCommit(link, nowNs);
                return incomingReturns.tryApplyReturn(link, loanReturn);
            }
            case LoanMessage.RepeatRequest _ -> borrower.handleRepeatRequest(link);
            case LoanMessage.ReturnAck ack -> borrower.handleReturnAck(link, ack.entryNumber());
            case LoanMessage.Recall recall -> borrower.handleRecall(link, recall, nowNs);
            case LoanMessage.Redirect redirect -> handleRedirect(link, redirect);
            case LoanMessage.EpochRequest _ when fences.isPending() -> {}
            case LoanMessage.EpochRequest _ -> epochs.renewEpoch(link, nowNs);
            case LoanMessage.Fence fence -> borrower.handleFence(link, fence);
            case LoanMessage.FenceReply reply -> handleFenceReply(link, reply);
        }
        return true;
    }

    private void handleFenceReply(ShardLink link, LoanMessage.FenceReply reply) {
        if (fences.closeEpoch(link.getShardId(), reply)) {
            // After a loss of data, a row can be in several of the loans. The last one has its newest value.
            reply.loans().reversed().forEach(lender::restoreLoan);
            fences.runDeferredActions();
        }
    }

    /** Accepts the loss of the unlogged loans of the borrowers that a recovery found to exist no more. */
    public void cancelFences(IntPredicate isDeletedShard) {
        fences.cancelFences(isDeletedShard);
    }

    /** Closes the lending epochs of this term, so that the next leader needs no fence. Returns whether there were any. */
    public boolean closeLendingEpochs() {
        boolean hasEpochs = epochs.getEpochCount() > 0;
        epochs.closeEpochs(Long.MAX_VALUE);
        return hasEpochs;
    }

    private void handleRedirect(ShardLink link, LoanMessage.Redirect redirect) {
        ownership.followRedirect(link.getShardId(), redirect.range());
        Reservation reservation;
        while ((reservation = borrower.findRedirectedCall(link, redirect)) != null) {
            waitForRoute(reservation);
        }
    }

    /** Retries unroutable calls, wakes abandoned ones, and frees the rows of calls that wait for an unavailable shard. */
    public void runTimers() {
        if (!borrower.isOutboxLoaded()) {
            borrower.loadOutbox();
        }
        borrower.expireGroups(nowNs);
        unroutedReservations.forEach(Reservation::endWait);
        unroutedReservations.clear();
        epochs.closeEpochs(nowNs);
        lender.getLentPartitions().runTimers(nowNs);
        releaseAbandonedBorrowers();
        lender.refreshLoanRecords(nowNs);
        fences.runDeferredActions();
        for (Reservation reservation : timedReservations) {
            reservation.checkExpiry(nowNs);
            reservation.isTimed = reservation.isWaitingForRows();
            if (reservation.isTimed) {
                reservation.checkHoldTimeout(nowNs);
                reservation.setAwaitedShardId(reservation.findMissingRow().getAwaitedShardId());
            }
        }
        timedReservations.removeIf(reservation -> !reservation.isTimed);
        borrower.memory.releaseYoungestRows(timedReservations);
    }

    /** A shard that is suspended or recovering can have lost the returns of those borrowers, and so waits for its operator. */
    private void releaseAbandonedBorrowers() {
        List<Integer> shardIds = ownership.getUnusedShardIds();
        if (shardIds.isEmpty() || ownership.getServingState() != ServingState.SERVING) {
            return;
        }
        fences.cancelFences(shardIds::contains);
        if (!fences.mustDefer()) {
            lender.endLoansOfAbandonedShards(shardIds);
        }
    }

    public EarlyGrantStatus getEarlyGrantStatus() {
        return new EarlyGrantStatus(
                fences.listAwaitedShardIds(),
                epochs.getEpochCount(),
                lender.getEarlyGrantCount(),
                lender.getRestoredLoanCount());
    }

    /** Includes the shards with a lending epoch, which can hold rows whose loans are not logged. */
    public List<Integer> listBorrowerShardIds() {
        NavigableSet<Integer> shardIds = new TreeSet<>(fences.listAwaitedShardIds());
        shardIds.addAll(epochs.getBorrowerShardIds());
        lender.streamBorrowerShardIds().forEach(shardIds::add);
        return List.copyOf(shardIds);
    }

    public void checkInvariants() {
        assert !fences.isPending() || epochs.getEpochCount() == 0 : "a lending epoch is open while a fence is pending";
        lender.checkInvariants();
        borrower.checkInvariants();
    }

    public int countLentRows() {
        return lender.countLentRows();
    }

    public int countBorrowedRows() {
        return borrower.getPresentRowCount();
    }

    public int countUnacknowledgedReturns() {
        return borrower.countOutboxRows();
    }

    public void setHotBorrowerRate(int rowsPerSecond) {
        epochRequester.setHotRate(rowsPerSecond);
    }
}
