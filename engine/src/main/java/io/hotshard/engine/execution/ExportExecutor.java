package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.batch.ReplyBuffer;
import io.hotshard.engine.call.CallState;
import io.hotshard.engine.call.Caller;
import io.hotshard.engine.call.ExportPageCall;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.context.EngineContext;
import io.hotshard.engine.export.ExportPage;
import io.hotshard.engine.export.ExportQueue;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.RowKey;
import io.hotshard.engine.loan.LoanManager;
import io.hotshard.engine.move.Ownership;
import io.hotshard.engine.request.RequestDeduplicator;
import io.hotshard.engine.transaction.RowCache;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.storage.rows.RowStore;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Answers the requests for pages of a table. */
final class ExportExecutor {
    /** The fixed cost of a page, in visited rows. */
    private static final int PAGE_COST_ROWS = 32;

    private static final int MAX_PARKED_CALLS = 4096;

    private final RowStore rows;
    private final CommitPipeline pipeline;
    private final ExportQueue queue;
    private final ReplyBuffer refusals;
    private final Consumer<ExportPageCall> onTimeout = this::refuseOverdueCall;
    private final RowCache rowCache;
    private final Ownership ownership;
    private final LoanManager loans;
    private final ParkedCalls parkedCalls;
    private final RequestDeduplicator requests;
    private final LongFunction<CallError> redirectFactory;
    private final ByteWriter result = new ByteWriter();
    private int quantumRowCount;

    ExportExecutor(
            EngineContext context,
            CommitPipeline pipeline,
            RowCache rowCache,
            Ownership ownership,
            LoanManager loans,
            ParkedCalls parkedCalls,
            RequestDeduplicator requests,
            LongFunction<CallError> redirectFactory) {
        this.rows = context.store().getRows();
        this.pipeline = pipeline;
        this.queue = new ExportQueue(pipeline, context.heap());
        this.refusals = new ReplyBuffer(context.shardId());
        this.rowCache = rowCache;
        this.ownership = ownership;
        this.loans = loans;
        this.parkedCalls = parkedCalls;
        this.requests = requests;
        this.redirectFactory = redirectFactory;
    }

    void queueCall(ClientConnection connection, ExportFrame frame, long nowNs) {
        ExportPageCall call = new ExportPageCall(new Caller(connection, frame.callId()), frame, nowNs);
        if (!queue.offerCall(call)) {
            refuseCall(call, "too many pages of exports are queued");
        }
    }

    void pollConnections(long nowNs) {
        queue.pollConnections(nowNs, onTimeout);
    }

    long getNextPollNs() {
        return queue.getNextPollNs();
    }

    boolean canStartCall() {
        return queue.canTakeCall();
    }

    List<ExportPageCall> listQueuedCalls() {
        return queue.listCalls();
    }

    /** Executes queued calls for about as long as one full page takes. */
    void runQuantum(Catalog catalog) {
        quantumRowCount = 0;
        while (quantumRowCount < ExportPage.MAX_VISITED_ROWS && queue.canTakeCall() && !pipeline.isOpenBatchFull()) {
            quantumRowCount += PAGE_COST_ROWS;
            ExportPageCall call = queue.takeCall();
            call.transitionTo(CallState.RUNNING);
            if (!isKnownTable(catalog, call.startKey.tableId())) {
                String message = "no table has tableId=" + call.startKey.tableId();
                failCall(call, new CallError(ErrorCode.INVALID_ARGUMENT, Outcome.NOT_APPLIED, message));
            } else {
                executeCall(call);
            }
        }
    }

    /** The rows of a table remain after a rollback or a deploy has removed it. */
    private static boolean isKnownTable(Catalog catalog, int tableId) {
        return catalog.findTable(tableId) != null
                || catalog.getHistory().stream()
                        .flatMap(schema -> schema.tables().stream())
                        .anyMatch(table -> table.id() == tableId);
    }

    /** Continues a call whose lent row has returned. */
    void resumeCall(ExportPageCall call) {
        if (queue.canSendPage(call)) {
            executeCall(call);
        } else {
            parkedCalls.removeCall(call);
            call.transitionTo(CallState.QUEUED);
            queue.requeueCall(call);
        }
    }

    void trimBuffer(int maxBytes) {
        result.clearAndTrim(maxBytes);
    }

    private void refuseOverdueCall(ExportPageCall call) {
        refuseCall(call, "the page timed out in the shard's queue");
    }

    /** A refusal reveals no state, so it waits in no batch. */
    private void refuseCall(ExportPageCall call, String reason) {
        byte[] reply = RequestDeduplicator.createOverloadError(reason).encodeReply();
        refusals.addReply(call.caller.connection(), call.caller.callId(), reply, 0, reply.length);
        refusals.sendReplies();
        call.markEnded();
    }

    private void failCall(ExportPageCall call, CallError error) {
        requests.failCaller(call.caller, error);
        call.markEnded();
    }

    private void executeCall(ExportPageCall call) {
        long startHash = call.startKey.partitionHash();
        if (!ownership.isServed(startHash)) {
            failCall(call, redirectFactory.apply(startHash));
            return;
        }
        // The stored value of a lent row may be stale, so a page ends before one, or else waits for it.
        KeyInterval lentKey = loans.findFirstLentKey(call.startKey);
        if (lentKey != null && lentKey.getMinKey().compareTo(call.startKey) <= 0) {
            if (!call.isParked() && parkedCalls.getExportCalls().size() >= MAX_PARKED_CALLS) {
                refuseCall(call, MAX_PARKED_CALLS + " pages of exports are waiting for lent rows");
                return;
            }
            call.ownershipEpoch = ownership.getEpoch();
            parkedCalls.parkExport(call, lentKey);
            return;
        }
        RowKey endKey = lentKey == null ? null : lentKey.getMinKey();
        long lastHash = Math.min(call.lastHash, ownership.getLastServedHash(startHash));
        if (lastHash < Long.MAX_VALUE && (endKey == null || endKey.partitionHash() > lastHash)) {
            endKey = new RowKey(lastHash + 1, call.startKey.tableId(), Long.MIN_VALUE, Long.MIN_VALUE);
        }
        rowCache.flush();
        result.clear();
        ExportPage page = new ExportPage(call.startKey);
        page.writePage(rows, call.selectedHashes, endKey, result);
        quantumRowCount += page.getVisitedRowCount();
        queue.recordPage(call, result.getLength());
        requests.sendReply(call.caller, result.getArray(), 0, result.getLength());
        call.markEnded();
        parkedCalls.removeCall(call);
    }
}
