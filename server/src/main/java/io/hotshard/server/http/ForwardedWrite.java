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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Forwards a write whose first attempt another version of the application may have encoded. A shard finds a stored
 * result by that encoding, so each version's distinct encoding is looked up. Only the current one can execute.
 */
record ForwardedWrite(
        JsonCall json,
        RequestId requestId,
        FrontEndCatalogs catalogs,
        FunctionRoutes.FunctionCaller caller,
        ResponseDeadline deadline) {
    /** Returns the binary result. */
    CompletableFuture<byte[]> fetchResult() {
        EncodedCall call;
        try {
            call = json.encodeCall(catalogs.current());
        } catch (RuntimeException | Error refusal) {
            return lookUpOtherCalls(
                    null, requestId.getTimestampMs(), () -> catalogs.confirmRefusal(json, describeRefusal(refusal)));
        }
        // The lookups come first, because a result in another home partition would cause no conflict.
        return catalogs.mayPredateDeploy(requestId)
                ? lookUpOtherCalls(call, requestId.getTimestampMs(), () -> executeCall(call))
                : executeCall(call);
    }

    /** After a conflict, every retained version counts, because a Java client keeps the encoding that it was built with. */
    private CompletableFuture<byte[]> executeCall(EncodedCall call) {
        return caller.forwardCall(call.withMaxCatalogVersion(findMaxCatalogVersion(call)), requestId)
                .exceptionallyCompose(failure -> hasCode(failure, ErrorCode.REQUEST_ID_CONFLICT)
                        ? lookUpOtherCalls(
                                call, Long.MIN_VALUE, () -> CompletableFuture.failedFuture(describeRefusal(failure)))
                        : CompletableFuture.failedFuture(FrontEndCatalogs.translateShardFailure(failure)));
    }

    /**
     * Returns the newest version that is known to select no other home partition for the request. The front ends of a later
     * one look the request up here once this shard runs their version, so call must not execute after that.
     */
    private long findMaxCatalogVersion(EncodedCall call) {
        Catalog staged = catalogs.staged();
        EncodedCall stagedCall = staged == catalogs.current() ? null : json.tryEncodeWrite(staged);
        boolean hasOtherHome = stagedCall != null && stagedCall.getPartitionHash() != call.getPartitionHash();
        return (hasOtherHome ? catalogs.current() : staged).getVersion();
    }

    /** Looks up the distinct encodings of the other versions that can have executed minIdTimestampMs, except currentCall. */
    private CompletableFuture<byte[]> lookUpOtherCalls(
            @Nullable EncodedCall currentCall, long minIdTimestampMs, Supplier<CompletableFuture<byte[]>> onAbsent) {
        List<EncodedCall> calls = new ArrayList<>();
        CompletableFuture<byte[]> result = catalogs.others()
                .visitCatalogs(minIdTimestampMs, catalog -> {
                    EncodedCall call = json.tryEncodeWrite(catalog);
                    if (call != null
                            && (currentCall == null || !call.matchesCall(currentCall))
                            && calls.stream().noneMatch(call::matchesCall)) {
                        calls.add(call);
                    }
                })
                .thenCompose(_ -> lookUpResult(calls, onAbsent));
        return deadline.limitWait(result);
    }

    private CompletableFuture<byte[]> lookUpResult(
            List<EncodedCall> calls, Supplier<CompletableFuture<byte[]>> onAbsent) {
        deadline.requireRemainingTime();
        if (calls.isEmpty()) {
            return onAbsent.get();
        }
        EncodedCall lookup = calls.getFirst().createLookup(catalogs.current().getVersion());
        return caller.forwardCall(lookup, requestId).exceptionallyCompose(failure -> {
            if (hasCode(failure, ErrorCode.UNKNOWN_FUNCTION) || hasCode(failure, ErrorCode.REQUEST_ID_CONFLICT)) {
                return lookUpResult(calls.subList(1, calls.size()), onAbsent);
            }
            return CompletableFuture.failedFuture(failure);
        });
    }

    private Throwable describeRefusal(Throwable refusal) {
        if (requestId.getTimestampMs() <= catalogs.others().getLastUnknownIdMs()
                && refusal instanceof HotshardException error) {
            String message =
                    error.getMessage() + "; an earlier version of the application may have executed the request";
            return new HotshardException(error.getErrorCode(), Outcome.UNKNOWN, message);
        }
        return refusal;
    }

    private static boolean hasCode(Throwable failure, ErrorCode code) {
        return failure instanceof HotshardException error && error.getErrorCode() == code;
    }
}
