package io.hotshard.server.http;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.json.RecordJson;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The versions of the application that an HTTP front end knows.
 *
 * @param current encodes new requests
 * @param staged the newest version, which is current except during a deploy
 * @param others can have encoded or executed the first attempt of a retry
 * @param versionCheck returns a future that fails unless the cluster runs no version that this node lacks
 */
public record FrontEndCatalogs(
        Catalog current, Catalog staged, OtherVersions others, Supplier<CompletableFuture<Void>> versionCheck) {
    /** The defaults describe an application that has no other version. Thread-safe. */
    public interface OtherVersions {
        /** Returns the greatest request ID timestamp that one of the versions can have executed. */
        default long getLastIdMs() {
            return Long.MIN_VALUE;
        }

        /** Returns the same for the versions whose code is gone. */
        default long getLastUnknownIdMs() {
            return Long.MIN_VALUE;
        }

        /** Returns false if the shards have confirmed that none of the versions has executed idTimestampMs. */
        default boolean mayHaveExecuted(long idTimestampMs) {
            return false;
        }

        /** Returns the IDs of the configured jars that nodes can be running, or none if current was deployed. */
        default List<Long> getJarIds() {
            return List.of();
        }

        /** Returns whether current is a configured jar that some node may not know. */
        default boolean isUnannounced() {
            return false;
        }

        /** Passes each version that can have executed idTimestampMs to visitor, one at a time and on any thread. */
        default CompletableFuture<Void> visitCatalogs(long idTimestampMs, Consumer<Catalog> visitor) {
            return CompletableFuture.completedFuture(null);
        }
    }

    public FrontEndCatalogs(Catalog current) {
        this(current, current, new OtherVersions() {}, () -> CompletableFuture.completedFuture(null));
    }

    /** Fails with refusal, unless a deploy that this node has missed, or has yet to complete, can have made call valid. */
    CompletableFuture<byte[]> confirmRefusal(JsonCall call, Throwable refusal) {
        if (staged != current && call.isAcceptedBy(staged)) {
            String message = "this node has yet to switch to version=" + staged.getVersion() + " of the application";
            return CompletableFuture.failedFuture(
                    new HotshardException(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, message));
        }
        return versionCheck.get().thenCompose(_ -> CompletableFuture.failedFuture(refusal));
    }

    /** Returns the error for a call that current has accepted, and that a shard has answered with failure. */
    static Throwable translateShardFailure(Throwable failure) {
        return failure instanceof HotshardException error && error.getErrorCode() == ErrorCode.UNKNOWN_FUNCTION
                ? new HotshardException(
                        ErrorCode.UNAVAILABLE,
                        error.getOutcome(),
                        "this node and the shard run different versions of the application: " + error.getMessage())
                : failure;
    }

    boolean mayPredateDeploy(RequestId requestId) {
        return requestId.getTimestampMs() <= others.getLastIdMs();
    }

    /**
     * Formats result with the first version that declares all of it, or else without the undeclared fields. requestId
     * is null for a read, which only a running version can have answered.
     */
    CompletableFuture<byte[]> formatResult(String functionName, @Nullable RequestId requestId, byte[] result) {
        ResultFormatter formatter = new ResultFormatter(functionName, result);
        formatter.tryCatalog(current);
        return formatter.isComplete
                ? CompletableFuture.completedFuture(formatter.requireJson())
                : others.visitCatalogs(
                                requestId == null ? Long.MAX_VALUE : requestId.getTimestampMs(), formatter::tryCatalog)
                        .thenApply(_ -> formatter.requireJson());
    }

    private static final class ResultFormatter {
        private final String functionName;
        private final byte[] result;
        private byte @Nullable [] json;
        private boolean isComplete;

        ResultFormatter(String functionName, byte[] result) {
            this.functionName = functionName;
            this.result = result;
        }

        void tryCatalog(Catalog catalog) {
            if (isComplete) {
                return;
            }
            ByteReader reader = new ByteReader(result);
            byte[] candidate = tryFormatResult(catalog.findFunction(functionName), reader);
            isComplete = candidate != null && !reader.hasRemaining();
            json = isComplete || json == null ? candidate : json;
        }

        byte[] requireJson() {
            if (json == null) {
                throw new HotshardException(
                        ErrorCode.UNAVAILABLE,
                        Outcome.UNKNOWN,
                        "this node lacks the version of " + functionName + " that produced the result");
            }
            return json;
        }
    }

    private static byte @Nullable [] tryFormatResult(@Nullable TransactionFunction<?, ?> function, ByteReader result) {
        try {
            return function == null ? null : RecordJson.formatResult(function, result);
        } catch (MalformedDataException _) {
            return null;
        }
    }
}
