package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.api.RequestId;
import io.hotshard.engine.call.Caller;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.context.EngineContext;
import io.hotshard.engine.request.RequestDeduplicator;
import io.hotshard.engine.statistics.CallStatistics;
import io.hotshard.engine.transaction.Transaction;
import io.hotshard.protocol.CallFrame;
import java.util.List;

/** Decodes the new calls of clients in groups, prefetches what they will access, and passes each to {@link CallAdmission}. */
final class CallIntake {
    private final CallDecoder decoder;
    private final RequestDeduplicator requests;
    private final CallPrefetcher prefetcher;
    private final CallAdmission admission;
    private final Transaction transaction;
    private final CallStatistics statistics;
    private final LookaheadDecoder lookaheadDecoder;
    private final DecodedCalls decodedCalls = new DecodedCalls();
    private Catalog catalog;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    CallIntake(
            EngineContext context,
            CallDecoder decoder,
            RequestDeduplicator requests,
            CallPrefetcher prefetcher,
            CallAdmission admission,
            Transaction transaction,
            CallStatistics statistics) {
        this.decoder = decoder;
        this.requests = requests;
        this.prefetcher = prefetcher;
        this.admission = admission;
        this.transaction = transaction;
        this.statistics = statistics;
        this.lookaheadDecoder = new LookaheadDecoder(context.decoderThread(), context.clock());
        this.catalog = context.catalog();
    }

    void updateCatalog(Catalog newCatalog) {
        catalog = newCatalog;
    }

    void endSlice() {
        decodedCalls.releaseFreeSlots();
        lookaheadDecoder.removeFinishedFrames();
    }

    void decodeAhead(ClientConnection connection, CallFrame frame) {
        lookaheadDecoder.offerFrame(catalog, connection, frame);
    }

    void decodeCall(ClientConnection connection, CallFrame frame, long arrivalNs) {
        prefetchSink = frame.prefetchCalls();
        int functionId = frame.getFunctionId();
        if (functionId == CallFrame.PROGRESS_FUNCTION_ID) {
            admission.answerProgressQuery(new Caller(connection, frame.getCallId()), frame.getPartitionHash());
            return;
        }
        if (functionId == CallFrame.CONFIRM_EXPIRY_FUNCTION_ID) {
            long timestampMs = RequestId.getTimestampMs(frame.getRequestIdHigh());
            admission.answerExpiryConfirmation(
                    new Caller(connection, frame.getCallId()), frame.getPartitionHash(), timestampMs);
            return;
        }
        ClientCall call = decodedCalls.getReusableCall();
        Lookahead lookahead = lookaheadDecoder.selectLookahead(catalog, connection, frame);
        if (decoder.decodeCall(call, catalog, connection, frame, arrivalNs, lookahead)) {
            requests.hashRequest(call);
            decodedCalls.addCall(call);
        }
    }

    void prefetchDecodedCalls(AccessPredictor predictor) {
        prefetcher.prefetchNewCalls(decodedCalls, predictor);
    }

    int countDecodedCalls() {
        return decodedCalls.getCallCount();
    }

    List<ClientCall> listDecodedCalls() {
        return decodedCalls.listCalls();
    }

    void startDecodedCall() {
        ClientCall call = decodedCalls.takeCall();
        call.startNs = statistics.getTimeNs();
        if (call.isValid() && call.catalog == catalog) {
            statistics.sampleCall(call.function, call.partitionHash);
        }
        admission.startCall(call);
        if (!transaction.getLendableAccesses().isEmpty()) {
            prefetcher.recordLendableAccess();
        }
    }
}
