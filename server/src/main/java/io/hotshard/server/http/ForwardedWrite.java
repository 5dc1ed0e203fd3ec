package io.hotshard.server.http;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.client.core.EncodedCall;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Forwards a write whose first attempt another version of the application may have encoded. A shard finds a stored
 * result by that encoding, so each version's distinct encoding is looked up. Only the current one can execute.
 */
record ForwardedWrite(
        JsonCall json, RequestId requestId, FrontEndCatalogs catalogs, FunctionRoutes.FunctionCaller caller) {
    /** Returns the binary result. */
    CompletableFuture<byte[]> fetchResult() {
        EncodedCall call;
        try {
            call = json.encodeCall(catalogs.current());
        } catch (RuntimeException | Error refusal) {
            return lookUpResult(encodeOtherCalls(null), () -> refuseRequest(refusal));
        }
        if (catalogs.mayPredateDeploy(requestId)) {
            // The lookups come first, because a result in another home partition would cause no conflict.
            return lookUpResult(encodeOtherCalls(call), () -> executeCall(call, this::refuseRequest));
        }
        return executeCall(call, conflict -> lookUpResult(encodeOtherCalls(call), () -> refuseRequest(conflict)));
    }

    private CompletableFuture<byte[]> executeCall(
            EncodedCall call, Function<Throwable, CompletableFuture<byte[]>> onConflict) {
        return caller.forwardCall(call, requestId)
                .exceptionallyCompose(failure -> hasCode(failure, ErrorCode.REQUEST_ID_CONFLICT)
                        ? onConflict.apply(failure)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<byte[]> lookUpResult(
            List<EncodedCall> calls, Supplier<CompletableFuture<byte[]>> onAbsent) {
        if (calls.isEmpty()) {
            return onAbsent.get();
        }
        return caller.forwardCall(calls.getFirst().createLookup(), requestId).exceptionallyCompose(failure -> {
            if (hasCode(failure, ErrorCode.UNKNOWN_FUNCTION) || hasCode(failure, ErrorCode.REQUEST_ID_CONFLICT)) {
                return lookUpResult(calls.subList(1, calls.size()), onAbsent);
            }
            return CompletableFuture.failedFuture(failure);
        });
    }

    /** Returns the distinct encodings of the other versions, except that of currentCall. */
    private List<EncodedCall> encodeOtherCalls(@Nullable EncodedCall currentCall) {
        List<EncodedCall> calls = new ArrayList<>();
        for (FrontEndCatalogs.OtherVersion version : catalogs.others()) {
            EncodedCall call = tryEncodeWrite(version.catalog());
            if (call != null
                    && (currentCall == null || !call.matchesCall(currentCall))
                    && calls.stream().noneMatch(call::matchesCall)) {
                calls.add(call);
            }
        }
        return calls;
    }

    private @Nullable EncodedCall tryEncodeWrite(Catalog catalog) {
        try {
            return json.getFunction(catalog).isReadOnly() ? null : json.encodeCall(catalog);
        } catch (RuntimeException | Error _) {
            return null;
        }
    }

    private CompletableFuture<byte[]> refuseRequest(Throwable refusal) {
        if (requestId.getTimestampMs() <= catalogs.lastUnknownIdMs() && refusal instanceof HotshardException error) {
            String message =
                    error.getMessage() + "; an earlier version of the application may have executed the request";
            return CompletableFuture.failedFuture(
                    new HotshardException(error.getErrorCode(), Outcome.UNKNOWN, message));
        }
        return CompletableFuture.failedFuture(refusal);
    }

    private static boolean hasCode(Throwable failure, ErrorCode code) {
        return failure instanceof HotshardException error && error.getErrorCode() == code;
    }
}
