package io.hotshard.server.http;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Outcome;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.protocol.CallFlags;
import io.hotshard.protocol.Fingerprints;
import io.hotshard.protocol.HomeRedirect;
import io.hotshard.protocol.LogText;
import io.hotshard.protocol.json.RecordJson;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call as it arrives over HTTP. All schemas that accept it give it the same bytes, apart from trailing zeros. */
final class JsonCall {
    private final String functionName;
    private final List<String> requestIdTexts;
    private final byte[] argumentsJson;
    private final boolean isCancellation;
    private boolean isKnownRead;
    // For the log: what has been parsed so far.
    private @Nullable RequestId requestId;
    private @Nullable PartitionKind homeKind;
    private long partitionHash;

    JsonCall(String functionName, List<String> requestIdTexts, byte[] argumentsJson, boolean isCancellation) {
        this.isCancellation = isCancellation;
        this.functionName = LogText.abbreviateName(functionName);
        this.requestIdTexts = requestIdTexts;
        this.argumentsJson = argumentsJson;
    }

    String getFunctionName() {
        return functionName;
    }

    boolean isCancellation() {
        return isCancellation;
    }

    /** Returns whether no other delivery can have an effect. A cancellation always follows another delivery. */
    boolean excludesOtherEffects(boolean isSingleDelivery) {
        return !isCancellation && (isSingleDelivery || isKnownRead);
    }

    /** Throws HotshardException unless the running version of catalog lets HTTP clients make the call. */
    EncodedCall encodeCall(Catalog catalog) {
        FunctionSignature signature = catalog.findSignature(functionName);
        TransactionFunction<?, ?> function = signature == null ? null : signature.function();
        if (signature == null || function == null || function.isInternal() || function.isBulk()) {
            throw new HotshardException(
                    ErrorCode.UNKNOWN_FUNCTION,
                    Outcome.NOT_APPLIED,
                    function != null && function.isBulk()
                            ? "bulk function '" + functionName
                                    + "' is not served over HTTP; call it with the Java client and an admin token"
                            : "there is no function named '" + functionName + "'");
        }
        isKnownRead = signature.readOnly();
        if (isKnownRead && isCancellation) {
            throw new InvalidArgumentException(
                    "function " + functionName + " is read-only, so it has no request to cancel");
        }
        return encodeVersion(signature, signature.versions().getFirst(), function.getPriority());
    }

    boolean isAcceptedBy(Catalog catalog) {
        try {
            encodeCall(catalog);
            return true;
        } catch (HotshardException _) {
            return false;
        }
    }

    /** Returns a call that only asks for the stored result, or null if no schema of catalog's history accepts this write. */
    @Nullable
    EncodedCall tryEncodeLookup(Catalog catalog) {
        FunctionSignature signature = catalog.findSignature(functionName);
        TransactionFunction<?, ?> function = catalog.findFunction(functionName);
        if (signature == null || signature.readOnly() || (function != null && function.isBulk())) {
            return null;
        }
        for (FunctionSignature.Version version : signature.versions()) {
            try {
                return encodeVersion(signature, version, Priority.NORMAL).withFlags(CallFlags.LOOKUP);
            } catch (HotshardException _) {
                // This version cannot have executed the request.
            }
        }
        return null;
    }

    /** Returns null for a read. */
    @Nullable
    RequestId getParsedRequestId() {
        return requestId;
    }

    private RequestId parseRequestId() {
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

    private EncodedCall encodeVersion(
            FunctionSignature signature, FunctionSignature.Version version, Priority priority) {
        RequestId id = signature.readOnly() ? null : parseRequestId();
        byte[] arguments = RecordJson.transcodeRecord(version.arguments(), argumentsJson);
        if (!signature.hasComputedHome()) {
            homeKind = signature.homeKind();
            partitionHash = signature.hashDeclaredHome(new ByteReader(arguments));
        } else if (id != null) {
            partitionHash = HomeRedirect.hashRecordPartition(signature.id(), id.highBits(), id.lowBits());
        } else {
            // Any shard can compute the home of a read. Identical reads must go to the same one, so that they merge.
            partitionHash = Fingerprints.computeFingerprint(signature.id(), arguments, 0, arguments.length);
        }
        return new EncodedCall(
                signature.id(),
                priority,
                signature.readOnly(),
                partitionHash,
                arguments,
                CallFlags.TRANSCODED | (isCancellation ? CallFlags.CANCEL : CallFlags.NONE));
    }
}
