package io.hotshard.engine.batch;

import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.heap.HeapAccount;
import io.hotshard.engine.statistics.PendingLatencies;
import io.hotshard.protocol.CallError;
import io.hotshard.replication.Replica;
import io.hotshard.storage.checkpoint.ShardStore;
import io.hotshard.storage.rows.RowStore;
import io.hotshard.transport.StreamReceiver;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Groups a leader's work into batches, and withholds each batch's outputs until they are safe to reveal.
 *
 * <p>An output leaves only when all state that preceded it has committed and a quorum has since confirmed this
 * leader. A batch with effects gets both from its own commit. One without is not logged, and waits for the previous
 * batch and a confirmation round.
 */
public final class CommitPipeline {
    /** A batch that replaces this many bytes closes regardless of the interval, which bounds the work of its commit and of its undo. */
    private static final int FULL_UNDO_BYTES = 4 * 1024 * 1024;

    private static final int MAX_PACED_BATCHES_IN_FLIGHT = 4;
    private static final int MAX_SPARE_BATCHES = 2 * MAX_PACED_BATCHES_IN_FLIGHT;
    private static final int MAX_BATCHES_IN_FLIGHT = 32;

    private static final class Batch {
        final ReplyBuffer replies;
        final PendingLatencies latencies = new PendingLatencies();
        final List<Runnable> actions = new ArrayList<>();
        UndoLog undoLog;
        long heapBytes;
        boolean logged;
        long requiredIndex;
        long requiredRound;
        long expiryFloorMs;
        long lastId;
        CatalogFloor catalogFloor = CatalogFloor.INITIAL;

        Batch(int shardId, RowStore rows) {
            undoLog = new UndoLog(rows);
            replies = new ReplyBuffer(shardId);
        }

        void trimBuffers(int maxBytes) {
            replies.trimBuffer(maxBytes);
            undoLog.trimBuffer(maxBytes);
        }
    }

    private final int shardId;
    private final Replica replica;
    private final ShardStore store;
    private final ShardMetadata metadata;
    private final PipelineStatistics statistics;
    private final StreamReceiver<ClientConnection> streams;
    /** Holds the batches in flight. */
    private final HeapAccount heap;

    private final EntryLimits entryLimits;
    private final BatchPacer pacer;
    private final EffectWriter effects;
    private final ArrayDeque<Batch> batchesInFlight = new ArrayDeque<>();
    private final ArrayDeque<Batch> spareBatches = new ArrayDeque<>();
    private Batch openBatch;
    private long openBatchNumber;
    private long lastLoggedIndex;
    private long committedLastId;
    private Runnable commitListener = () -> {};
    /** Until when the open batch may stay open while no call waits for it, or 0. */
    private long postponedUntilNs;

    private boolean isOpenBatchAwaited;

    public CommitPipeline(
            int shardId,
            Replica replica,
            ShardStore store,
            ShardMetadata metadata,
            PipelineStatistics statistics,
            StreamReceiver<ClientConnection> streams,
            HeapAccount heap,
            EntryLimits entryLimits,
            long minIntervalNs) {
        this.shardId = shardId;
        this.replica = replica;
        this.store = store;
        this.metadata = metadata;
        this.statistics = statistics;
        this.streams = streams;
        this.heap = heap;
        this.entryLimits = entryLimits;
        this.pacer = new BatchPacer(replica::getCommitLatencyNs, minIntervalNs);
        this.effects = new EffectWriter(
                store.getRows(), store.getResults(), metadata::recordResult, metadata.getLineage()::getValue);
        this.openBatch = new Batch(shardId, store.getRows());
        statistics.recordCommittedCatalogFloor(metadata.getLoggedCatalogFloor());
    }

    public EffectWriter getEffects() {
        return effects;
    }

    public EntryLimits getEntryLimits() {
        return entryLimits;
    }

    public PendingLatencies getPendingLatencies() {
        return openBatch.latencies;
    }

    public void addReply(ClientConnection connection, int callId, byte[] reply, int offset, int length) {
        openBatch.replies.addReply(connection, callId, reply, offset, length);
    }

    /** Runs action when the open batch is released, and never if this leader is deposed first. */
    public void runAfterCommit(Runnable action) {
        openBatch.actions.add(action);
    }

    /** Runs listener whenever {@link #getCommittedLastId} has changed, before the batch's outputs are released. */
    public void setCommitListener(Runnable listener) {
        commitListener = listener;
    }

    /** See {@link Replica#handleReadError}. */
    public void handleReadError() {
        replica.handleReadError();
    }

    /** Returns the least time between two batches. */
    public long getBaseIntervalNs() {
        return pacer.getBaseIntervalNs();
    }

    /** Reports that a commit has sent a frame to each of ownerCount shards, with the acquires of callCount calls. */
    public void recordFlush(int ownerCount, int callCount) {
        pacer.recordFlush(ownerCount, callCount);
    }

    /** See {@link io.hotshard.protocol.Directory#sharesReservedRelays}. */
    public void setReservedRelays(boolean hasReservedRelays, boolean sharesRelays) {
        pacer.setReservedRelays(hasReservedRelays, sharesRelays);
    }

    /** See {@link io.hotshard.protocol.PeerNetwork#isCongested}. */
    public void setCongested(boolean isCongested) {
        pacer.setCongested(isCongested);
    }

    /** Reports that many calls have just started to wait for the open batch. */
    public void closeBatchEarly() {
        pacer.shortenInterval();
    }

    /** Keeps the open batch open until a call waits for it, or until the first deadlineNs that it was given. */
    public void postponeBatch(long deadlineNs) {
        if (postponedUntilNs == 0) {
            postponedUntilNs = deadlineNs;
        }
    }

    /** Reports that another shard waits for the open batch. */
    public void markBatchAwaited() {
        isOpenBatchAwaited = true;
    }

    /** Reports that calls were executed for durationNs. */
    public void recordExecution(long durationNs) {
        pacer.recordExecution(durationNs);
    }

    public long getOpenBatchNumber() {
        return openBatchNumber;
    }

    /** Returns the number of the oldest batch that has yet to commit, which can be the open one. */
    public long getFirstUncommittedBatchNumber() {
        return openBatchNumber - batchesInFlight.size();
    }

    /** Returns the ID counter of this term's last committed batch, or 0 before the first. */
    public long getCommittedLastId() {
        return committedLastId;
    }

    /** Returns whether closing the open batch now would append it to the log. */
    public boolean isOpenBatchLogged() {
        return !effects.isEmpty() || metadata.needsLogging() || metadata.isFloorLoggingDue(store.getResults());
    }

    public boolean isOpenBatchEmpty() {
        return effects.isEmpty() && openBatch.replies.isEmpty() && openBatch.actions.isEmpty();
    }

    public boolean isIdle() {
        return batchesInFlight.isEmpty() && isOpenBatchEmpty();
    }

    public long getReservedHeapBytes() {
        return heap.getReservedBytes();
    }

    /** Keeps at most maxBytes for each of effects, replies and undo logs. Requires {@link #isIdle}. */
    public void trimBuffers(int maxBytes) {
        int maxBatchBytes = maxBytes / (spareBatches.size() + 2);
        effects.trimBuffers(maxBytes, maxBatchBytes);
        openBatch.trimBuffers(maxBatchBytes);
        for (Batch batch : spareBatches) {
            batch.trimBuffers(maxBatchBytes);
        }
    }

    public boolean isOpenBatchFull() {
        UndoLog undoLog = effects.getUndoLog();
        return effects.getLength() + openBatch.replies.getReplyBytes() >= pacer.fullBatchBytes
                || undoLog.getLength() + undoLog.getRetainedBytes() >= FULL_UNDO_BYTES;
    }

    /** Returns whether more effects could make the open batch too large for an entry or for the heap. A commit ends that. */
    public boolean isOpenBatchOversized() {
        return effects.getLength() + effects.getUndoLog().getLength() >= EntryLimits.OVERSIZED_BATCH_BYTES
                || (isOpenBatchFull() && !heap.hasCapacity());
    }

    /** Returns whether memory reflects only closed batches, as a checkpoint requires. */
    public boolean isBetweenBatches() {
        return effects.isEmpty();
    }

    /** Returns when the open batch should close, or Long.MAX_VALUE if it is empty or must wait for a commit. */
    public long getCloseDeadlineNs() {
        if (isOpenBatchEmpty() && !metadata.isFloorLoggingDue(store.getResults()) && !metadata.isCatalogLoggingDue()) {
            return Long.MAX_VALUE;
        }
        if (isOpenBatchFull()) {
            return batchesInFlight.size() < MAX_BATCHES_IN_FLIGHT && heap.hasCapacity() ? 0 : Long.MAX_VALUE;
        }
        if (batchesInFlight.size() >= MAX_PACED_BATCHES_IN_FLIGHT) {
            return Long.MAX_VALUE;
        }
        // A checkpoint advances only between batches.
        boolean isAwaited = isOpenBatchAwaited || !openBatch.replies.isEmpty() || store.isCheckpointInProgress();
        return isAwaited ? pacer.getCloseTimeNs() : Math.max(pacer.getCloseTimeNs(), postponedUntilNs);
    }

    public void closeBatch(long nowNs) {
        Batch batch = openBatch;
        batch.logged = isOpenBatchLogged();
        if (batch.logged) {
            if (lastLoggedIndex == 0) {
                SystemSchema.writeVersion(effects);
            }
            metadata.writeRow(effects);
            entryLimits.checkEntry(shardId, effects.getLength());
            byte[] payload = effects.takeBatch();
            lastLoggedIndex = replica.appendBatch(payload);
            store.getResults().closeBatch(lastLoggedIndex);
            batch.undoLog = effects.exchangeUndoLog(batch.undoLog);
            batch.expiryFloorMs = metadata.getExpiryFloorMs();
            batch.lastId = metadata.getLastId();
            batch.catalogFloor = metadata.getLoggedCatalogFloor();
            statistics.recordBatch(payload.length);
        } else {
            batch.requiredRound = replica.requestConfirmation();
        }
        batch.requiredIndex = lastLoggedIndex;
        batch.heapBytes = batch.undoLog.getHeapBytes() + batch.replies.getHeapBytes();
        heap.addBytes(batch.heapBytes);
        batchesInFlight.add(batch);
        openBatchNumber++;
        postponedUntilNs = 0;
        isOpenBatchAwaited = false;
        openBatch = spareBatches.isEmpty() ? new Batch(shardId, store.getRows()) : spareBatches.pop();
        pacer.startInterval(nowNs);
        streams.setIntervalNs(pacer.getBaseIntervalNs());
    }

    /** Releases the outputs of committed batches, in order. Returns whether there were any. */
    public boolean releaseBatches(long commitIndex, long confirmedRound, long nowNs) {
        int batchCount = batchesInFlight.size();
        while (!batchesInFlight.isEmpty() && isReleasable(batchesInFlight.getFirst(), commitIndex, confirmedRound)) {
            Batch batch = batchesInFlight.removeFirst();
            if (batch.logged) {
                store.getResults().commitThrough(batch.requiredIndex);
                // A floor that has been lowered since would delete the results of later batches.
                if (batch.expiryFloorMs <= metadata.getExpiryFloorMs()) {
                    store.getResults().expireBefore(batch.expiryFloorMs);
                }
                committedLastId = batch.lastId;
                statistics.recordCommittedCatalogFloor(batch.catalogFloor);
                commitListener.run();
            }
            statistics.recordRelease(batch.replies.getReplyCount(), batch.latencies, nowNs);
            batch.replies.releaseReplies(streams);
            batch.actions.forEach(Runnable::run);
            batch.actions.clear();
            batch.undoLog.releaseValues();
            heap.addBytes(-batch.heapBytes);
            if (spareBatches.size() < MAX_SPARE_BATCHES) {
                spareBatches.push(batch);
            }
            if (batchesInFlight.isEmpty() && isOpenBatchEmpty()) {
                pacer.markIdle();
            }
        }
        return batchesInFlight.size() < batchCount;
    }

    public void checkInvariants() {
        long index = 0;
        long lastId = committedLastId;
        for (Batch batch : batchesInFlight) {
            assert batch.logged ? batch.requiredIndex > index && batch.lastId >= lastId : batch.requiredIndex >= index
                    : "a batch with index=" + batch.requiredIndex + " and lastId=" + batch.lastId + " follows index="
                            + index + " and lastId=" + lastId;
            index = batch.requiredIndex;
            lastId = batch.logged ? batch.lastId : lastId;
        }
        assert metadata.getLastId() >= lastId
                : "the ID counter is " + metadata.getLastId() + " after a batch with lastId=" + lastId;
        heap.checkBalance(
                batchesInFlight.stream().mapToLong(batch -> batch.heapBytes).sum());
    }

    private boolean isReleasable(Batch batch, long commitIndex, long confirmedRound) {
        if (batch.requiredIndex > commitIndex) {
            return false;
        }
        // The commit of a later batch also confirms the leader.
        return batch.logged || batch.requiredRound <= confirmedRound || isLaterBatchCommitted(batch, commitIndex);
    }

    private boolean isLaterBatchCommitted(Batch unloggedBatch, long commitIndex) {
        for (Batch batch : batchesInFlight) {
            if (batch.requiredIndex > unloggedBatch.requiredIndex) {
                return batch.requiredIndex <= commitIndex;
            }
        }
        return false;
    }

    /** Releases what has committed, undoes the other batches, and answers their calls with error. */
    public void abortUncommitted(long commitIndex, CallError error, long nowNs) {
        releaseBatches(commitIndex, Long.MIN_VALUE, nowNs);
        store.cancelCheckpoint();
        openBatch.undoLog = effects.exchangeUndoLog(openBatch.undoLog);
        batchesInFlight.add(openBatch);
        for (Batch batch : batchesInFlight.reversed()) {
            batch.undoLog.undoRows();
            batch.replies.failReplies(error);
        }
        batchesInFlight.clear();
        store.getResults().rollBackUncommitted();
    }
}
