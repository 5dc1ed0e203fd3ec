package io.hotshard.engine;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.EntryLimits;
import io.hotshard.engine.batch.PipelineStatistics;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.context.EngineContext;
import io.hotshard.engine.execution.Executor;
import io.hotshard.engine.heap.HeapAccount;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.engine.history.ClientPositionCheck;
import io.hotshard.engine.history.HistoryTracker;
import io.hotshard.engine.history.WitnessCheck;
import io.hotshard.engine.history.WitnessReply;
import io.hotshard.engine.history.Witnesses;
import io.hotshard.engine.link.LinkUser;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.engine.loan.LoanManager;
import io.hotshard.engine.move.MoveContext;
import io.hotshard.engine.move.MoveManager;
import io.hotshard.engine.move.MoveMessage;
import io.hotshard.engine.move.MoveTable;
import io.hotshard.engine.move.Ownership;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.engine.move.ServingState;
import io.hotshard.engine.scheduling.FailingCalls;
import io.hotshard.engine.statistics.CallStatistics;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.protocol.ShardRange;
import io.hotshard.replication.Replica;
import io.hotshard.transport.CallHandler;
import io.hotshard.transport.StreamReceiver;
import io.hotshard.transport.relay.RelayRouter;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One term of leadership. It holds all state that is not replicated, so stepping down drops it in one piece. */
final class ShardLeader {

    /** Bounds a slice where time stands still, as it does in a simulation. */
    private static final int MAX_ROUNDS_PER_SLICE = 64;

    /** Ends a quantum of slow calls, so that those of all leaders on a thread stay well below the election timeout. */
    private static final long MAX_QUANTUM_NS = 3_000_000;
    /** Reading the clock costs a noticeable part of a fast call. The first read follows the second call of a quantum. */
    private static final int CALLS_PER_CLOCK_READ = 8;

    private static final int CALLS_PER_QUANTUM = 32;
    /** This many calls are decoded before the first executes, so that their cache misses overlap. */
    private static final int GROUP_SIZE = 64;

    /** A group also ends at this many bytes of arguments, which decoding can multiply by 30. */
    private static final int GROUP_ARGUMENT_BYTES = 256 * 1024;

    private static final long MAX_HELD_TIME_LAG_MS = 100;
    private static final long TIMER_INTERVAL_NS = 10_000_000;

    /** Tests and the simulator enable assertions. A node does not, since {@link #checkInvariants} visits all links and loans. */
    private static final boolean CHECKS_INVARIANTS = ShardLeader.class.desiredAssertionStatus();

    private static final long INVARIANT_CHECK_INTERVAL_NS = 200_000_000;

    /** About how many buffers and caches {@link #trimBuffersIfIdle} limits. */
    private static final int TRIMMED_BUFFER_COUNT = 10;

    /** The sources of work, in the order of a round. */
    private enum WorkSource {
        DUE_CALLS,
        PARKED_CALLS,
        NEW_CALLS
    }

    private final int shardId;
    private final Clock clock;
    private final PeerNetwork network;
    private final Replica replica;
    private final StreamReceiver<ClientConnection> queue;
    private final HeapAccount queueHeap;
    private final HeapAccount answerHeap;
    private final long maxQueuedBytes;
    private final ShardMetadata metadata;
    private final CommitPipeline pipeline;
    private final HistoryTracker histories;
    private final WitnessCheck witnessCheck;
    private final ClientPositionCheck clientPositions;
    private final Supplier<Directory> directory;
    private final ShardLinks links;
    private final Ownership ownership;
    private final LoanManager loans;
    private final MoveManager moves;

    private final Executor executor;
    private final LinkUser linkUser;
    private final CallHandler<ClientConnection> callHandler = this::startCall;
    private final SliceTimer sliceTimer = new SliceTimer();
    private final LoanCycle cycle = new LoanCycle();
    private long catalogVersion;
    /** The number of the open batch at the last timer. */
    private long timerBatchNumber;

    private long nextTimerNs;
    private long nextInvariantCheckNs;
    private boolean areLinkTimersDue;
    private boolean sharesRelays;
    private boolean hasCurrentTime;
    /** Whether this slice stops at a parked call's planned time. New calls may have arrived after it, so none starts. */
    private boolean isTimeHeld;

    /** Follows the source whose slow call has ended a round, so that the later ones do not starve. */
    private WorkSource firstSource = WorkSource.DUE_CALLS;

    private boolean isExportRound;
    private int groupArgumentBytes;
    /** Whether the target of a transfer may have started its election, which another batch would make it lose. */
    private boolean wasTransferring;

    ShardLeader(
            EngineContext context,
            Supplier<Directory> directory,
            long term,
            Replica replica,
            Witnesses witnesses,
            StreamReceiver<ClientConnection> queue,
            CallStatistics callStatistics,
            PipelineStatistics pipelineStatistics) {
        this.shardId = context.shardId();
        this.clock = context.clock();
        this.network = context.network();
        this.replica = replica;
        this.directory = directory;
        this.queue = queue;
        this.maxQueuedBytes = context.maxQueuedBytes();
        this.queueHeap = context.heap().openAccount(HeapPool.CALL_QUEUES);
        this.answerHeap = context.heap().openAccount(HeapPool.ANSWERS);
        this.metadata = new ShardMetadata(
                context.store().getRows(),
                context.store().getResults(),
                context.clusterCreationTimeMs(),
                context.resultRetentionMs(),
                context.allowsTimeDecrease() ? replica::getMaxClockTimeMs : () -> Long.MAX_VALUE);
        this.pipeline = new CommitPipeline(
                shardId,
                replica,
                context.store(),
                metadata,
                pipelineStatistics,
                queue,
                context.heap().openAccount(HeapPool.BATCHES),
                new EntryLimits(context.clusterVersion()),
                context.batchIntervalNs());
        EffectWriter effects = pipeline.getEffects();
        MoveTable moveTable = new MoveTable(effects);

        this.histories = new HistoryTracker(
                shardId,
                term,
                context.random().nextInt(),
                pipeline,
                metadata,
                witnesses,
                context.catalog(),
                replica.getTimelineId(),
                clock.getMonotonicNs());
        this.witnessCheck = histories.getWitnessCheck();
        this.clientPositions = histories.getClientPositionCheck();
        pipeline.setCommitListener(() -> queue.setPosition(histories.getCommittedPosition()));
        this.links = new ShardLinks(
                shardId,
                term,
                directory,
                context.network(),
                pipeline,
                histories,
                metadata.getLineage(),
                context.heap());
        this.ownership = new Ownership(shardId, term, moveTable, context.initialDirectory(), directory.get());
        this.loans = new LoanManager(context, ownership, links, pipeline, metadata, replica::hasArbiter);
        this.moves = new MoveManager(new MoveContext(
                moveTable,
                ownership,
                links,
                effects,
                context.store().getResults(),
                metadata,
                loans::hasLentRows,
                loans::findOldestLoanId,
                loans::cancelFences,
                pipeline::runAfterCommit,
                () -> replica.getAppliedPosition().index(),
                context.writeLimits(),
                context.heap()));
        this.executor = new Executor(context, directory, pipeline, metadata, ownership, loans, callStatistics);
        this.linkUser = new LinkDispatcher(loans, moves, executor, metadata.getLineage());
        updateRelays(directory.get());
        applySuspension();
    }

    void updateCatalog(Catalog catalog) {
        catalogVersion = catalog.getVersion();
        metadata.updateCatalog(catalog);
        pipeline.getEffects().updateCatalog(catalog);
        executor.updateCatalog(catalog);
        histories.updateCatalog(catalog);
    }

    void updateSettings(LeaderSettings settings) {
        metadata.setResultRetentionMs(settings.resultRetentionMs());
        loans.setHotBorrowerRate(settings.hotBorrowerRowsPerSecond());
    }

    boolean isCatalogStale() {
        return metadata.isCatalogStale(catalogVersion);
    }

    void updateDirectory(Directory directory) {
        ownership.updateRoutes(directory);
        updateRelays(directory);
    }

    private void updateRelays(Directory current) {
        sharesRelays = current.sharesReservedRelays(shardId) && RelayRouter.canRelayLinks(current.getNodeCount());
        pipeline.setReservedRelays(current.hasReservedRelays(shardId), sharesRelays);
    }

    void setOrderedMove(@Nullable ShardRange range) {
        moves.setOrderedMove(range);
    }

    boolean startMove(ShardRange range) {
        executor.flushWrites();
        return metadata.canAllocateIds() && moves.startMove(range, clock.getMonotonicNs());
    }

    @Nullable
    LeaderAccess openAccess() {
        if (pipeline.isOpenBatchOversized() || !metadata.canAllocateIds()) {
            return null;
        }
        executor.flushWrites();
        return new LeaderAccess(
                moves.getRestore(),
                metadata,
                loans,
                ownership.getClaims(),
                metadata.getIdOriginMs(),
                clock.getMonotonicNs(),
                pipeline::runAfterCommit);
    }

    long getFutureFloorMs() {
        return metadata.getFutureFloorMs();
    }

    RangeStatus getRangeStatus() {
        return moves.getStatus();
    }

    ShardLinks getLinks() {
        return links;
    }

    HistoryTracker getHistoryTracker() {
        return histories;
    }

    LoanManager getLoanManager() {
        return loans;
    }

    FailingCalls getFailingScheduledCalls() {
        return executor.getFailingScheduledCalls();
    }

    int getParkedCallCount() {
        return executor.getParkedCallCount();
    }

    boolean isBetweenBatches() {
        return pipeline.isBetweenBatches();
    }

    void receiveLinkFrame(int senderNodeId, LinkFrame decoded) {
        if (!decoded.messages().isEmpty() && decoded.messages().getFirst() instanceof MoveMessage.Broadcast message) {
            // Claims and images hold in any history, and must reach a shard that has lost some.
            executor.flushWrites();
            moves.handleBroadcast(decoded.header().senderShardId(), message, clock.getMonotonicNs());
            return;
        }
        long nowNs = clock.getMonotonicNs();
        loans.setTime(nowNs);
        metadata.setMonotonicTime(nowNs);
        links.receiveFrame(senderNodeId, decoded.header(), decoded.messages(), decoded.heapBytes(), linkUser, nowNs);
    }

    void receiveWitnessReply(int nodeId, WitnessReply reply) {
        witnessCheck.handleReply(nodeId, reply, directory.get().getVersion());
        continueWitnessCheck(clock.getMonotonicNs());
    }

    boolean hasOpenBatch() {
        return !pipeline.isOpenBatchEmpty();
    }

    private void continueWitnessCheck(long nowNs) {
        witnessCheck.continueCheck(
                replica.getTimelineId(), directory.get().getVersion(), moves::listUnconfirmedShardIds, nowNs);
        applySuspension();
    }

    private void applySuspension() {
        if (witnessCheck.isSuspended() != ownership.isSuspended()) {
            executor.flushWrites();
            moves.setSuspended(witnessCheck.isSuspended());
        }
    }

    void decodeAhead(ClientConnection connection, CallFrame frame) {
        executor.decodeAhead(connection, frame);
    }

    void startExport(ClientConnection connection, ExportFrame frame) {
        long nowNs = clock.getMonotonicNs();
        if (clientPositions.admitCall(connection, frame.callId(), frame.seenPosition(), nowNs)) {
            executor.queueExport(connection, frame, nowNs);
        }
    }

    /** Releases committed batches, executes calls for one slice, and closes the open batch if it is due. */
    void runSlice(boolean canExecute) {
        queue.setMaxQueuedBytes(Math.min(maxQueuedBytes, queueHeap.getShareBytes()));
        queue.setMaxAnswerBytes(answerHeap.getShareBytes());
        long nowNs = clock.getMonotonicNs();
        loans.setTime(nowNs);
        metadata.setMonotonicTime(nowNs);
        links.applyReceivedFrames(linkUser, nowNs);
        boolean released = releaseBatches(nowNs);
        loans.resumeReturns();
        long quorumTimeMs = replica.getQuorumTimeMs();
        hasCurrentTime = quorumTimeMs != Replica.UNKNOWN_TIME;
        long plannedTimeMs = executor.getPlannedTimeMs();
        isTimeHeld = canExecute
                && !isTimeHeld
                && hasCurrentTime
                && plannedTimeMs > metadata.getTimeMs()
                && plannedTimeMs < quorumTimeMs
                && quorumTimeMs - plannedTimeMs <= MAX_HELD_TIME_LAG_MS;
        metadata.advanceTime(isTimeHeld ? plannedTimeMs : quorumTimeMs, nowNs);
        if (nowNs >= nextTimerNs) {
            nextTimerNs = nowNs + TIMER_INTERVAL_NS;
            continueWitnessCheck(nowNs);
            pipeline.setCongested(network.isCongested());
            loans.runTimers();
            areLinkTimersDue = true;
            if (!cycle.isActive()) {
                runDueLinkTimers(nowNs);
            }
            trimBuffersIfIdle();
            if (CHECKS_INVARIANTS && nowNs >= nextInvariantCheckNs) {
                nextInvariantCheckNs = nowNs + INVARIANT_CHECK_INTERVAL_NS;
                checkInvariants();
            }
        }
        if (canExecute && getNextMoveStepNs() <= nowNs) {
            executor.flushWrites();
            moves.runStep(nowNs);
        }
        // Replies, grants and returns that were just released should not wait for the slice.
        flushDueLinks(nowNs);
        queue.poll(nowNs);
        executor.beginSlice(canExecute);
        long sliceStartNs = nowNs;
        long sliceEndNs = sliceTimer.startSlice(released, nowNs);
        for (int round = 0;
                canExecute && round < MAX_ROUNDS_PER_SLICE && nowNs < sliceEndNs && hasWork(nowNs);
                round++) {
            runRound(nowNs);
            nowNs = clock.getMonotonicNs();
        }
        executor.endSlice();
        pipeline.recordExecution(nowNs - sliceStartNs);
        sliceTimer.endSlice(canExecute && hasWork(nowNs), nowNs);
        links.resumeStreams(linkUser, nowNs);
        if (pipeline.isOpenBatchEmpty()) {
            // A recall or a timeout can return a loan without any call.
            executor.flushWrites();
        }
        if (replica.isTransferringLeadership()
                ? !wasTransferring && loans.closeLendingEpochs()
                : pipeline.getCloseDeadlineNs() <= nowNs) {
            executor.flushWrites();
            moves.sendFullChunk(nowNs);
            histories.logDependencies();
            pipeline.closeBatch(nowNs);
            loans.handleClosedBatch();
        }
    }

    /**
     * Fits what large calls have left in buffers and caches into the heap that is reserved for this leader's batches, if it
     * has closed none since the last timer. A busy leader keeps its buffers, so that it does not allocate them again.
     */
    private void trimBuffersIfIdle() {
        if (timerBatchNumber == pipeline.getOpenBatchNumber() && pipeline.isIdle()) {
            int maxBytes = Math.clamp(pipeline.getReservedHeapBytes() / TRIMMED_BUFFER_COUNT, 1024, Integer.MAX_VALUE);
            pipeline.trimBuffers(maxBytes);
            executor.trimBuffers(maxBytes);
        }
        timerBatchNumber = pipeline.getOpenBatchNumber();
    }

    /** Sends what replication has committed since {@link #runSlice}. Returns when the next slice is due. */
    long finishSlice(boolean canExecute) {
        long nowNs = clock.getMonotonicNs();
        releaseBatches(nowNs);
        witnessCheck.sendDueReports(directory.get().getVersion(), nowNs);
        long deadlineNs = Math.min(flushDueLinks(nowNs), nextTimerNs);
        if (canExecute) {
            deadlineNs = Math.min(deadlineNs, isTimeHeld || hasWork(nowNs) ? nowNs : getNextPacedWorkNs(nowNs));
        }
        deadlineNs = Math.min(deadlineNs, Math.max(nowNs, executor.getExportPollNs()));
        wasTransferring = replica.isTransferringLeadership();
        return wasTransferring ? deadlineNs : Math.min(deadlineNs, pipeline.getCloseDeadlineNs());
    }

    private boolean releaseBatches(long nowNs) {
        boolean released = pipeline.releaseBatches(replica.getCommitIndex(), replica.getConfirmedRound(), nowNs);
        if (released) {
            cycle.recordCommit(nowNs);
        }
        return released;
    }

    /** Returns when to call it again. */
    private long flushDueLinks(long nowNs) {
        if (getFlushTimeNs() <= nowNs) {
            runDueLinkTimers(nowNs);
            int linkCount = links.flushLinks(nowNs);
            int newCallCount = cycle.recordFlush(
                    executor.getParkedCallCount(),
                    (sharesRelays && linkCount > 0) || network.isCongested(),
                    pipeline.getBaseIntervalNs(),
                    nowNs);
            pipeline.recordFlush(cycle.isActive() ? linkCount : 0, newCallCount);
        }
        return getFlushTimeNs();
    }

    /** An active cycle delays the timers until its flush, so that their probes share its packets. */
    private void runDueLinkTimers(long nowNs) {
        if (areLinkTimersDue) {
            areLinkTimersDue = false;
            links.runTimers(linkUser, nowNs);
        }
    }

    private long getFlushTimeNs() {
        long flushTimeNs = links.getFlushTimeNs();
        if (!cycle.isActive() || flushTimeNs == 0) {
            return flushTimeNs;
        }
        // An idle pipeline has no commit to wait for.
        return pipeline.isIdle() ? Math.min(flushTimeNs, cycle.getFlushTimeNs()) : cycle.getFlushTimeNs();
    }

    void stepDown(long commitIndex, CallError notLeaderError) {
        CallError lostBatchError = new CallError(
                ErrorCode.UNAVAILABLE,
                Outcome.UNKNOWN,
                "the leader of shard " + shardId + " stepped down before the call committed",
                0,
                notLeaderError.leaderNodeId(),
                0);
        if (CHECKS_INVARIANTS) {
            // Closing an account releases its bytes, and would hide a leak.
            checkInvariants();
        }
        moves.close();
        pipeline.abortUncommitted(commitIndex, lostBatchError, clock.getMonotonicNs());
        executor.refuseWaitingCalls(shardId, notLeaderError);
    }

    /** Asserts what holds between two calls or messages, and changes nothing. */
    private void checkInvariants() {
        pipeline.checkInvariants();
        links.checkInvariants();
        loans.checkInvariants();
        executor.checkInvariants();
        assert ownership.getServingState()
                        == ServingState.readFrom(pipeline.getEffects().getRows(), links.getLocalTerm())
                : "the rows disagree with servingState=" + ownership.getServingState();
    }

    private long getNextMoveStepNs() {
        return pipeline.isOpenBatchFull() || !metadata.canAllocateIds() ? Long.MAX_VALUE : moves.getNextStepNs();
    }

    private long getNextPacedWorkNs(long nowNs) {
        if (!canStartCall()) {
            return getNextMoveStepNs();
        }
        long plannedDelayMs = Math.clamp(executor.getPlannedTimeMs() - metadata.getTimeMs(), 1, MAX_HELD_TIME_LAG_MS);
        return Math.min(
                Math.min(getNextMoveStepNs(), executor.getDueCallStartNs()),
                nowNs + TimeUnit.MILLISECONDS.toNanos(plannedDelayMs));
    }

    private boolean hasWork(long nowNs) {
        return canStartCall() && (executor.canResumeCall() || (!isTimeHeld && hasNewCalls(nowNs)));
    }

    private boolean hasNewCalls(long nowNs) {
        return executor.countDecodedCalls() > 0
                || !queue.isEmpty()
                || executor.canStartExport()
                || executor.getDueCallStartNs() <= nowNs;
    }

    /**
     * A call must not see a time before its arrival. A slow function ends the slice, because a round of such calls would
     * outlast the election timeout.
     */
    private boolean canStartCall() {
        return hasCurrentTime && !pipeline.isOpenBatchFull() && !executor.hasOverrun();
    }

    /** Gives each source of work a quantum. Parked calls get the longest, because they hold other shards' rows. */
    private void runRound(long nowNs) {
        WorkSource source = firstSource;
        firstSource = WorkSource.DUE_CALLS;
        if (source == WorkSource.DUE_CALLS && !isTimeHeld && executor.getDueCallStartNs() <= nowNs) {
            startDueCalls(nowNs);
            if (!canStartCall()) {
                firstSource = WorkSource.PARKED_CALLS;
                return;
            }
            nowNs = clock.getMonotonicNs();
        }
        if (source != WorkSource.NEW_CALLS) {
            resumeParkedCalls(nowNs);
            if (!canStartCall()) {
                firstSource = executor.hasOverrun() ? WorkSource.NEW_CALLS : WorkSource.DUE_CALLS;
                return;
            }
        }
        if (!isTimeHeld) {
            startNewCalls(nowNs);
        }
    }

    private void startDueCalls(long nowNs) {
        for (int count = 0; count < GROUP_SIZE && canStartCall() && executor.getDueCallStartNs() <= nowNs; count++) {
            executor.startDueCall(nowNs);
            if (isQuantumOverdue(count + 1, nowNs + MAX_QUANTUM_NS)) {
                return;
            }
        }
    }

    private void resumeParkedCalls(long nowNs) {
        boolean prefersNewCalls = cycle.prefersNewCalls(executor.canResumeCall()) && !isTimeHeld && hasNewCalls(nowNs);
        int resumeLimit = prefersNewCalls ? 0 : 2 * GROUP_SIZE;
        executor.prepareAwakenedCalls(resumeLimit);
        for (int count = 0; count < resumeLimit && executor.canResumeCall(); count++) {
            executor.resumeCall(nowNs);
            cycle.recordResumedCall();
            if (!canStartCall() || isQuantumOverdue(count + 1, nowNs + 2 * MAX_QUANTUM_NS)) {
                return;
            }
        }
    }

    private void startNewCalls(long nowNs) {
        // Pages can fill the batch, so calls get every other round to themselves.
        isExportRound = !isExportRound;
        if (isExportRound) {
            executor.runExportQuantum();
        }
        if (executor.countDecodedCalls() == 0) {
            decodeGroup(nowNs);
        }
        long deadlineNs = clock.getMonotonicNs() + MAX_QUANTUM_NS;
        for (int count = 0; executor.countDecodedCalls() > 0 && canStartCall(); count++) {
            executor.startDecodedCall();
            if (isQuantumOverdue(count + 1, deadlineNs)) {
                return;
            }
        }
    }

    private boolean isQuantumOverdue(int callCount, long deadlineNs) {
        return callCount % CALLS_PER_CLOCK_READ == 2 && clock.getMonotonicNs() >= deadlineNs;
    }

    private void decodeGroup(long nowNs) {
        groupArgumentBytes = 0;
        for (int count = 0; count < GROUP_SIZE && !queue.isEmpty() && canExtendGroup(); ) {
            count += queue.serveQuantum(CALLS_PER_QUANTUM, nowNs, callHandler);
        }
        executor.prefetchDecodedCalls();
    }

    private boolean startCall(ClientConnection connection, CallFrame frame, long arrivalNs) {
        if (clientPositions.admitCall(connection, frame, arrivalNs)) {
            executor.decodeCall(connection, frame, arrivalNs);
        }
        groupArgumentBytes += frame.getArgumentLength();
        return canExtendGroup();
    }

    private boolean canExtendGroup() {
        return groupArgumentBytes < GROUP_ARGUMENT_BYTES && !executor.hasOverrun();
    }
}
