package io.hotshard.server.http;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.protocol.json.RecordJson;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The schemas by which an HTTP front end transcodes calls and results. It runs no code of the catalogs.
 *
 * @param current has the functions that the front end offers, and the history of their schemas
 * @param staged the newest version, which is current except during a deploy
 * @param versionCheck returns a future that fails unless the cluster runs no version that this node lacks
 */
public record FrontEndSchemas(Catalog current, Catalog staged, Supplier<CompletableFuture<Void>> versionCheck) {
    public FrontEndSchemas(Catalog current) {
        this(current, current, () -> CompletableFuture.completedFuture(null));
    }

    /** Fails with refusal, unless a deploy that this node has missed, or has yet to complete, can have made call valid. */
    CompletableFuture<byte[]> confirmRefusal(JsonCall call, HotshardException refusal) {
        return confirmRefusal(call::isAcceptedBy, refusal);
    }

    /** Does the same for any request. isAccepted tests whether a version accepts it. */
    public CompletableFuture<byte[]> confirmRefusal(Predicate<Catalog> isAccepted, HotshardException refusal) {
        if (staged.getVersion() != current.getVersion() && isAccepted.test(staged)) {
            String message = "this node has yet to switch to version=" + staged.getVersion() + " of the application";
            return CompletableFuture.failedFuture(
                    new HotshardException(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, message));
        }
        return versionCheck.get().thenCompose(_ -> CompletableFuture.failedFuture(refusal));
    }

    /** Formats result with the first version that declares all of it. Throws UNAVAILABLE if there is none. */
    byte[] formatResult(String functionName, byte[] result) {
        for (Catalog catalog : List.of(current, staged)) {
            FunctionSignature signature = catalog.findSignature(functionName);
            for (int index = 0;
                    signature != null && index < signature.versions().size();
                    index++) {
                ByteReader reader = new ByteReader(result);
                byte[] json = tryFormatResult(signature.versions().get(index), reader);
                if (json != null && !reader.hasRemaining()) {
                    return json;
                }
            }
        }
        throw new HotshardException(
                ErrorCode.UNAVAILABLE,
                Outcome.UNKNOWN,
                "this node lacks the version of " + functionName + " that produced the result");
    }

    private static byte @Nullable [] tryFormatResult(FunctionSignature.Version version, ByteReader result) {
        try {
            return RecordJson.formatResult(version, result);
        } catch (MalformedDataException _) {
            return null;
        }
    }
}
