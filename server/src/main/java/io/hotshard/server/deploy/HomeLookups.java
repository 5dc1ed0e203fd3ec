package io.hotshard.server.deploy;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.VersionComparator;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.server.deploy.VersionCache.Bound;
import io.hotshard.server.deploy.VersionCache.Slot;
import io.hotshard.server.http.FunctionRoutes.FunctionCaller;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for the shards that run catalog, a request's result in the home partitions of the retained versions. A shard
 * answers a lookup only once it runs at least catalog's version, so no earlier version executes the request there later.
 * Because a deploy must end a quarantine, a quarantined or failing selector is skipped for the IDs that no other version has executed.
 *
 * @param slot that of catalog
 * @param previousRevision the further homes that a jar declares for the requests of earlier versions
 * @param isUnannounced whether catalog is a configured jar that some node may not know. Such a node would execute a
 *     request without a lookup, so catalog then executes only those for which all versions select the same home.
 */
record HomeLookups(
        VersionCache cache,
        Slot slot,
        Catalog catalog,
        @Nullable Catalog previousRevision,
        FunctionCaller caller,
        long getJarId,
        BooleanSupplier isUnannounced)
        implements VersionComparator {
    private static final int RETRY_DELAY_MS = 50;

    @Override
    public long getUpdateCount() {
        return cache.getUpdateCount();
    }

    @Override
    public long getLastIdMs() {
        return cache.getLastIdMs(slot);
    }

    @Override
    public boolean isOnlyHome(
            int functionId,
            long partitionHash,
            long idTimestampMs,
            ByteReader arguments,
            Consumer<FunctionMonitor> endExecution) {
        int offset = arguments.getPosition();
        int length = arguments.getRemainingBytes();
        boolean requiresHome = isUnannounced.getAsBoolean();
        boolean isSkippable = !cache.mayHaveExecuted(slot, idTimestampMs);
        List<Bound> bounds = cache.getBounds();
        for (int index = 0; index < bounds.size() && bounds.get(index).lastIdMs() >= idTimestampMs; index++) {
            Slot otherSlot = bounds.get(index).slot();
            if (otherSlot == slot) {
                continue;
            }
            Catalog other = otherSlot.findCatalog();
            arguments.wrap(arguments.getArray(), offset, length);
            if (other == null
                    || hasOtherHome(
                            other, functionId, partitionHash, arguments, endExecution, requiresHome, isSkippable)) {
                return false;
            }
        }
        arguments.wrap(arguments.getArray(), offset, length);
        return previousRevision == null
                || idTimestampMs > getLastIdMs()
                || !hasOtherHome(
                        previousRevision, functionId, partitionHash, arguments, endExecution, false, isSkippable);
    }

    @Override
    public void findResult(
            int functionId, long partitionHash, RequestId requestId, byte[] arguments, Consumer<byte[]> onReply) {
        boolean requiresEqualHomes = isUnannounced.getAsBoolean();
        Set<Long> homes = new LinkedHashSet<>();
        Set<Boolean> acceptances = new HashSet<>();
        Consumer<Catalog> addHome = version -> {
            ByteReader reader = new ByteReader(arguments);
            boolean isSkippable = !cache.mayHaveExecuted(slot, requestId.getTimestampMs());
            Long home = version == catalog || version == previousRevision
                    ? HomeSelector.findHome(version, functionId, reader, FunctionMonitor::endExecution)
                    : findOtherHome(version, functionId, reader, FunctionMonitor::endExecution, isSkippable);
            if (home != null && home != partitionHash) {
                homes.add(home);
            }
            if (version != previousRevision) {
                acceptances.add(home != null);
            }
        };
        TransactionFunction<?, ?> function = catalog.findFunction(functionId);
        Priority priority = function == null ? Priority.NORMAL : function.getPriority();
        Runnable addOwnHomes = () -> {
            addHome.accept(catalog);
            if (previousRevision != null && requestId.getTimestampMs() <= getLastIdMs()) {
                addHome.accept(previousRevision);
            }
        };
        var _ = CompletableFuture.runAsync(addOwnHomes, cache::executeTask)
                .thenComposeAsync(
                        _ -> cache.visitCatalogs(slot, requestId.getTimestampMs(), addHome), cache::executeTask)
                .thenCompose(_ -> lookUpReply(
                        homes.stream()
                                .map(home -> EncodedCall.createLookup(
                                        functionId, priority, home, arguments, catalog.getVersion()))
                                .iterator(),
                        requestId))
                .thenApply(reply -> {
                    if (reply.length == 0 && requiresEqualHomes && (!homes.isEmpty() || acceptances.size() > 1)) {
                        throw new HotshardException(
                                ErrorCode.UNAVAILABLE,
                                Outcome.UNKNOWN,
                                "not every node knows the leader's application.jar; start or remove the absent nodes, or use deploy");
                    }
                    return reply;
                })
                .exceptionally(failure -> describeFailure(failure).encodeReply())
                .thenAccept(onReply);
    }

    /** Also returns true if version cannot tell now, or if it refuses arguments and requiresHome is set. */
    private static boolean hasOtherHome(
            Catalog version,
            int functionId,
            long partitionHash,
            ByteReader arguments,
            Consumer<FunctionMonitor> endExecution,
            boolean requiresHome,
            boolean isSkippable) {
        try {
            Long home = findOtherHome(version, functionId, arguments, endExecution, isSkippable);
            return home == null ? requiresHome : home != partitionHash;
        } catch (HotshardException _) {
            return true;
        }
    }

    /** If version cannot tell now, it returns null if isSkippable is set, and otherwise throws OVERLOADED. */
    private static @Nullable Long findOtherHome(
            Catalog version,
            int functionId,
            ByteReader arguments,
            Consumer<FunctionMonitor> endExecution,
            boolean isSkippable) {
        try {
            return HomeSelector.findHome(version, functionId, arguments, endExecution, false);
        } catch (HotshardException e) {
            if (isSkippable) {
                return null;
            }
            throw e;
        }
    }

    private CompletableFuture<byte[]> lookUpReply(Iterator<EncodedCall> lookups, RequestId requestId) {
        if (!lookups.hasNext()) {
            return CompletableFuture.completedFuture(new byte[0]);
        }
        return caller.forwardCall(lookups.next(), requestId)
                .thenApply(HomeLookups::encodeResultReply)
                .exceptionallyCompose(failure -> describeCause(failure).code() == ErrorCode.UNKNOWN_FUNCTION
                        ? lookUpReply(lookups, requestId)
                        : CompletableFuture.failedFuture(failure));
    }

    private static byte[] encodeResultReply(byte[] result) {
        ByteWriter reply = new ByteWriter();
        reply.writeByte(ReplyFrame.RESULT);
        reply.writeBytes(result);
        return reply.toByteArray();
    }

    /** Passes on what the other partition knows of the request. Any other failure leaves its outcome unknown. */
    private static CallError describeFailure(Throwable failure) {
        CallError error = describeCause(failure);
        return switch (error.code()) {
            case INVALID_ARGUMENT, TOO_LARGE, FUNCTION_FAILED, REQUEST_ID_CONFLICT -> error;
            case REQUEST_EXPIRED -> new CallError(error.code(), Outcome.UNKNOWN, error.message());
            default ->
                new CallError(
                        ErrorCode.OVERLOADED,
                        Outcome.UNKNOWN,
                        "the request has yet to be looked up for another version of the application: "
                                + error.message(),
                        RETRY_DELAY_MS,
                        Frames.NO_NODE,
                        0);
        };
    }

    private static CallError describeCause(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof HotshardException error
                ? new CallError(error.getErrorCode(), error.getOutcome(), String.valueOf(error.getMessage()))
                : new CallError(ErrorCode.UNAVAILABLE, Outcome.UNKNOWN, String.valueOf(cause));
    }
}
