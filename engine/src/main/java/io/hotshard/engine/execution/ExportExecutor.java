package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.RowKey;
import io.hotshard.engine.call.Caller;
import io.hotshard.engine.call.ExportCall;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.export.ExportPage;
import io.hotshard.engine.loan.Loans;
import io.hotshard.engine.move.Ownership;
import io.hotshard.engine.request.Requests;
import io.hotshard.engine.transaction.RowCache;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.storage.rows.RowStore;
import java.util.function.LongFunction;

/** Answers the requests for pages of a table. */
final class ExportExecutor {
    private final RowStore rows;
    private final RowCache rowCache;
    private final Ownership ownership;
    private final Loans loans;
    private final ParkedCalls parkedCalls;
    private final Requests requests;
    private final LongFunction<CallError> redirectFactory;
    private final ByteWriter result = new ByteWriter();

    ExportExecutor(
            RowStore rows,
            RowCache rowCache,
            Ownership ownership,
            Loans loans,
            ParkedCalls parkedCalls,
            Requests requests,
            LongFunction<CallError> redirectFactory) {
        this.rows = rows;
        this.rowCache = rowCache;
        this.ownership = ownership;
        this.loans = loans;
        this.parkedCalls = parkedCalls;
        this.requests = requests;
        this.redirectFactory = redirectFactory;
    }

    void startExport(Catalog catalog, ClientConnection connection, ExportFrame frame) {
        Caller caller = new Caller(connection, frame.callId());
        if (catalog.findTable(frame.tableId()) == null) {
            String message = "no table has tableId=" + frame.tableId();
            requests.failCaller(caller, new CallError(ErrorCode.INVALID_ARGUMENT, Outcome.NOT_APPLIED, message));
        } else {
            executeCall(new ExportCall(caller, frame));
        }
    }

    void executeCall(ExportCall call) {
        long startHash = call.startKey.partitionHash();
        if (!ownership.isServed(startHash)) {
            requests.failCaller(call.caller, redirectFactory.apply(startHash));
            return;
        }
        // The stored value of a lent row may be stale, so a page ends before one, or else waits for it.
        RowKey endKey = loans.findFirstLentKey(call.startKey);
        if (call.startKey.equals(endKey)) {
            call.ownershipEpoch = ownership.getEpoch();
            parkedCalls.parkExport(call, call.startKey);
            return;
        }
        long lastHash = Math.min(call.lastHash, ownership.getLastServedHash(startHash));
        if (lastHash < Long.MAX_VALUE && (endKey == null || endKey.partitionHash() > lastHash)) {
            endKey = new RowKey(lastHash + 1, call.startKey.tableId(), Long.MIN_VALUE, Long.MIN_VALUE);
        }
        rowCache.flush();
        result.clear();
        new ExportPage(call.startKey).writePage(rows, endKey, result);
        requests.sendReply(call.caller, result.getArray(), 0, result.getLength());
        parkedCalls.removeCall(call);
    }
}
