package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.batch.ReplyBuffer;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.call.Call;
import io.hotshard.engine.call.Caller;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.DueCall;
import io.hotshard.engine.call.ExportCall;
import io.hotshard.engine.call.InvalidCall;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.context.EngineContext;
import io.hotshard.engine.context.WriteLimits;
import io.hotshard.engine.loan.CallGate;
import io.hotshard.engine.loan.Loans;
import io.hotshard.engine.loan.RowKeys;
import io.hotshard.engine.loan.RowWaiters;
import io.hotshard.engine.move.Ownership;
import io.hotshard.engine.request.Requests;
import io.hotshard.engine.request.VersionLookups;
import io.hotshard.engine.scheduling.FailingCalls;
import io.hotshard.engine.scheduling.Scheduler;
import io.hotshard.engine.statistics.CallStatistics;
import io.hotshard.engine.transaction.ColdAccesses;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.engine.transaction.FunctionRunner.Status;
import io.hotshard.engine.transaction.RowCache;
import io.hotshard.engine.transaction.Transaction;
import io.hotshard.engine.transaction.WriteApplier;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.protocol.Frames;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a leader's calls one at a time, and never waits. A call ends with its effects and its reply in the open batch;
 * or it touches a row that is elsewhere, has no effect, and is parked.
 */
public final class Executor {
    private static final int REDIRECT_DELAY_MS = 1;
    /** Further due calls stay in their rows, since commits can be slower than the pace. */
    private static final int MAX_QUEUED_DUE_CALLS = 1024;

    private final FunctionRunner runner;
    private final IdOrderingRunner<ClientCall> clientRunner;
    private final CallPrefetcher prefetcher;
    private final ShardMetadata metadata;
    private final Loans loans;
    private final RowWaiters waiters;
    private final WriteLimits writeLimits;
    private final CallStatistics statistics;
    private final Ownership ownership;
    private final HomePartitionCache homes;
    private final SlowCallDetector slowCalls;
    private final Supplier<Directory> directory;
    private final Requests requests;
    private final VersionLookups versionLookups;
    private final CallDecoder decoder;
    private final LookaheadDecoder lookaheadDecoder;
    private final Scheduler scheduler;
    private final ParkedCalls parkedCalls;
    private final StarvingCalls starvingCalls;
    private final Predicate<ClientCall> argumentDecoder = this::tryRestoreArguments;
    private final RowCache rowCache;
    private final Transaction transaction;
    private final WriteApplier writeApplier;
    private final DueCallExecutor dueCalls;
    private final ExportExecutor exports;
    private final DecodedCalls decodedCalls = new DecodedCalls();
    private final ByteWriter result = new ByteWriter();
    private Catalog catalog;
    private AccessPredictor predictor;
    private int observedEpoch;
    private int queuedDueCallCount;

    // These are constant during a slice.
    private @Nullable String logRefusal;
    private @Nullable String growthRefusal;
    private boolean acceptsDeletions;

    public Executor(
            EngineContext context,
            Supplier<Directory> directory,
            CommitPipeline pipeline,
            ShardMetadata metadata,
            Ownership ownership,
            Loans loans,
            CallStatistics statistics) {
        this.catalog = context.catalog();
        this.predictor = new AccessPredictor(catalog, metadata::allocateId);
        this.metadata = metadata;
        this.runner = new FunctionRunner(context.clock());
        RowStore rows = context.store().getRows();
        this.loans = loans;
        this.waiters = loans.getWaiters();
        this.writeLimits = context.writeLimits();
        this.statistics = statistics;
        this.ownership = ownership;
        this.directory = directory;
        this.requests = new Requests(context, pipeline, metadata, statistics, this::tryRestoreArguments);
        this.prefetcher = new CallPrefetcher(rows, context.store().getResults(), requests, ownership);
        this.decoder = new CallDecoder(runner, requests::failCaller, false);
        this.lookaheadDecoder = new LookaheadDecoder(context.decoderThread(), context.clock());
        this.scheduler =
                new Scheduler(context.shardId(), context.clock(), runner, pipeline.getEffects(), metadata, statistics);
        this.homes = new HomePartitionCache(ownership);
        this.slowCalls = new SlowCallDetector(requests, loans);
        PartitionLock lock = new PartitionLock();
        this.parkedCalls = new ParkedCalls(loans, context.heap(), lock);
        this.versionLookups = new VersionLookups(requests, parkedCalls::removeCall);
        this.rowCache = new RowCache(pipeline.getEffects());
        this.transaction = new Transaction(rows, metadata, loans, scheduler, rowCache);
        this.clientRunner = new IdOrderingRunner<>(runner, transaction, decoder::tryRestoreArguments);
        this.starvingCalls = new StarvingCalls(context.clock(), runner, transaction, metadata, parkedCalls, lock);
        this.writeApplier = new WriteApplier(
                transaction.getAccessSet(), transaction.getLendableAccesses(), pipeline.getEffects(), rowCache);
        this.dueCalls = new DueCallExecutor(
                runner, transaction, writeApplier, scheduler, ownership, parkedCalls, starvingCalls, statistics);
        this.exports = new ExportExecutor(
                context, pipeline, rowCache, ownership, loans, parkedCalls, requests, this::createRedirect);
    }

    /** Applies to every execution from now on, also of the calls that are decoded or parked. */
    public void updateCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        predictor = new AccessPredictor(newCatalog, metadata::allocateId);
        scheduler.retryFailedCalls();
    }

    /** Returns whether an execution of this slice took far longer than a time slice. */
    public boolean hasOverrun() {
        return runner.hasOverrun();
    }

    public void beginSlice(boolean canExecute) {
        logRefusal = writeLimits.getLogRefusal();
        growthRefusal = writeLimits.getGrowthRefusal();
        acceptsDeletions = writeLimits.acceptsDeletions();
        dueCalls.setDiskRefusal(writeLimits.isDiskFull() ? logRefusal : null);
        homes.forgetPartition();
        starvingCalls.runTimers();
        exports.pollConnections(statistics.getTimeNs());
        if (canExecute) {
            slowCalls.logSlowestCall(statistics.getTimeNs());
        }
        if (observedEpoch != ownership.getEpoch()) {
            observedEpoch = ownership.getEpoch();
            scheduler.rewind();
            rowCache.clear();
        }
    }

    public void endSlice() {
        runner.clearOverrun();
        decodedCalls.releaseFreeSlots();
        lookaheadDecoder.removeFinishedFrames();
    }

    /** Until this call, the store and the open batch can lack the latest values of hot and borrowed rows. */
    public void flushWrites() {
        rowCache.flush();
        loans.flushReturns();
    }

    /** Announces a frame whose calls will be passed to {@link #decodeCall}, unless they are refused. */
    public void decodeAhead(ClientConnection connection, CallFrame frame, long arrivalNs) {
        lookaheadDecoder.offerFrame(catalog, connection, frame, arrivalNs);
    }

    /** Queues the current call of frame for {@link #startDecodedCall}, or answers it if it is invalid. */
    public void decodeCall(ClientConnection connection, CallFrame frame, long arrivalNs) {
        ClientCall call = lookaheadDecoder.findCall(catalog, connection, frame, arrivalNs);
        if (call == null) {
            if (frame.getFunctionId() == CallFrame.PROGRESS_FUNCTION_ID) {
                answerProgressQuery(new Caller(connection, frame.getCallId()), frame.getPartitionHash());
                return;
            }
            call = decodedCalls.getReusableCall();
            if (!decoder.decodeCall(call, catalog, connection, frame, arrivalNs)) {
                return;
            }
        }
        requests.hashRequest(call);
        decodedCalls.addCall(call);
    }

    public void prefetchDecodedCalls() {
        prefetcher.prefetchNewCalls(decodedCalls, predictor);
    }

    public int countDecodedCalls() {
        return decodedCalls.getCallCount();
    }

    public void startDecodedCall() {
        ClientCall call = decodedCalls.takeCall();
        call.startNs = statistics.getTimeNs();
        if (call.catalog != catalog) {
            restartCall(call);
            return;
        }
        if (call.isValid()) {
            statistics.sampleCall(call.function, call.partitionHash);
        }
        dispatchClientCall(call);
        if (!transaction.getLendableAccesses().isEmpty()) {
            prefetcher.recordLendableAccess();
        }
    }

    public void queueExport(ClientConnection connection, ExportFrame frame, long nowNs) {
        exports.queueCall(connection, frame, nowNs);
    }

    public boolean canStartExport() {
        return exports.canStartCall();
    }

    public void runExportQuantum() {
        exports.runQuantum(catalog);
    }

    /** Returns when {@link #beginSlice} should next look for exports that can continue, or Long.MAX_VALUE. */
    public long getExportPollNs() {
        return exports.getNextPollNs();
    }

    public boolean canResumeCall() {
        return waiters.getAwakenedCallCount() > 0 || requests.hasCompletedLookups() || versionLookups.hasCompletions();
    }

    /**
     * Prefetches the next callCount awakened calls. It also groups them by function, since the code of two functions
     * exceeds the instruction cache.
     */
    public void prepareAwakenedCalls(int callCount) {
        if (waiters.getAwakenedCallCount() == 0) {
            return;
        }
        prefetcher.prefetchAwakenedCalls(waiters, callCount);
        if (waiters.getAwakenedCall(0) instanceof ClientCall first) {
            waiters.partitionAwakenedCalls(
                    callCount, waiter -> waiter instanceof ClientCall call && call.function == first.function);
        }
    }

    /** Continues one call whose row or disk lookup has arrived. */
    public void resumeCall(long nowNs) {
        Call call;
        if (requests.hasCompletedLookups()) {
            call = requests.finishDiskLookup();
        } else if (versionLookups.hasCompletions()) {
            call = versionLookups.finishLookup();
        } else {
            call = (Call) waiters.takeAwakenedCall();
        }
        if (call != null) {
            continueCall(call, nowNs);
        }
    }

    private void continueCall(Call call, long nowNs) {
        if (call instanceof ClientCall clientCall && clientCall.catalog != catalog) {
            restartCall(clientCall);
            return;
        }
        if (call instanceof DueCall dueCall && !dueCall.isDequeued) {
            dueCall.isDequeued = true;
            queuedDueCallCount--;
        }
        if (call.ownershipEpoch != ownership.getEpoch()) {
            // A range has moved meanwhile, so the call's pins may be void, and its request may have run elsewhere.
            parkedCalls.removeCall(call);
            if (call instanceof ClientCall clientCall) {
                dispatchClientCall(clientCall);
                return;
            }
        } else if (call instanceof ClientCall clientCall && isAbandonedWithoutRows(clientCall, nowNs)) {
            refuseCall(clientCall, "the call timed out while it waited for rows of other shards");
            return;
        } else if (!loans.acquireRows(call)) {
            return;
        }
        call.ownershipEpoch = ownership.getEpoch();
        switch (call) {
            case ClientCall clientCall -> {
                if (clientCall.function.isReadOnly() || requests.checkTimestamp(clientCall)) {
                    executeClientCall(clientCall);
                } else {
                    parkedCalls.removeCall(call);
                }
            }
            case DueCall dueCall -> scheduler.executePaced(dueCall, due -> dueCalls.executeCall(due, catalog));
            case ExportCall exportCall -> exports.resumeCall(exportCall);
        }
    }

    /** Returns when {@link #queueDueCalls} should next run, or Long.MAX_VALUE if other events will prompt it. */
    public long getDueCallStartNs() {
        return queuedDueCallCount < MAX_QUEUED_DUE_CALLS
                        && parkedCalls.hasCapacityForDueCalls()
                        && (!writeLimits.isDiskFull() || writeLimits.acceptsDeletions())
                ? scheduler.getNextStartNs()
                : Long.MAX_VALUE;
    }

    /** Queues up to maxCallCount scheduled calls whose time has come, for {@link #resumeCall}. */
    public void queueDueCalls(int maxCallCount) {
        List<DueCall> calls = scheduler.takeDueCalls(maxCallCount, ownership::isServed);
        queuedDueCallCount += calls.size();
        calls.forEach(waiters::wakeCall);
    }

    /** Returns the least time that a parked call must see to finish, or Long.MAX_VALUE. */
    public long getPlannedTimeMs() {
        return starvingCalls.getPlannedTimeMs();
    }

    public FailingCalls getFailingScheduledCalls() {
        return scheduler.getFailingCalls();
    }

    public int getParkedCallCount() {
        return parkedCalls.getCallCount();
    }

    /** Answers every waiting call at once with error, because this leader will never execute it. */
    public void refuseWaitingCalls(int shardId, CallError error) {
        List<Call> calls = new ArrayList<>(parkedCalls.getExportCalls());
        calls.addAll(requests.listWaitingCalls());
        calls.addAll(decodedCalls.listCalls());
        calls.addAll(exports.listQueuedCalls());
        ReplyBuffer replies = new ReplyBuffer(shardId);
        byte[] reply = error.encodeReply();
        for (Call call : calls) {
            for (Caller caller : call.getCallers()) {
                replies.addReply(caller.connection(), caller.callId(), reply, 0, reply.length);
            }
        }
        replies.sendReplies();
    }

    /** Such a call would delay the calls behind it by further loans, although nobody waits for its result. */
    private boolean isAbandonedWithoutRows(ClientCall call, long nowNs) {
        return nowNs > call.abandonedNs && loans.needsLoan(call);
    }

    private boolean tryRestoreArguments(ClientCall call) {
        return decoder.tryRestoreArguments(call);
    }

    private void answerProgressQuery(Caller caller, long partitionHash) {
        byte[] reply = homes.isServed(partitionHash)
                ? requests.describeProgress(catalog.getVersion()).encodeReply()
                : createRedirect(partitionHash).encodeReply();
        requests.sendReply(caller, reply, 0, reply.length);
    }

    /** Replaces call with a new one for each of its callers, as if they had just arrived. */
    private void restartCall(ClientCall call) {
        parkedCalls.removeCall(call);
        requests.withdrawCall(call);
        for (Caller caller : call.getCallers()) {
            ClientCall newCall = new ClientCall();
            if (decoder.decodeCall(newCall, catalog, caller.connection(), call.createFrame(caller), call.arrivalNs)) {
                newCall.startNs = call.startNs;
                newCall.abandonedNs = call.abandonedNs;
                requests.hashRequest(newCall);
                dispatchClientCall(newCall);
            }
        }
    }

    private void dispatchClientCall(ClientCall call) {
        call.ownershipEpoch = ownership.getEpoch();
        call.isCompared = false;
        if (call.isLookup()) {
            versionLookups.cancelAttempt(call);
        }
        if (!homes.isServed(call.partitionHash)) {
            requests.failCall(call, createRedirect(call.partitionHash));
        } else if (call.function.isReadOnly() || requests.admitCall(call)) {
            executeClientCall(call);
        }
    }

    private CallError createRedirect(long partitionHash) {
        return new CallError(
                ErrorCode.UNAVAILABLE,
                Outcome.NOT_APPLIED,
                ownership.isRestoring()
                        ? "the cluster is being restored from a backup"
                        : ownership.isSuspended()
                                ? "the shard has yet to rule out a loss of commits; see 'hotshard status'"
                                : "the partition is moving or has moved",
                REDIRECT_DELAY_MS,
                Frames.NO_NODE,
                directory.get().getVersion(),
                ownership.findRedirect(partitionHash));
    }

    private void executeClientCall(ClientCall call) {
        if (call.comparison != null && !call.isCompared) {
            versionLookups.startLookup(call, call.comparison);
            return;
        }
        if (call.arguments instanceof InvalidCall invalidCall && !invalidCall.isFinal()) {
            requests.failCall(call, invalidCall.createError());
            return;
        }
        String refusal = call.function.isReadOnly() ? null : logRefusal;
        if (refusal != null && (!acceptsDeletions || call.arguments instanceof InvalidCall)) {
            refuseCall(call, refusal);
            return;
        }
        if (refusal == null && call.hasLoanPredictor && !call.waiting && tryParkBeforeExecution(call)) {
            return;
        }
        if (call.arguments == null && !decoder.tryRestoreArguments(call)) {
            restartCall(call);
            return;
        }
        Requests.startResult(result, homes.getResultEpoch(call.partitionHash), call.fingerprint);
        if (call.arguments instanceof InvalidCall invalidCall) {
            result.writeBytes(invalidCall.createError().encodeReply());
            requests.completeCall(call, result);
            return;
        }
        Status status = clientRunner.runFunction(call, result);
        predictor.recordExecution(call, transaction);
        if (transaction.getLendableAccesses().hasMissingRows()) {
            if (refusal == null) {
                parkClientCall(call);
            } else {
                // A loan is logged even if its call is then refused.
                refuseCall(call, refusal);
            }
            return;
        }
        if (status == Status.INTERRUPTED) {
            refuseCall(
                    call,
                    "function " + call.function
                            + " exceeded its time limit too often or on a cold start, or is blocking a node");
            return;
        }
        if (status == Status.REFUSED) {
            requests.refuseCall(call, result);
            parkedCalls.removeCall(call);
            return;
        }
        if (refusal != null && (status != Status.OK || writeApplier.measureLocalGrowthBytes() >= 0)) {
            refuseCall(call, refusal);
            return;
        }
        if (status == Status.OK) {
            refusal = writeApplier.findGrowthRefusal(growthRefusal);
            if (refusal != null) {
                refuseCall(call, refusal);
                return;
            }
            CallGate lockGate = starvingCalls.findLockGate(call);
            if (lockGate != null) {
                markWaiting(call);
                starvingCalls.parkForLock(call, lockGate);
                return;
            }
            writeApplier.applyWrites();
        }
        requests.completeCall(call, result);
        parkedCalls.removeCall(call);
    }

    /** Saves the execution that would only find out which rows are missing. */
    private boolean tryParkBeforeExecution(ClientCall call) {
        RowKeys keys = predictor.predictLendableRows(call);
        if (keys == null || !parkedCalls.tryParkForPredictedRows(call, keys)) {
            return false;
        }
        requests.markWaiting(call);
        return true;
    }

    private void parkClientCall(ClientCall call) {
        OptionalInt fullShardId = parkedCalls.findShardWithoutCapacity(call, transaction.getLendableAccesses());
        if (fullShardId.isPresent()) {
            refuseCall(call, "too many calls are waiting for rows from shard " + fullShardId.getAsInt());
            return;
        }
        ColdAccesses accesses = transaction.getColdAccesses();
        call.setHintedRow(accesses.homeTableId, accesses.homeFirstKey, accesses.homeSecondKey);
        markWaiting(call);
        starvingCalls.parkCall(call, argumentDecoder);
    }

    private void markWaiting(ClientCall call) {
        requests.markWaiting(call);
        // The function may have changed them.
        call.arguments = null;
    }

    private void refuseCall(ClientCall call, String reason) {
        requests.failCall(call, Requests.createOverloadError(reason));
        parkedCalls.removeCall(call);
    }
}
