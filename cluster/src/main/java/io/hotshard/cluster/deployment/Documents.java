package io.hotshard.cluster.deployment;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.hotshard.api.codec.UnsupportedFormatException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;

/** Converts between records and the JSON of their components. */
public final class Documents {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .visibility(PropertyAccessor.GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .build();

    private static final ObjectMapper DIGEST_MAPPER =
            MAPPER.copy().setDefaultPropertyInclusion(JsonInclude.Include.NON_DEFAULT);

    private Documents() {}

    public static byte[] encodeJson(Record document) {
        return encodeJson(MAPPER, document);
    }

    /** Shards store this digest. It omits components with default values, so that a later release can add some. */
    static long computeStableDigest(Record document) {
        return HexFormat.fromHexDigitsToLong(
                Blob.computeDigest(encodeJson(DIGEST_MAPPER, document)), 0, 2 * Long.BYTES);
    }

    private static byte[] encodeJson(ObjectMapper mapper, Record document) {
        try {
            return mapper.writeValueAsBytes(document);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T extends Record> T decodeJson(byte[] json, Class<T> type) throws IOException {
        return MAPPER.readValue(json, type);
    }

    /** Checks the field formatVersion before it binds the others, which another version may have changed. */
    public static <T extends Record> T decodeJson(byte[] json, Class<T> type, int minVersion, int maxVersion)
            throws IOException {
        UnsupportedFormatException.checkVersion(type.getSimpleName(), readFormatVersion(json), minVersion, maxVersion);
        return decodeJson(json, type);
    }

    /** Returns 0 if json has no field formatVersion. */
    public static int readFormatVersion(byte[] json) throws IOException {
        JsonNode tree = MAPPER.readTree(json);
        return tree.path("formatVersion").asInt();
    }

    public static Blob writeBlob(Record document, Blob.PartWriter writer) throws IOException {
        return Blob.writeContent(encodeJson(document), writer);
    }

    public static <T extends Record> T readBlob(Blob blob, Class<T> type, Blob.PartReader reader) throws IOException {
        return decodeJson(blob.readContent(reader), type);
    }
}
