package io.hotshard.engine.execution;

import io.hotshard.engine.call.CallState;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.loan.CallGate;
import io.hotshard.engine.loan.RowKeys;
import io.hotshard.engine.request.RequestDeduplicator;
import io.hotshard.engine.transaction.ColdAccesses;
import io.hotshard.engine.transaction.Transaction;
import java.util.OptionalInt;
import java.util.function.Predicate;

/** Parks the calls of clients that need rows of other shards or the partition lock, within the limits of {@link ParkedCalls}. */
final class ClientCallParker {
    private final RequestDeduplicator requests;
    private final Transaction transaction;
    private final ParkedCalls parkedCalls;
    private final StarvingCalls starvingCalls;
    private final Predicate<ClientCall> argumentDecoder;

    ClientCallParker(
            RequestDeduplicator requests,
            Transaction transaction,
            ParkedCalls parkedCalls,
            StarvingCalls starvingCalls,
            Predicate<ClientCall> argumentDecoder) {
        this.requests = requests;
        this.transaction = transaction;
        this.parkedCalls = parkedCalls;
        this.starvingCalls = starvingCalls;
        this.argumentDecoder = argumentDecoder;
    }

    /** Saves the execution that would only find out which rows are missing. Returns whether call was parked. */
    boolean tryParkBeforeExecution(ClientCall call, AccessPredictor predictor) {
        RowKeys keys = predictor.predictLendableRows(call);
        if (keys == null || !parkedCalls.tryParkForPredictedRows(call, keys)) {
            return false;
        }
        requests.registerWaitingCall(call);
        call.transitionTo(CallState.AWAITING_PREDICTED_ROWS);
        return true;
    }

    /** Parks or refuses call, whose execution has just missed a row. */
    void parkForMissingRows(ClientCall call) {
        OptionalInt fullShardId = parkedCalls.findShardWithoutCapacity(call, transaction.getLendableAccesses());
        if (fullShardId.isPresent()) {
            refuseCall(call, "too many calls are waiting for rows from shard " + fullShardId.getAsInt());
            return;
        }
        ColdAccesses accesses = transaction.getColdAccesses();
        call.setHintedRow(accesses.homeTableId, accesses.homeFirstKey, accesses.homeSecondKey);
        registerExecutedCall(call);
        starvingCalls.parkCall(call, argumentDecoder);
    }

    /** Returns whether call, whose execution has just succeeded, was parked because another call holds the lock. */
    boolean tryParkForLock(ClientCall call) {
        CallGate lockGate = starvingCalls.findLockGate(call);
        if (lockGate == null) {
            return false;
        }
        registerExecutedCall(call);
        starvingCalls.parkForLock(call, lockGate);
        return true;
    }

    /** Answers call with OVERLOADED, and releases its rows. */
    void refuseCall(ClientCall call, String reason) {
        requests.failCall(call, RequestDeduplicator.createOverloadError(reason));
        parkedCalls.removeCall(call);
    }

    private void registerExecutedCall(ClientCall call) {
        requests.registerWaitingCall(call);
        call.dropMutableArguments();
    }
}
