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
import org.jspecify.annotations.Nullable;

/**
 * The versions of the application that an HTTP front end knows.
 *
 * @param current encodes new requests
 * @param others can have encoded or executed the first attempt of a retry
 * @param lastUnknownIdMs the greatest request ID timestamp that a version missing from others can have executed
 */
public record FrontEndCatalogs(Catalog current, List<OtherVersion> others, long lastUnknownIdMs) {
    /** lastIdMs is the greatest request ID timestamp that the version can have executed. */
    public record OtherVersion(Catalog catalog, long lastIdMs) {}

    public FrontEndCatalogs(Catalog current) {
        this(current, List.of(), Long.MIN_VALUE);
    }

    boolean mayPredateDeploy(RequestId requestId) {
        for (OtherVersion version : others) {
            if (requestId.getTimestampMs() <= version.lastIdMs()) {
                return true;
            }
        }
        return false;
    }

    /** Formats result with the first version that declares all of it, or else without the undeclared fields. */
    byte[] formatResult(String functionName, byte[] result) {
        byte[] partialJson = null;
        for (int index = 0; index <= others.size(); index++) {
            Catalog catalog = index == 0 ? current : others.get(index - 1).catalog();
            ByteReader reader = new ByteReader(result);
            byte[] json = tryFormatResult(catalog.findFunction(functionName), reader);
            if (json != null && !reader.hasRemaining()) {
                return json;
            }
            partialJson = partialJson == null ? json : partialJson;
        }
        if (partialJson == null) {
            throw new HotshardException(
                    ErrorCode.UNAVAILABLE,
                    Outcome.UNKNOWN,
                    "this node lacks the version of " + functionName + " that produced the result");
        }
        return partialJson;
    }

    private static byte @Nullable [] tryFormatResult(@Nullable TransactionFunction<?, ?> function, ByteReader result) {
        try {
            return function == null ? null : RecordJson.formatResult(function, result);
        } catch (MalformedDataException _) {
            return null;
        }
    }
}
