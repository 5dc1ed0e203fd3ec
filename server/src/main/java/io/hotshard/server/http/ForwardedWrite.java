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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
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
    /**
     * What the other versions have shown, besides that no lookup found a result.
     *
     * @param isAmbiguous whether one of them makes the current call {@link ForwardedWrite#isAmbiguous ambiguous}
     * @param hasSkippedLookup whether a quarantine or a transient failure has kept one of them from encoding the request
     * @param conflict set if another partition than the current call's has a result of the request ID
     */
    private record Absence(
            boolean isAmbiguous,
            boolean hasSkippedLookup,
            @Nullable Throwable conflict) {}

    /** Returns the binary result. */
    CompletableFuture<byte[]> fetchResult() {
        EncodedCall call;
        try {
            call = json.encodeCall(catalogs.current());
        } catch (RuntimeException | Error refusal) {
            return lookUpOtherCalls(
                    null,
                    requestId.getTimestampMs(),
                    absence -> catalogs.confirmRefusal(json, describeRefusal(refusal, absence)));
        }
        // The lookups come first, because a result in another home partition would cause no conflict.
        return catalogs.mayPredateDeploy(requestId)
                ? lookUpOtherCalls(call, requestId.getTimestampMs(), absence -> continueAfterLookups(call, absence))
                : executeCall(call);
    }

    /** An ID that no other version has executed executes despite a skipped lookup, because a deploy must end a quarantine. */
    private CompletableFuture<byte[]> continueAfterLookups(EncodedCall call, Absence absence) {
        if (absence.hasSkippedLookup() && catalogs.others().mayHaveExecuted(requestId.getTimestampMs())) {
            String message =
                    "an earlier version may have executed the request, and its constructor or selector is quarantined";
            return lookUpResult(
                    List.of(call),
                    () -> CompletableFuture.failedFuture(
                            new HotshardException(ErrorCode.OVERLOADED, Outcome.UNKNOWN, message)));
        }
        Throwable conflict = absence.conflict();
        if (conflict != null) {
            return lookUpResult(
                    List.of(call), () -> CompletableFuture.failedFuture(describeRefusal(conflict, absence)));
        }
        return absence.isAmbiguous() ? refuseAmbiguousCall(call) : executeCall(call);
    }

    /**
     * Returns whether a node with another configured jar can execute the request in another partition, unnoticed by the
     * shards. They compare the homes of equal arguments. otherCall is null if its version refuses the request.
     */
    private boolean isAmbiguous(EncodedCall call, @Nullable EncodedCall otherCall) {
        if (otherCall == null) {
            // A third jar can accept the request too, on a node that knows this one no more than this node knows it.
            return catalogs.others().isUnannounced();
        }
        return catalogs.others().getJarIds().size() > 1
                && otherCall.getPartitionHash() != call.getPartitionHash()
                && !otherCall.matchesArguments(call);
    }

    /** Returns the stored result of call, and otherwise stores nothing. */
    private CompletableFuture<byte[]> refuseAmbiguousCall(EncodedCall call) {
        String message = "the nodes can be running different application jars, which disagree on the home partition of"
                + " the call; start every node with the same jar, or use deploy";
        return lookUpResult(
                List.of(call),
                () -> CompletableFuture.failedFuture(
                        new HotshardException(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, message)));
    }

    /** After a conflict, every retained version counts, because a Java client keeps the encoding that it was built with. */
    private CompletableFuture<byte[]> executeCall(EncodedCall call) {
        EncodedCall limitedCall = call.withMaxCatalogVersion(
                findMaxCatalogVersion(call), catalogs.others().getJarIds());
        return caller.forwardCall(limitedCall, requestId)
                .exceptionallyCompose(failure -> hasCode(failure, ErrorCode.REQUEST_ID_CONFLICT)
                        ? lookUpOtherCalls(
                                call,
                                Long.MIN_VALUE,
                                absence -> CompletableFuture.failedFuture(describeRefusal(failure, absence)))
                        : CompletableFuture.failedFuture(FrontEndCatalogs.translateShardFailure(failure)));
    }

    /**
     * Returns the newest version that is known to select no other home partition for the request. The front ends of a later
     * one look the request up here once this shard runs their version, so call must not execute after that.
     */
    private long findMaxCatalogVersion(EncodedCall call) {
        Catalog staged = catalogs.staged();
        if (staged == catalogs.current()) {
            return staged.getVersion();
        }
        AtomicBoolean isSkipped = new AtomicBoolean();
        EncodedCall stagedCall = tryEncodeWrite(staged, true, isSkipped);
        boolean mayHaveOtherHome =
                stagedCall == null ? isSkipped.get() : stagedCall.getPartitionHash() != call.getPartitionHash();
        return (mayHaveOtherHome ? catalogs.current() : staged).getVersion();
    }

    /**
     * Returns null if catalog refuses the request. It also does so, and sets isSkipped, if catalog is quarantined, or if it
     * fails transiently and skipsFailure is set.
     */
    private @Nullable EncodedCall tryEncodeWrite(Catalog catalog, boolean skipsFailure, AtomicBoolean isSkipped) {
        // A quarantine can begin or expire during the encoding.
        boolean wasQuarantined = json.isQuarantinedIn(catalog);
        try {
            EncodedCall call = json.tryEncodeWrite(catalog);
            if (call != null || !(wasQuarantined || json.isQuarantinedIn(catalog))) {
                return call;
            }
        } catch (HotshardException e) {
            if (!skipsFailure) {
                throw e;
            }
        }
        isSkipped.set(true);
        return null;
    }

    /**
     * Looks up the distinct encodings of the other versions that can have executed minIdTimestampMs, except currentCall.
     * After a conflict in another partition, it continues with all retained versions, as {@link #executeCall} does.
     */
    private CompletableFuture<byte[]> lookUpOtherCalls(
            @Nullable EncodedCall currentCall,
            long minIdTimestampMs,
            Function<Absence, CompletableFuture<byte[]>> onAbsent) {
        AtomicBoolean isAmbiguous = new AtomicBoolean();
        AtomicBoolean hasSkippedLookup = new AtomicBoolean();
        AtomicReference<@Nullable Throwable> conflict = new AtomicReference<>();
        BiConsumer<EncodedCall, Throwable> onConflict = (call, failure) -> {
            if (currentCall == null || call.getPartitionHash() != currentCall.getPartitionHash()) {
                conflict.set(failure);
            }
        };
        List<EncodedCall> calls = new ArrayList<>();
        CompletableFuture<byte[]> result = catalogs.others()
                .visitCatalogs(minIdTimestampMs, catalog -> {
                    EncodedCall call = tryEncodeWrite(
                            catalog, !catalogs.others().mayHaveExecuted(minIdTimestampMs), hasSkippedLookup);
                    if (currentCall != null && isAmbiguous(currentCall, call)) {
                        isAmbiguous.set(true);
                    }
                    if (call != null
                            && (currentCall == null || !call.matchesCall(currentCall))
                            && calls.stream().noneMatch(call::matchesCall)) {
                        calls.add(call);
                    }
                })
                .thenCompose(_ -> lookUpResult(
                        calls,
                        onConflict,
                        () -> conflict.get() != null && minIdTimestampMs != Long.MIN_VALUE
                                ? lookUpOtherCalls(currentCall, Long.MIN_VALUE, onAbsent)
                                : onAbsent.apply(
                                        new Absence(isAmbiguous.get(), hasSkippedLookup.get(), conflict.get()))));
        return deadline.limitWait(result);
    }

    private CompletableFuture<byte[]> lookUpResult(
            List<EncodedCall> calls, Supplier<CompletableFuture<byte[]>> onAbsent) {
        return lookUpResult(calls, (_, _) -> {}, onAbsent);
    }

    private CompletableFuture<byte[]> lookUpResult(
            List<EncodedCall> calls,
            BiConsumer<EncodedCall, Throwable> onConflict,
            Supplier<CompletableFuture<byte[]>> onAbsent) {
        deadline.requireRemainingTime();
        if (calls.isEmpty()) {
            return onAbsent.get();
        }
        EncodedCall lookup = calls.getFirst().createLookup(catalogs.current().getVersion());
        return caller.forwardCall(lookup, requestId).exceptionallyCompose(failure -> {
            if (hasCode(failure, ErrorCode.REQUEST_ID_CONFLICT)) {
                onConflict.accept(calls.getFirst(), failure);
            } else if (!hasCode(failure, ErrorCode.UNKNOWN_FUNCTION)) {
                return CompletableFuture.failedFuture(failure);
            }
            return lookUpResult(calls.subList(1, calls.size()), onConflict, onAbsent);
        });
    }

    private Throwable describeRefusal(Throwable refusal, Absence absence) {
        if ((absence.hasSkippedLookup()
                        || requestId.getTimestampMs() <= catalogs.others().getLastUnknownIdMs())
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
