package io.hotshard.engine.execution;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.SystemFunctions;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.InvalidCall;
import io.hotshard.engine.context.WriteLimits;
import io.hotshard.engine.request.RequestDeduplicator;
import io.hotshard.engine.transaction.DeletionAdmission;
import io.hotshard.engine.transaction.FunctionRunner.Status;
import io.hotshard.engine.transaction.Transaction;
import io.hotshard.engine.transaction.WriteApplier;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFlags;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Executes the admitted calls of clients, and stores their results within the shard's {@link WriteLimits}. */
final class ClientCallRunner {
    private static final CallError CANCELLATION =
            new CallError(ErrorCode.REQUEST_CANCELLED, Outcome.NOT_APPLIED, "the request was cancelled");

    private final RequestDeduplicator requests;
    private final CallDecoder decoder;
    private final HomePartitionCache homes;
    private final Transaction transaction;
    private final WriteApplier writeApplier;
    private final DeletionAdmission deletions;
    private final ParkedCalls parkedCalls;
    private final ClientCallParker parker;
    private final IdDependentKeys idDependentKeys;
    private final Predicate<ClientCall> argumentDecoder;
    private final ByteWriter result = new ByteWriter();
    private AccessPredictor predictor;

    // These are constant during a slice.
    private @Nullable String logRefusal;
    private @Nullable String growthRefusal;
    private boolean acceptsDeletions;

    ClientCallRunner(
            IdDependentKeys idDependentKeys,
            AccessPredictor predictor,
            RequestDeduplicator requests,
            CallDecoder decoder,
            HomePartitionCache homes,
            Transaction transaction,
            WriteApplier writeApplier,
            DeletionAdmission deletions,
            ParkedCalls parkedCalls,
            ClientCallParker parker) {
        this.requests = requests;
        this.decoder = decoder;
        this.homes = homes;
        this.transaction = transaction;
        this.writeApplier = writeApplier;
        this.deletions = deletions;
        this.parkedCalls = parkedCalls;
        this.parker = parker;
        this.idDependentKeys = idDependentKeys;
        this.argumentDecoder = decoder::tryRestoreArguments;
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
        if (call.needsHomeRecord()) {
            storeReply(call, requests.encodeHomeRecord(call));
            return true;
        }
        if (call.isCancellation()) {
            storeReply(call, CANCELLATION.encodeReply());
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
        requests.startResult(result, homes.getResultEpoch(call.partitionHash), call);
        Status status = idDependentKeys.runFunction(call, argumentDecoder, result);
        predictor.recordExecution(call, transaction);
        finishExecution(call, status, refusal);
        return true;
    }

    void trimBuffer(int maxBytes) {
        result.clearAndTrim(maxBytes);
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
        } else if (logRefusal != null && (status != Status.OK || !isDeletion(call))) {
            parker.refuseCall(call, logRefusal);
        } else if (status != Status.OK || tryApplyWrites(call)) {
            requests.completeCall(call, result);
            parkedCalls.removeCall(call);
        }
    }

    /** A step of a partition's deletion can find nothing to delete, and must still lead to the next. */
    private boolean isDeletion(ClientCall call) {
        return writeApplier.measureLocalGrowthBytes() < 0 || call.function.equals(SystemFunctions.DELETE_ROWS);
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
        if (!deletions.tryAdmitWrites()) {
            parker.refuseCall(call, DeletionAdmission.REFUSAL);
            return false;
        }
        writeApplier.applyWrites();
        return true;
    }

    private void refuseInvalidCall(ClientCall call, InvalidCall invalidCall) {
        if (invalidCall.isFinal() && !call.hasFlag(CallFlags.TRANSCODED)) {
            storeReply(call, invalidCall.createError().encodeReply());
        } else {
            requests.failCall(call, invalidCall.createError());
        }
    }

    /** Makes reply the result of call, which does not execute. */
    private void storeReply(ClientCall call, byte[] reply) {
        if (logRefusal != null) {
            parker.refuseCall(call, logRefusal);
            return;
        }
        requests.startResult(result, homes.getResultEpoch(call.partitionHash), call);
        result.writeBytes(reply);
        requests.completeCall(call, result);
    }
}
