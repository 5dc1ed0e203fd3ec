package io.hotshard.engine.execution;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.InvalidCall;
import io.hotshard.engine.context.WriteLimits;
import io.hotshard.engine.request.Requests;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.engine.transaction.FunctionRunner.Status;
import io.hotshard.engine.transaction.Transaction;
import io.hotshard.engine.transaction.WriteApplier;
import org.jspecify.annotations.Nullable;

/** Executes the admitted calls of clients, and stores their results within the shard's {@link WriteLimits}. */
final class ClientCallRunner {
    private final Requests requests;
    private final CallDecoder decoder;
    private final HomePartitionCache homes;
    private final Transaction transaction;
    private final WriteApplier writeApplier;
    private final ParkedCalls parkedCalls;
    private final ClientCallParker parker;
    private final IdOrderingRunner<ClientCall> runner;
    private final ByteWriter result = new ByteWriter();
    private AccessPredictor predictor;

    // These are constant during a slice.
    private @Nullable String logRefusal;
    private @Nullable String growthRefusal;
    private boolean acceptsDeletions;

    ClientCallRunner(
            FunctionRunner functionRunner,
            AccessPredictor predictor,
            Requests requests,
            CallDecoder decoder,
            HomePartitionCache homes,
            Transaction transaction,
            WriteApplier writeApplier,
            ParkedCalls parkedCalls,
            ClientCallParker parker) {
        this.requests = requests;
        this.decoder = decoder;
        this.homes = homes;
        this.transaction = transaction;
        this.writeApplier = writeApplier;
        this.parkedCalls = parkedCalls;
        this.parker = parker;
        this.runner = new IdOrderingRunner<>(functionRunner, transaction, decoder::tryRestoreArguments);
        this.predictor = predictor;
    }

    AccessPredictor getPredictor() {
        return predictor;
    }

    void setPredictor(AccessPredictor newPredictor) {
        predictor = newPredictor;
    }

    void beginSlice(@Nullable String logRefusal, @Nullable String growthRefusal, boolean acceptsDeletions) {
        this.logRefusal = logRefusal;
        this.growthRefusal = growthRefusal;
        this.acceptsDeletions = acceptsDeletions;
    }

    /**
     * Answers or parks call, whose request has no stored result. Returns false, and does neither, if its arguments no longer
     * decode as they did before it waited.
     */
    boolean tryExecuteCall(ClientCall call) {
        if (call.isCancellation()) {
            storeCancellation(call);
            return true;
        }
        if (call.arguments instanceof InvalidCall invalidCall) {
            refuseInvalidCall(call, invalidCall);
            return true;
        }
        String refusal = call.function.isReadOnly() ? null : logRefusal;
        if (refusal != null && !acceptsDeletions) {
            parker.refuseCall(call, refusal);
            return true;
        }
        if (refusal == null
                && call.hasLoanPredictor
                && !call.hasWaited()
                && parker.tryParkBeforeExecution(call, predictor)) {
            return true;
        }
        if (call.arguments == null && !decoder.tryRestoreArguments(call)) {
            return false;
        }
        Requests.startResult(result, homes.getResultEpoch(call.partitionHash), call.fingerprint);
        Status status = runner.runFunction(call, result);
        predictor.recordExecution(call, transaction);
        finishExecution(call, status, refusal);
        return true;
    }

    /** With a logRefusal, only an execution that shrinks the rows commits. */
    private void finishExecution(ClientCall call, Status status, @Nullable String logRefusal) {
        if (transaction.getLendableAccesses().hasMissingRows()) {
            if (logRefusal == null) {
                parker.parkForMissingRows(call);
            } else {
                // A loan is logged even if its call is then refused.
                parker.refuseCall(call, logRefusal);
            }
        } else if (status == Status.INTERRUPTED) {
            parker.refuseCall(
                    call,
                    "function " + call.function
                            + " exceeded its time limit too often or on a cold start, or is blocking a node");
        } else if (status == Status.REFUSED) {
            requests.refuseCall(call, result);
            parkedCalls.removeCall(call);
        } else if (logRefusal != null && (status != Status.OK || writeApplier.measureLocalGrowthBytes() >= 0)) {
            parker.refuseCall(call, logRefusal);
        } else if (status != Status.OK || tryApplyWrites(call)) {
            requests.completeCall(call, result);
            parkedCalls.removeCall(call);
        }
    }

    /** Returns false if call was refused or parked instead. */
    private boolean tryApplyWrites(ClientCall call) {
        String refusal = writeApplier.findGrowthRefusal(growthRefusal);
        if (refusal != null) {
            parker.refuseCall(call, refusal);
            return false;
        }
        if (parker.tryParkForLock(call)) {
            return false;
        }
        writeApplier.applyWrites();
        return true;
    }

    private void storeCancellation(ClientCall call) {
        if (logRefusal != null) {
            parker.refuseCall(call, logRefusal);
            return;
        }
        Requests.startResult(result, homes.getResultEpoch(call.partitionHash), call.fingerprint);
        requests.storeCancellation(call, result);
    }

    private void refuseInvalidCall(ClientCall call, InvalidCall invalidCall) {
        if (!invalidCall.isFinal()) {
            requests.failCall(call, invalidCall.createError());
        } else if (logRefusal != null) {
            parker.refuseCall(call, logRefusal);
        } else {
            Requests.startResult(result, homes.getResultEpoch(call.partitionHash), call.fingerprint);
            result.writeBytes(invalidCall.createError().encodeReply());
            requests.completeCall(call, result);
        }
    }
}
