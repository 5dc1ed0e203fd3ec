package io.hotshard.server.http;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.api.FunctionRefusedException;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.protocol.json.ParsedRecord;
import io.hotshard.protocol.json.RecordJson;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call as it arrives over HTTP. Each version of the application can encode it differently, or refuse it. */
final class JsonCall {
    private final String functionName;
    private final List<String> requestIdTexts;
    private final byte[] argumentsJson;
    // For the log: what has been parsed so far.
    private @Nullable RequestId requestId;
    private @Nullable PartitionKind homeKind;
    private long partitionHash;

    JsonCall(String functionName, List<String> requestIdTexts, byte[] argumentsJson) {
        this.functionName = functionName;
        this.requestIdTexts = requestIdTexts;
        this.argumentsJson = argumentsJson;
    }

    String getFunctionName() {
        return functionName;
    }

    /** Returns the function if HTTP clients may call it, and otherwise throws UNKNOWN_FUNCTION. */
    TransactionFunction<?, ?> getFunction(Catalog catalog) {
        TransactionFunction<?, ?> function = catalog.findFunction(getFunctionName());
        if (function == null || !isCallable(function)) {
            throw new HotshardException(
                    ErrorCode.UNKNOWN_FUNCTION,
                    Outcome.NOT_APPLIED,
                    "there is no function named '" + getFunctionName() + "'");
        }
        return function;
    }

    /**
     * The arguments' constructor and home selector are application code, and run here on a shard's thread. Parsing
     * precedes the execution, so that it counts toward none of its limits.
     */
    EncodedCall encodeCall(Catalog catalog) {
        TransactionFunction<?, ?> function = getFunction(catalog);
        ParsedRecord arguments;
        try {
            arguments = RecordJson.parseComponents(function.getArgumentType(), argumentsJson);
        } catch (RuntimeException | Error failure) {
            throw ArgumentRunner.describeFailure(FunctionMonitor.NONE, function, failure);
        }
        catalog.getMonitor().beginExecution(function, Phase.ARGUMENTS);
        try {
            return encodeArguments(function, arguments, catalog.getMonitor());
        } catch (RuntimeException | Error failure) {
            throw ArgumentRunner.describeFailure(catalog.getMonitor(), function, failure);
        } finally {
            catalog.getMonitor().endExecution();
        }
    }

    boolean isAcceptedBy(Catalog catalog) {
        try {
            encodeCall(catalog);
            return true;
        } catch (HotshardException _) {
            return false;
        }
    }

    /** Returns whether catalog has the function, and may not run its constructor. */
    boolean isQuarantinedIn(Catalog catalog) {
        TransactionFunction<?, ?> function = catalog.findFunction(getFunctionName());
        if (function == null) {
            return false;
        }
        try {
            catalog.getMonitor().beginExecution(function, Phase.ARGUMENTS);
            return false;
        } catch (FunctionRefusedException _) {
            return true;
        } finally {
            catalog.getMonitor().endExecution();
        }
    }

    /** Returns null if catalog has no such write, or refuses the arguments. */
    @Nullable
    EncodedCall tryEncodeWrite(Catalog catalog) {
        TransactionFunction<?, ?> function = catalog.findFunction(getFunctionName());
        if (function == null || !isCallable(function) || function.isReadOnly()) {
            return null;
        }
        ParsedRecord arguments;
        try {
            arguments = RecordJson.parseComponents(function.getArgumentType(), argumentsJson);
        } catch (RuntimeException | Error failure) {
            ArgumentRunner.requireRefusal(FunctionMonitor.NONE, function, failure);
            return null;
        }
        return ArgumentRunner.tryRun(
                catalog,
                function,
                () -> encodeArguments(function, arguments, catalog.getMonitor()),
                FunctionMonitor::endExecution,
                true);
    }

    /** Returns null for a read. */
    @Nullable
    RequestId getParsedRequestId() {
        return requestId;
    }

    RequestId parseRequestId() {
        if (requestIdTexts.size() != 1) {
            throw new HotshardException(
                    ErrorCode.INVALID_REQUEST_ID,
                    Outcome.NOT_APPLIED,
                    getFunctionName() + " writes, so it needs one " + FunctionRoutes.REQUEST_ID_HEADER
                            + " header with a UUIDv7, or requestId in a batch");
        }
        // The header's specification quotes the value, while most clients do not.
        String value = requestIdTexts.getFirst();
        boolean quoted = value.length() > 1 && value.startsWith("\"") && value.endsWith("\"");
        requestId = RequestId.parse(quoted ? value.substring(1, value.length() - 1) : value);
        return requestId;
    }

    @Override
    public String toString() {
        return "requestId=" + (requestId == null ? "none" : requestId) + " function=" + getFunctionName()
                + " partition=" + (homeKind == null ? "unknown" : homeKind.formatPartition(partitionHash));
    }

    private static boolean isCallable(TransactionFunction<?, ?> function) {
        return !function.isInternal() && !function.isBulk();
    }

    private <A extends Record> EncodedCall encodeArguments(
            TransactionFunction<A, ?> function, ParsedRecord arguments, FunctionMonitor monitor) {
        // A constructor without a loop passes no check of its own, so a long list would count as a blocked call.
        EncodedCall call = EncodedCall.encodeCall(
                function, arguments.constructRecord(function.getArgumentType(), monitor::recordStep));
        homeKind = function.getHomeKind();
        partitionHash = call.getPartitionHash();
        return call;
    }
}
