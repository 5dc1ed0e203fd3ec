package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.batch.ReplyBuffer;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.call.Caller;
import io.hotshard.engine.call.ExecutorCall;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.context.EngineContext;
import io.hotshard.engine.context.WriteLimits;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.engine.loan.LoanManager;
import io.hotshard.engine.move.Ownership;
import io.hotshard.engine.request.RequestDeduplicator;
import io.hotshard.engine.scheduling.FailingCalls;
import io.hotshard.engine.scheduling.Scheduler;
import io.hotshard.engine.statistics.CallStatistics;
import io.hotshard.engine.transaction.DeletionAdmission;
import io.hotshard.engine.transaction.DeletionLimit;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.engine.transaction.RowCache;
import io.hotshard.engine.transaction.Transaction;
import io.hotshard.engine.transaction.WriteApplier;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Runs a leader's calls one at a time, and never waits. A call ends with its effects and its reply in the open batch;
 * or it touches a row that is elsewhere, has no effect, and is parked.
 *
 * <p>This class connects the stages and gives the leader one interface to them. A client's call passes through
 * {@link CallIntake}, {@link CallAdmission} and {@link ClientCallRunner}. If it needs rows of other shards,
 * {@link ClientCallParker} parks it and {@link CallResumer} continues it.
 */
public final class Executor {
    private final FunctionRunner runner;
    private final ShardMetadata metadata;
    private final LoanManager loans;
    private final WriteLimits writeLimits;
    private final CallStatistics statistics;
    private final Ownership ownership;
    private final HomePartitionCache homes;
    private final SlowCallDetector slowCalls;
    private final RequestDeduplicator requests;
    private final CallDecoder decoder;
    private final Scheduler scheduler;
    private final ParkedCalls parkedCalls;
    private final StarvingCalls starvingCalls;
    private final RowCache rowCache;
    private final Transaction transaction;
    private final CallIntake intake;
    private final CallAdmission admission;
    private final ClientCallRunner clientCalls;
    private final DueCallExecutor dueCalls;
    private final ExportExecutor exports;
    private final CallResumer resumer;
    private Catalog catalog;
    private int observedEpoch;

    public Executor(
            EngineContext context,
            Supplier<Directory> directory,
            CommitPipeline pipeline,
            ShardMetadata metadata,
            Ownership ownership,
            LoanManager loans,
            CallStatistics statistics) {
        this.catalog = context.catalog();
        this.metadata = metadata;
        this.runner = new FunctionRunner(context.clock());
        RowStore rows = context.store().getRows();
        this.loans = loans;
        this.writeLimits = context.writeLimits();
        this.statistics = statistics;
        this.ownership = ownership;
        this.requests = new RequestDeduplicator(context, pipeline, metadata, statistics);
        CallPrefetcher prefetcher = new CallPrefetcher(rows, context.store().getResults(), requests, ownership);
        this.decoder = new CallDecoder(
                runner,
                (caller, reply) -> requests.sendReply(caller, reply, 0, reply.length),
                statistics::countPausedRead,
                context.clusterVersion(),
                false);
        this.scheduler = new Scheduler(
                context.shardId(),
                context.clock(),
                runner,
                pipeline.getEffects(),
                metadata,
                statistics,
                ownership::isServed);
        this.homes = new HomePartitionCache(ownership);
        this.slowCalls = new SlowCallDetector(requests, loans);
        PartitionLock lock = new PartitionLock();
        this.parkedCalls = new ParkedCalls(loans, context.heap(), lock);
        this.rowCache = new RowCache(pipeline.getEffects());
        DeletionLimit deletionLimit = new DeletionLimit(pipeline.getEntryLimits(), pipeline.getEffects());
        this.transaction = new Transaction(rows, metadata, loans, scheduler, rowCache, deletionLimit);
        DeletionAdmission deletions = new DeletionAdmission(
                transaction, deletionLimit, pipeline, context.heap().openLease(HeapPool.BATCHES));
        IdDependentKeys idDependentKeys = new IdDependentKeys(context.clock(), metadata, runner, transaction, loans);
        this.starvingCalls = new StarvingCalls(
                context.clock(), runner, transaction, metadata, loans, parkedCalls, lock, idDependentKeys);
        WriteApplier writeApplier = new WriteApplier(
                transaction.getAccessSet(), transaction.getLendableAccesses(), pipeline.getEffects(), rowCache);
        ClientCallParker parker =
                new ClientCallParker(requests, transaction, parkedCalls, starvingCalls, decoder::tryRestoreArguments);
        AccessPredictor predictor = new AccessPredictor(catalog, metadata::getLastId);
        this.clientCalls = new ClientCallRunner(
                idDependentKeys,
                predictor,
                requests,
                decoder,
                homes,
                transaction,
                writeApplier,
                deletions,
                parkedCalls,
                parker);
        this.admission = new CallAdmission(
                catalog,
                directory,
                ownership,
                homes,
                requests,
                decoder,
                parkedCalls,
                parker,
                clientCalls,
                context.clock());
        this.intake = new CallIntake(context, decoder, requests, prefetcher, admission, transaction, statistics);
        this.dueCalls = new DueCallExecutor(
                idDependentKeys,
                transaction,
                writeApplier,
                deletions,
                scheduler,
                ownership,
                parkedCalls,
                starvingCalls,
                statistics);
        this.exports = new ExportExecutor(
                context, pipeline, rowCache, ownership, loans, parkedCalls, requests, admission::createRedirect);
        this.resumer = new CallResumer(
                loans, ownership, parkedCalls, prefetcher, admission, parker, scheduler, dueCalls, exports);
    }

    /** Applies to every execution from now on, also of the calls that are decoded or parked. */
    public void updateCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        intake.updateCatalog(newCatalog);
        admission.updateCatalog(newCatalog);
        clientCalls.setPredictor(new AccessPredictor(newCatalog, metadata::getLastId));
        scheduler.retryFailedCalls();
    }

    /** Returns whether an execution of this slice took far longer than a time slice. */
    public boolean hasOverrun() {
        return runner.hasOverrun();
    }

    /** Returns the least time at which a parked call has planned to execute, or Long.MAX_VALUE. */
    public long getPlannedTimeMs() {
        return starvingCalls.getPlannedTimeMs();
    }

    public void beginSlice(boolean canExecute) {
        String logRefusal = writeLimits.getLogRefusal();
        clientCalls.beginSlice(logRefusal, writeLimits.getGrowthRefusal(), writeLimits.acceptsDeletions());
        dueCalls.setDiskRefusal(writeLimits.isDiskFull() ? logRefusal : null);
        dueCalls.resumeDeletions(statistics.getTimeNs());
        homes.forgetPartition();
        starvingCalls.runTimers();
        dueCalls.resumeWaitingCalls();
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
        intake.endSlice();
        dueCalls.resumeWaitingCalls();
    }

    /** Drops each buffer and cache that holds more than maxBytes. No function may be running. */
    public void trimBuffers(int maxBytes) {
        rowCache.trimCache(maxBytes);
        transaction.trimBuffers(maxBytes);
        clientCalls.trimBuffer(maxBytes);
        dueCalls.trimBuffer(maxBytes);
        exports.trimBuffer(maxBytes);
        scheduler.trimBuffer(maxBytes);
        requests.trimBuffer(maxBytes);
    }

    /** Until this call, the store and the open batch can lack the latest values of hot and borrowed rows. */
    public void flushWrites() {
        rowCache.flush();
        loans.flushReturns();
    }

    /** Announces a frame whose calls will be passed to {@link #decodeCall}, unless they are refused. */
    public void decodeAhead(ClientConnection connection, CallFrame frame) {
        intake.decodeAhead(connection, frame);
    }

    /** Queues the current call of frame for {@link #startDecodedCall}, or answers it if it is invalid. */
    public void decodeCall(ClientConnection connection, CallFrame frame, long arrivalNs) {
        intake.decodeCall(connection, frame, arrivalNs);
    }

    public void prefetchDecodedCalls() {
        intake.prefetchDecodedCalls(clientCalls.getPredictor());
    }

    public int countDecodedCalls() {
        return intake.countDecodedCalls();
    }

    public void startDecodedCall() {
        intake.startDecodedCall();
        loans.limitUnloggedBytes();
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
        return resumer.hasAwakenedCalls() || admission.hasCompletedLookups();
    }

    /** See {@link CallResumer#prepareAwakenedCalls}. */
    public void prepareAwakenedCalls(int callCount) {
        resumer.prepareAwakenedCalls(callCount);
    }

    /** Continues one call whose row or disk lookup has arrived. */
    public void resumeCall(long nowNs) {
        if (admission.hasCompletedLookups()) {
            admission.finishLookup();
        } else {
            resumer.resumeNextCall(catalog, nowNs);
        }
        loans.limitUnloggedBytes();
    }

    /** Returns when {@link #startDueCall} should next run, or Long.MAX_VALUE if other events will prompt it. */
    public long getDueCallStartNs() {
        return !writeLimits.isDiskFull() || writeLimits.acceptsDeletions()
                ? scheduler.getNextStartNs()
                : Long.MAX_VALUE;
    }

    /** Executes the next scheduled call whose time has come, or continues the search for it. */
    public void startDueCall(long nowNs) {
        resumer.startDueCall(catalog, nowNs);
        loans.limitUnloggedBytes();
    }

    public FailingCalls getFailingScheduledCalls() {
        return scheduler.getFailingCalls();
    }

    public void checkInvariants() {
        parkedCalls.checkInvariants();
    }

    public int getParkedCallCount() {
        return parkedCalls.getCallCount();
    }

    /** Answers every waiting call at once with error, because this leader will never execute it. */
    public void refuseWaitingCalls(int shardId, CallError error) {
        List<ExecutorCall> calls = new ArrayList<>(parkedCalls.getExportCalls());
        calls.addAll(requests.listWaitingCalls());
        calls.addAll(intake.listDecodedCalls());
        calls.addAll(exports.listQueuedCalls());
        ReplyBuffer replies = new ReplyBuffer(shardId);
        byte[] reply = error.encodeReply();
        for (ExecutorCall call : calls) {
            for (Caller caller : call.getCallers()) {
                replies.addReply(caller.connection(), caller.callId(), reply, 0, reply.length);
            }
        }
        replies.sendReplies();
    }
}
