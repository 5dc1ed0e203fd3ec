package io.hotshard.server.legacy;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFlags;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.ShardProgress;
import io.hotshard.protocol.legacy.LegacyVersion;
import io.hotshard.server.http.FunctionRoutes.FunctionCaller;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds {@link LegacyResults} by running the constructors and selectors of the legacy versions, and asking each partition
 * that they name. No legacy version executes there any more, so those results never change and the lookup excludes no other call.
 * Thread-safe.
 */
public final class LegacyResultLookup extends LegacyResults implements AutoCloseable {
    private static final int RETRY_DELAY_MS = 50;
    private static final long EXPIRY_CHECK_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);
    private static final byte[] NO_REPLY = {};

    /** It can block. */
    @FunctionalInterface
    public interface CatalogLoader {
        Catalog loadCatalog(LegacyVersion version) throws IOException;
    }

    /** If hasOnlyArrayHomes is true, the code of jar runs only for the functions whose byte[] home it can change. */
    private record Entry(LegacyVersion version, LegacyJar jar, boolean hasOnlyArrayHomes) {
        boolean coversRequest(boolean hasArrayHome, long idTimestampMs) {
            return idTimestampMs <= version.lastIdMs() && (hasArrayHome || !hasOnlyArrayHomes);
        }
    }

    private final CatalogLoader loader;
    private final FunctionCaller caller;
    /** It starts with the first lookup. */
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("legacy-lookup").daemon().factory());

    private volatile List<Entry> entries = List.of();
    private volatile long nextExpiryCheckNs = System.nanoTime();

    public LegacyResultLookup(CatalogLoader loader, FunctionCaller caller) {
        this.loader = loader;
        this.caller = caller;
    }

    /** Must precede the first call that a shard executes on data of versions. */
    public synchronized void updateVersions(List<LegacyVersion> versions) {
        entries = versions.stream()
                .distinct()
                .map(version ->
                        new Entry(version, getJar(version), LegacyVersions.hasOnlyArrayHomes(version, versions)))
                .toList();
        setLastIdMs(versions.stream().mapToLong(LegacyVersion::lastIdMs).max().orElse(Long.MIN_VALUE));
    }

    /** See {@link LegacyBounds}. Once all bounds are closed, it asks the shards only once a minute. */
    public List<LegacyVersion> fetchNarrowedVersions(
            List<LegacyVersion> versions, long runningVersion, Directory directory) throws InterruptedException {
        if (versions.isEmpty()
                || (versions.stream().allMatch(LegacyVersion::closed) && System.nanoTime() - nextExpiryCheckNs < 0)) {
            return versions;
        }
        nextExpiryCheckNs = System.nanoTime() + EXPIRY_CHECK_INTERVAL_NS;
        return LegacyBounds.fetchNarrowedVersions(
                versions, runningVersion, directory.getRangeMap().getRanges(), caller);
    }

    @Override
    public boolean mayHaveOtherHome(FunctionSignature signature, long idTimestampMs) {
        List<Entry> currentEntries = entries;
        for (int index = 0; index < currentEntries.size(); index++) {
            Entry entry = currentEntries.get(index);
            if (entry.coversRequest(signature.hasArrayHome(), idTimestampMs)
                    && entry.jar().mayHaveOtherHome(signature)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void findResult(
            Catalog catalog, int functionId, RequestId requestId, byte[] arguments, Consumer<byte[]> onReply) {
        FunctionSignature signature = catalog.findSignature(functionId);
        boolean hasArrayHome = signature != null && signature.hasArrayHome();
        int flags = hasArrayHome ? CallFlags.LOOKUP : CallFlags.NONE;
        boolean mayRunReplacedVersion = hasArrayHome
                && entries.stream().anyMatch(entry -> !entry.version().closed());
        LegacyIdentities identities = new LegacyIdentities(functionId, arguments, hasArrayHome);
        var _ = CompletableFuture.completedFuture(identities)
                .thenApplyAsync(_ -> createLookups(identities, catalog, requestId, flags), thread)
                .thenCompose(lookups -> mayRunReplacedVersion
                        ? confirmVersion(lookups, catalog.getVersion()).thenApply(_ -> lookups)
                        : CompletableFuture.completedFuture(lookups))
                .thenCompose(lookups -> fetchReply(lookups.iterator(), requestId, NO_REPLY, identities.versionFailure))
                .exceptionally(LegacyResultLookup::encodeFailure)
                .thenAccept(onReply);
    }

    @Override
    public void followHomeRecord(
            long partitionHash, RequestId requestId, List<Long> fingerprints, Consumer<byte[]> onReply) {
        EncodedCall lookup =
                EncodedCall.createLegacyLookup(partitionHash, fingerprints).withFlags(CallFlags.LOOKUP);
        var _ = CompletableFuture.completedFuture(List.of(lookup).iterator())
                .thenComposeAsync(lookups -> fetchReply(lookups, requestId, NO_REPLY, null), thread)
                .exceptionally(_ -> NO_REPLY)
                .thenAccept(onReply);
    }

    /** Does not wait for the thread, which a constructor can have blocked. */
    @Override
    public void close() {
        thread.shutdownNow();
    }

    private LegacyJar getJar(LegacyVersion version) {
        return entries.stream()
                .filter(entry -> entry.version().jarPartDigests().equals(version.jarPartDigests()))
                .map(Entry::jar)
                .findFirst()
                .orElseGet(() -> new LegacyJar(() -> loader.loadCatalog(version)));
    }

    private List<EncodedCall> createLookups(
            LegacyIdentities identities, Catalog catalog, RequestId requestId, int flags) {
        identities.runRecordingFailure(() -> identities.addVersion(catalog));
        for (Entry entry : entries) {
            if (entry.coversRequest(identities.hasArrayHome, requestId.getTimestampMs())) {
                identities.runRecordingFailure(() -> addEntry(identities, entry));
            }
        }
        return identities.partitionHashes.stream()
                .map(partitionHash -> EncodedCall.createLegacyLookup(partitionHash, identities.fingerprints)
                        .withFlags(flags))
                .toList();
    }

    private static void addEntry(LegacyIdentities identities, Entry entry) {
        Catalog version = entry.jar().loadCatalog();
        FunctionSignature signature = version.findSignature(identities.functionId);
        if (!entry.hasOnlyArrayHomes() || (signature != null && signature.mayChangeArrayHome())) {
            identities.addVersion(version);
        }
    }

    /** The future fails if the shard of a lookup runs an earlier version, which could execute the request after that lookup. */
    private CompletableFuture<Void> confirmVersion(List<EncodedCall> lookups, long version) {
        return CompletableFuture.allOf(lookups.stream()
                .map(lookup -> caller.forwardCall(EncodedCall.createProgressQuery(lookup.getPartitionHash()), null)
                        .thenAccept(result -> requireVersion(ShardProgress.decodeResult(result), version)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private static void requireVersion(ShardProgress progress, long version) {
        if (progress.catalogVersion() < version) {
            throw new HotshardException(
                    ErrorCode.UNAVAILABLE,
                    Outcome.UNKNOWN,
                    "shardId=" + progress.shardId() + " has yet to switch to version=" + version);
        }
    }

    /**
     * Returns the first matching result, or else a conflict, which shows that the request may have executed. With a
     * versionFailure, lookups are incomplete, so only the result of an execution is returned.
     */
    private CompletableFuture<byte[]> fetchReply(
            Iterator<EncodedCall> lookups,
            RequestId requestId,
            byte[] defaultReply,
            @Nullable HotshardException versionFailure) {
        if (!lookups.hasNext()) {
            return versionFailure == null
                    ? CompletableFuture.completedFuture(defaultReply)
                    : CompletableFuture.failedFuture(versionFailure);
        }
        return caller.forwardCall(lookups.next(), requestId)
                .thenApply(LegacyResultLookup::encodeResult)
                .exceptionallyCompose(failure -> switch (unwrapFailure(failure)) {
                    case CallException error
                    when error.isFinal() ->
                        versionFailure == null
                                ? CompletableFuture.completedFuture(encodeError(error))
                                : fetchReply(lookups, requestId, defaultReply, versionFailure);
                    case CallException error
                    when error.getErrorCode() == ErrorCode.REQUEST_ID_CONFLICT ->
                        fetchReply(lookups, requestId, encodeError(error), versionFailure);
                    case CallException error
                    when error.getErrorCode() == ErrorCode.UNKNOWN_FUNCTION ->
                        fetchReply(lookups, requestId, defaultReply, versionFailure);
                    default -> CompletableFuture.failedFuture(failure);
                });
    }

    private static byte[] encodeResult(byte[] result) {
        ByteWriter reply = new ByteWriter();
        reply.writeByte(ReplyFrame.RESULT);
        reply.writeBytes(result);
        return reply.toByteArray();
    }

    private static byte[] encodeError(CallException error) {
        byte[] reply = new CallError(error.getErrorCode(), error.getOutcome(), String.valueOf(error.getMessage()))
                .encodeReply();
        if (error.isFinal()) {
            CallError.markReplyFinal(reply, 0);
        }
        return reply;
    }

    /** A failed lookup leaves the request's outcome unknown. */
    private static byte[] encodeFailure(Throwable failure) {
        Throwable cause = unwrapFailure(failure);
        boolean isExpired = cause instanceof CallException error && error.getErrorCode() == ErrorCode.REQUEST_EXPIRED;
        return new CallError(
                        isExpired ? ErrorCode.REQUEST_EXPIRED : ErrorCode.OVERLOADED,
                        Outcome.UNKNOWN,
                        "cannot tell whether the request executed before the upgrade or deploy: " + cause.getMessage(),
                        RETRY_DELAY_MS,
                        Frames.NO_NODE,
                        0)
                .encodeReply();
    }

    private static Throwable unwrapFailure(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}
