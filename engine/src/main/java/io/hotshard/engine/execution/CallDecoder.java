package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.api.FunctionRefusedException;
import io.hotshard.api.Limits;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.VersionComparator;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.engine.call.Caller;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.ClientCall.Comparison;
import io.hotshard.engine.call.InvalidCall;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.engine.transaction.TransientFailures;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Fingerprinter;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Turns a call's bytes into a {@link ClientCall}, and refuses the calls that are invalid in any version. */
final class CallDecoder {
    private final FunctionRunner runner;
    private final BiConsumer<Caller, CallError> onInvalidCall;
    private final Consumer<FunctionMonitor> endExecution;
    /** Whether invalid calls are decoded again, so that they must not use up a function's retries here. */
    private final boolean isSpeculative;

    private final ByteReader argumentReader = new ByteReader();
    private final Fingerprinter fingerprinter = new Fingerprinter();

    CallDecoder(FunctionRunner runner, BiConsumer<Caller, CallError> onInvalidCall, boolean isSpeculative) {
        this.isSpeculative = isSpeculative;
        this.runner = runner;
        this.onInvalidCall = onInvalidCall;
        this.endExecution = runner::endExecution;
    }

    /** Decodes frame's current call into call. Returns false if it is invalid, and has been answered. */
    boolean decodeCall(ClientCall call, Catalog catalog, ClientConnection connection, CallFrame frame, long arrivalNs) {
        call.readHeader(connection, frame, arrivalNs);
        if (!bindCall(call, catalog, connection, frame)) {
            return false;
        }
        if (!call.function.isReadOnly() && call.comparison == null && mayHaveOtherHome(call, catalog, frame)) {
            requireComparison(call, frame);
        }
        return true;
    }

    private boolean mayHaveOtherHome(ClientCall call, Catalog catalog, CallFrame frame) {
        VersionComparator comparator = catalog.getComparator();
        long idTimestampMs = RequestId.getTimestampMs(call.requestIdHigh);
        return idTimestampMs <= comparator.getLastIdMs()
                && !call.isLookup()
                && !comparator.isOnlyHome(
                        frame.getFunctionId(),
                        frame.getPartitionHash(),
                        idTimestampMs,
                        argumentReader.wrap(frame.getArray(), frame.getArgumentOffset(), frame.getArgumentLength()),
                        endExecution);
    }

    private static void requireComparison(ClientCall call, CallFrame frame) {
        int offset = frame.getArgumentOffset();
        call.comparison = new Comparison(
                frame.getFunctionId(),
                Arrays.copyOfRange(frame.getArray(), offset, offset + frame.getArgumentLength()));
    }

    private boolean bindCall(ClientCall call, Catalog catalog, ClientConnection connection, CallFrame frame) {
        if (frame.getArgumentLength() > Limits.MAX_ARGUMENT_BYTES) {
            return refuseCall(
                    call, ErrorCode.TOO_LARGE, "the arguments exceed " + Limits.MAX_ARGUMENT_BYTES + " bytes");
        }
        if (frame.getMaxCatalogVersion() < catalog.getVersion()) {
            String message = "the call was encoded without knowledge of version=" + catalog.getVersion();
            return deferRefusal(catalog, call, frame, ErrorCode.UNKNOWN_FUNCTION, message);
        }
        if (catalog.getVersion() <= 0
                && !frame.permitsJar(catalog.getComparator().getJarId())) {
            call.forbidExecution();
            String message = "the call was encoded without knowledge of the leader's application.jar";
            return deferRefusal(catalog, call, frame, ErrorCode.UNKNOWN_FUNCTION, message);
        }
        TransactionFunction<?, ?> function = catalog.findFunction(frame.getFunctionId());
        if (function == null || function.isInternal()) {
            String message = "no function has functionId=" + frame.getFunctionId();
            return deferRefusal(catalog, call, frame, ErrorCode.UNKNOWN_FUNCTION, message);
        }
        if (function.isBulk() && !connection.isAdministrator()) {
            String message = function + " requires the admin token";
            return deferRefusal(catalog, call, frame, ErrorCode.PERMISSION_DENIED, message);
        }
        if (!function.isReadOnly() && !hasRequestId(frame)) {
            return refuseCall(call, ErrorCode.INVALID_REQUEST_ID, "the request ID is not a UUIDv7");
        }
        try {
            catalog.getMonitor().beginExecution(function, Phase.ARGUMENTS);
        } catch (FunctionRefusedException refusal) {
            return refuseArguments(catalog, call, frame, function, FunctionRunner.describeRefusal(refusal), true);
        }
        try {
            argumentReader.wrap(frame.getArray(), frame.getArgumentOffset(), frame.getArgumentLength());
            Record arguments = function.getArgumentCodec().decode(argumentReader);
            call.bindArguments(catalog, function, arguments, frame.getArgumentLength());
            call.fingerprint = computeFingerprint(frame);
            if (call.partitionHash != frame.getPartitionHash()) {
                if (!function.isReadOnly()) {
                    // The request may have executed in the deployed home partition.
                    requireComparison(call, frame);
                }
                // Not final, because the sender can be a front end that a deploy has yet to switch.
                String message = "the client's declaration of " + function
                        + " selects another home partition than the deployed one";
                return deferRefusal(catalog, call, frame, ErrorCode.UNKNOWN_FUNCTION, message);
            }
            return true;
        } catch (Throwable thrown) {
            if (catalog.getMonitor().isHeapExhaustedByOthers(thrown)) {
                onInvalidCall.accept(call.getCaller(), FunctionRunner.HEAP_EXHAUSTED);
                return false;
            }
            CallError error = FunctionRunner.describeFailure(function, thrown, ErrorCode.INVALID_ARGUMENT);
            if (!isSpeculative && catalog.getMonitor().permitsRetry(function)) {
                error = new CallError(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED, error.message());
            }
            boolean isTransient = TransientFailures.isTransient(catalog.getMonitor(), thrown);
            return refuseArguments(catalog, call, frame, function, error, isTransient);
        } finally {
            runner.endExecution(catalog.getMonitor());
        }
    }

    /** Repeats the decoding and the selectors for a call that has waited. Returns false if they now have another outcome. */
    boolean tryRestoreArguments(ClientCall call) {
        long partitionHash = call.partitionHash;
        try {
            call.catalog.getMonitor().beginExecution(call.function, Phase.ARGUMENTS);
            Record arguments = call.function.getArgumentCodec().decode(call.wrapArguments(argumentReader));
            call.bindArguments(call.catalog, call.function, arguments, call.argumentBytes);
            return call.partitionHash == partitionHash;
        } catch (Throwable _) {
            return false;
        } finally {
            call.partitionHash = partitionHash;
            runner.endExecution(call.catalog.getMonitor());
        }
    }

    /**
     * After a transient failure, catalog's home partition is unknown. A client of another version can have sent the call
     * elsewhere, where a stored refusal would hide the request's result.
     */
    private boolean refuseArguments(
            Catalog catalog,
            ClientCall call,
            CallFrame frame,
            TransactionFunction<?, ?> function,
            CallError error,
            boolean isTransient) {
        Outcome outcome = isTransient && !error.code().isRetryable() ? Outcome.UNKNOWN : Outcome.NOT_APPLIED;
        return function.isReadOnly()
                ? refuseCall(call, error.code(), error.message())
                : deferRefusal(catalog, call, frame, error.code(), outcome, error.message());
    }

    private boolean deferRefusal(Catalog catalog, ClientCall call, CallFrame frame, ErrorCode code, String message) {
        return deferRefusal(catalog, call, frame, code, Outcome.NOT_APPLIED, message);
    }

    /** Makes call an {@link InvalidCall}, or refuses a call without a request ID at once. */
    private boolean deferRefusal(
            Catalog catalog, ClientCall call, CallFrame frame, ErrorCode code, Outcome outcome, String message) {
        if (!hasRequestId(frame)) {
            return refuseCall(call, code, message);
        }
        boolean isLookup = frame.getFunctionId() == CallFrame.LOOKUP_FUNCTION_ID
                && frame.getArgumentLength() == CallFrame.LOOKUP_ARGUMENT_BYTES;
        argumentReader.wrap(frame.getArray(), frame.getArgumentOffset(), frame.getArgumentLength());
        call.fingerprint = isLookup ? argumentReader.readLong() : computeFingerprint(frame);
        if (isLookup && argumentReader.readLong() > catalog.getVersion()) {
            // This version could execute the request after the lookup has found no result.
            return refuseCall(call, ErrorCode.OVERLOADED, "the shard still runs version=" + catalog.getVersion());
        }
        InvalidCall arguments = new InvalidCall(frame.getPartitionHash(), code, outcome, message, isLookup);
        call.bindArguments(catalog, InvalidCall.FUNCTION, arguments, frame.getArgumentLength());
        return true;
    }

    private long computeFingerprint(CallFrame frame) {
        return fingerprinter.computeFingerprint(
                frame.getFunctionId(), frame.getArray(), frame.getArgumentOffset(), frame.getArgumentLength());
    }

    private static boolean hasRequestId(CallFrame frame) {
        return RequestId.isVersion7(frame.getRequestIdHigh(), frame.getRequestIdLow());
    }

    private boolean refuseCall(ClientCall call, ErrorCode code, String message) {
        onInvalidCall.accept(call.getCaller(), new CallError(code, Outcome.NOT_APPLIED, message));
        return false;
    }
}
