package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.api.FunctionRefusedException;
import io.hotshard.api.Limits;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.api.schema.RefusedRecords;
import io.hotshard.api.schema.ValueSchema;
import io.hotshard.engine.call.Caller;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.ConstructedArguments;
import io.hotshard.engine.call.HomeRole;
import io.hotshard.engine.call.InvalidCall;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.engine.transaction.TransientFailures;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFlags;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.HomeRedirect;
import io.hotshard.protocol.HomeRedirect.Target;
import io.hotshard.protocol.SipFingerprints;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Turns a call's bytes into a {@link ClientCall}, and answers the calls that are misdirected or invalid in any version. */
final class CallDecoder {
    /** Bounds the encoding of arguments that their constructor has expanded. */
    private static final int MAX_CONSTRUCTED_BYTES = 16 * Limits.MAX_ARGUMENT_BYTES;

    private final FunctionRunner runner;
    private final BiConsumer<Caller, byte[]> replySender;
    private final Consumer<TransactionFunction<?, ?>> pausedReadCounter;
    private final IntSupplier clusterVersion;
    /** Whether invalid calls are decoded again, so that they must not use up a function's retries here. */
    private final boolean isSpeculative;

    private final ByteReader argumentReader = new ByteReader();
    private final ByteWriter constructedArguments = new ByteWriter();

    CallDecoder(
            FunctionRunner runner,
            BiConsumer<Caller, byte[]> replySender,
            Consumer<TransactionFunction<?, ?>> pausedReadCounter,
            IntSupplier clusterVersion,
            boolean isSpeculative) {
        this.clusterVersion = clusterVersion;
        this.isSpeculative = isSpeculative;
        this.runner = runner;
        this.replySender = replySender;
        this.pausedReadCounter = pausedReadCounter;
    }

    /** Decodes frame's current call into call. Returns false if it has been answered. */
    boolean decodeCall(
            ClientCall call,
            Catalog catalog,
            ClientConnection connection,
            CallFrame frame,
            long arrivalNs,
            @Nullable Lookahead lookahead) {
        call.readHeader(connection, frame, arrivalNs);
        if (frame.getArgumentLength() > Limits.MAX_ARGUMENT_BYTES) {
            return refuseCall(
                    call, ErrorCode.TOO_LARGE, "the arguments exceed " + Limits.MAX_ARGUMENT_BYTES + " bytes");
        }
        FunctionSignature signature = catalog.findSignature(call.getFunctionId());
        call.signature = signature == null || signature.versions().isEmpty() ? null : signature;
        if (call.signature != null && !tryAssignHomeRole(call, call.signature, frame)) {
            return false;
        }
        TransactionFunction<?, ?> function = signature == null ? null : signature.function();
        if (function != null && function.isBulk() && !connection.isAdministrator()) {
            String message = function + " requires the admin token";
            return deferRefusal(catalog, call, frame, ErrorCode.PERMISSION_DENIED, message);
        }
        if (function == null || function.isInternal() || call.hasFlag(CallFlags.LOOKUP)) {
            boolean isUnchecked = call.getFunctionId() == CallFrame.UNCHECKED_FUNCTION_ID;
            if (isUnchecked && catalog.findSignature((int) call.requestIdLow) != null) {
                replySender.accept(call.getCaller(), CallError.UNCHECKED_FUNCTION.encodeReply());
                return false;
            }
            if (isUnchecked || call.getFunctionId() == CallFrame.DENIED_FUNCTION_ID) {
                return refuseCall(call, ErrorCode.PERMISSION_DENIED, "the token does not allow this function");
            }
            String message = "no function has functionId=" + call.getFunctionId();
            return deferRefusal(catalog, call, frame, ErrorCode.UNKNOWN_FUNCTION, message);
        }
        if (!function.isReadOnly() && !hasRequestId(frame)) {
            return refuseCall(call, ErrorCode.INVALID_REQUEST_ID, "the request ID is not a UUIDv7");
        }
        if (catalog.isPaused(function) && !isCancellationWithChangedHome(call)) {
            return refuseArguments(catalog, call, frame, function, describePause(function), false);
        }
        return (lookahead != null && lookahead.tryBindArguments(call, catalog, function))
                || bindArguments(call, catalog, function, frame);
    }

    /** Only the constructor and the selector can find the result of such a request. The function's body does not run. */
    private static boolean isCancellationWithChangedHome(ClientCall call) {
        FunctionSignature signature = call.signature;
        return call.hasFlag(CallFlags.CANCEL) && signature != null && signature.mayChangeArrayHome();
    }

    private static CallError describePause(TransactionFunction<?, ?> function) {
        return new CallError(
                ErrorCode.FUNCTION_PAUSED, Outcome.NOT_APPLIED, "an operator has paused function " + function);
    }

    /** Returns false if call can need a home record and is not at that partition, and has been redirected there. */
    private boolean tryAssignHomeRole(ClientCall call, FunctionSignature signature, CallFrame frame) {
        if (call.hasFlag(CallFlags.MAY_FORWARD) && clusterVersion.getAsInt() < ClusterVersions.V3) {
            // The restore of release 0.4.0 assumes that a request has one home record.
            call.flags &= ~CallFlags.MAY_FORWARD;
        }
        boolean hasArrayHome = signature.hasArrayHome() && clusterVersion.getAsInt() >= ClusterVersions.V3;
        if (!(signature.hasComputedHome() || hasArrayHome) || signature.readOnly() || !hasRequestId(frame)) {
            return true;
        }
        if (hasArrayHome) {
            return tryAssignArrayHomeRole(call, signature, frame);
        }
        if (call.hasFlag(CallFlags.FOLLOWS_HOME_RECORD)) {
            call.homeRole = HomeRole.RECORDED_HOME;
            return true;
        }
        call.homeRole = HomeRole.RECORD_PARTITION;
        long recordPartitionHash =
                HomeRedirect.hashRecordPartition(signature.id(), call.requestIdHigh, call.requestIdLow);
        return checkPartition(call, Target.RECORD_PARTITION, recordPartitionHash);
    }

    private boolean tryAssignArrayHomeRole(ClientCall call, FunctionSignature signature, CallFrame frame) {
        try {
            call.declaredHomeHash = signature.hashDeclaredHome(wrapArguments(frame));
        } catch (MalformedDataException _) {
            // No version executes these arguments.
            return true;
        }
        boolean followsRecord = call.hasFlag(CallFlags.FOLLOWS_HOME_RECORD);
        call.homeRole = followsRecord ? HomeRole.CHANGED_ARRAY_HOME : HomeRole.DECLARED_ARRAY_HOME;
        return followsRecord || checkPartition(call, Target.HOME, call.declaredHomeHash);
    }

    private boolean bindArguments(
            ClientCall call, Catalog catalog, TransactionFunction<?, ?> function, CallFrame frame) {
        try {
            catalog.getMonitor().beginExecution(function, Phase.ARGUMENTS, call.partitionHash);
        } catch (FunctionRefusedException refusal) {
            return refuseArguments(catalog, call, frame, function, FunctionRunner.describeRefusal(refusal), true);
        }
        try {
            call.bindArguments(catalog, function, decodeArguments(call, function, frame), frame.getArgumentLength());
            computeFingerprints(call, frame);
            return call.homeRole != HomeRole.HOME || checkPartition(call, Target.HOME, call.selectedHomeHash);
        } catch (Throwable thrown) {
            if (catalog.getMonitor().isHeapExhaustedByOthers(thrown)) {
                replySender.accept(call.getCaller(), FunctionRunner.HEAP_EXHAUSTED.encodeReply());
                return false;
            }
            CallError error = FunctionRunner.describeFailure(function, thrown, ErrorCode.INVALID_ARGUMENT);
            if (thrown instanceof MalformedDataException) {
                return refuseUndecodableArguments(catalog, call, frame, function, error.message());
            }
            if (!isSpeculative && catalog.getMonitor().permitsRetry(function)) {
                error = new CallError(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED, error.message());
            }
            boolean isTransient = TransientFailures.isTransient(catalog.getMonitor(), thrown);
            return refuseArguments(catalog, call, frame, function, error, isTransient);
        } finally {
            runner.endExecution(catalog.getMonitor());
        }
    }

    private Record decodeArguments(ClientCall call, TransactionFunction<?, ?> function, CallFrame frame) {
        try {
            return function.getArgumentCodec().decode(wrapArguments(frame));
        } catch (MalformedDataException e) {
            throw e;
        } catch (RuntimeException | Error e) {
            // A nested constructor runs before the codec has read the bytes that only a later version can decode.
            ValueSchema.describeRecord(function.getArgumentType()).checkArguments(wrapArguments(frame));
            if (call.hasFlag(CallFlags.TRANSCODED) && RefusedRecords.isRefusal(e)) {
                throw RefusedRecords.describeRefusal(function.getArgumentType(), wrapArguments(frame), e);
            }
            throw e;
        }
    }

    /** Repeats the decoding and the selectors for a call that has waited. Returns false if they now have another outcome. */
    boolean tryRestoreArguments(ClientCall call) {
        long selectedHomeHash = call.selectedHomeHash;
        try {
            call.catalog.getMonitor().beginExecution(call.function, Phase.ARGUMENTS, call.partitionHash);
            Record arguments = call.function.getArgumentCodec().decode(call.wrapArguments(argumentReader));
            call.bindArguments(call.catalog, call.function, arguments, call.argumentBytes);
            return call.selectedHomeHash == selectedHomeHash;
        } catch (Throwable _) {
            return false;
        } finally {

            runner.endExecution(call.catalog.getMonitor());
        }
    }

    /**
     * The caller can have a version that this shard has yet to get, so the error is not stored. A front end has checked a
     * transcoded call against its own version, and answers UNKNOWN_FUNCTION with UNAVAILABLE.
     */
    private boolean refuseUndecodableArguments(
            Catalog catalog, ClientCall call, CallFrame frame, TransactionFunction<?, ?> function, String message) {
        ErrorCode code = call.hasFlag(CallFlags.TRANSCODED) ? ErrorCode.UNKNOWN_FUNCTION : ErrorCode.INVALID_ARGUMENT;
        return function.isReadOnly()
                ? refuseCall(call, code, message)
                : deferRefusal(
                        catalog,
                        call,
                        frame,
                        new InvalidCall(call.partitionHash, code, Outcome.NOT_APPLIED, message, true));
    }

    /** A transient failure is not stored, so a delayed attempt can still execute. */
    private boolean refuseArguments(
            Catalog catalog,
            ClientCall call,
            CallFrame frame,
            TransactionFunction<?, ?> function,
            CallError error,
            boolean isTransient) {
        if (function.isReadOnly() && error.code() == ErrorCode.FUNCTION_PAUSED) {
            pausedReadCounter.accept(function);
        }
        Outcome outcome = isTransient && !error.code().isRetryable() ? Outcome.UNKNOWN : Outcome.NOT_APPLIED;
        return function.isReadOnly()
                ? refuseCall(call, error.code(), error.message())
                : deferRefusal(
                        catalog,
                        call,
                        frame,
                        new InvalidCall(call.partitionHash, error.code(), outcome, error.message(), false));
    }

    private boolean deferRefusal(Catalog catalog, ClientCall call, CallFrame frame, ErrorCode code, String message) {
        return deferRefusal(
                catalog, call, frame, new InvalidCall(call.partitionHash, code, Outcome.NOT_APPLIED, message, false));
    }

    /** Makes call an {@link InvalidCall}, or refuses a call without a request ID at once. */
    private boolean deferRefusal(Catalog catalog, ClientCall call, CallFrame frame, InvalidCall arguments) {
        if (!hasRequestId(frame)) {
            return refuseCall(call, arguments.code(), arguments.message());
        }
        if (call.signature != null
                && call.homeRole == HomeRole.HOME
                && !checkDeclaredHome(call, call.signature, frame)) {
            return false;
        }
        call.bindArguments(catalog, InvalidCall.FUNCTION, arguments, frame.getArgumentLength());
        computeFingerprints(call, frame);
        return true;
    }

    /** Does {@link #checkPartition} without application code. No version executes arguments that end before the home. */
    private boolean checkDeclaredHome(ClientCall call, FunctionSignature signature, CallFrame frame) {
        try {
            return signature.hasComputedHome()
                    || checkPartition(call, Target.HOME, signature.hashDeclaredHome(wrapArguments(frame)));
        } catch (MalformedDataException _) {
            return true;
        }
    }

    /** Returns whether call is at partitionHash, and otherwise redirects it there. */
    private boolean checkPartition(ClientCall call, Target target, long partitionHash) {
        if (call.partitionHash != partitionHash) {
            replySender.accept(call.getCaller(), new HomeRedirect(target, partitionHash).encodeReply());
        }
        return call.partitionHash == partitionHash;
    }

    private void computeFingerprints(ClientCall call, CallFrame frame) {
        byte[] sent = frame.getArray();
        int offset = frame.getArgumentOffset();
        call.fingerprint = SipFingerprints.computeFingerprint(call.getFunctionId(), sent, offset, call.argumentBytes);
        call.constructedArguments = null;
        if (call.signature == null
                || !call.signature.mayChangeArguments()
                || !call.isValid()
                || !tryEncodeArguments(call.function, call.requireArguments())) {
            return;
        }
        byte[] constructed = constructedArguments.getArray();
        int length = constructedArguments.getLength();
        if (!Arrays.equals(constructed, 0, length, sent, offset, offset + call.argumentBytes)) {
            call.constructedArguments =
                    ConstructedArguments.computeFingerprints(call.getFunctionId(), constructedArguments.toByteArray());
        }
    }

    private <A extends Record> boolean tryEncodeArguments(TransactionFunction<A, ?> function, Record arguments) {
        constructedArguments.clearAndTrim(Limits.MAX_ARGUMENT_BYTES);
        constructedArguments.limitAppendedBytes(MAX_CONSTRUCTED_BYTES);
        try {
            function.getArgumentCodec().encode(function.getArgumentType().cast(arguments), constructedArguments);
            return constructedArguments.getLength() <= MAX_CONSTRUCTED_BYTES;
        } catch (RuntimeException _) {
            // No client can send values that have no encoding, or such a long one.
            return false;
        }
    }

    private ByteReader wrapArguments(CallFrame frame) {
        return argumentReader.wrap(frame.getArray(), frame.getArgumentOffset(), frame.getArgumentLength());
    }

    private static boolean hasRequestId(CallFrame frame) {
        return RequestId.isVersion7(frame.getRequestIdHigh(), frame.getRequestIdLow());
    }

    private boolean refuseCall(ClientCall call, ErrorCode code, String message) {
        replySender.accept(call.getCaller(), new CallError(code, Outcome.NOT_APPLIED, message).encodeReply());
        return false;
    }
}
