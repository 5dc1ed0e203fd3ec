package io.hotshard.protocol.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.Codecs;
import io.hotshard.api.codec.ResultCodec;
import io.hotshard.api.schema.ColumnLayout;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.api.schema.RefusedRecords;
import io.hotshard.api.schema.ValueSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/**
 * Converts records and results to and from JSON. Thread-safe.
 *
 * <p>A record is an object without its null components. An enum is its name, a byte[] is Base64, and an
 * {@link io.hotshard.api.OpaqueId} is a string. A long is written as a number and read from a number or a string.
 * Reading is strict, and its errors are {@link InvalidArgumentException}s that name the field.
 */
public final class RecordJson {
    private static final String STATUS_FIELD = "status";
    private static final String OK_STATUS = "OK";
    private static final int MAX_NESTING_DEPTH = 32;

    private static final JsonMapper MAPPER = new JsonMapper(JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_NESTING_DEPTH)
                    .build())
            .build());

    /** Reads a value from its first token to its last. */
    @FunctionalInterface
    private interface ValueReader<T> {
        T readValue(JsonParser parser) throws IOException;
    }

    @FunctionalInterface
    private interface ValueWriter {
        void writeValue(JsonGenerator output) throws IOException;
    }

    private RecordJson() {}

    public static <R extends Record> R parseRecord(Class<R> recordType, byte[] json) {
        return decodeRecord(recordType, transcodeRecord(ValueSchema.describeRecord(recordType), json));
    }

    /** Like {@link #parseRecord}, but refuses a malformed OpaqueId, which would be stored as 0. */
    public static <R extends Record> R parseRow(Class<R> rowType, byte[] json) {
        ValueSchema schema = ValueSchema.describeRecord(rowType);
        return decodeRecord(
                rowType, parseJson(json, parser -> new JsonTranscoder(parser, true).transcodeRecord(schema)));
    }

    private static <R extends Record> R decodeRecord(Class<R> recordType, byte[] encoded) {
        try {
            return Codecs.getArgumentCodec(recordType).decode(new ByteReader(encoded));
        } catch (RuntimeException e) {
            throw RefusedRecords.isRefusal(e)
                    ? RefusedRecords.describeRefusal(recordType, new ByteReader(encoded), e)
                    : e;
        }
    }

    /** Returns the binary form of a record. It runs no constructor. */
    public static byte[] transcodeRecord(ValueSchema schema, byte[] json) {
        return parseJson(json, parser -> new JsonTranscoder(parser, false).transcodeRecord(schema));
    }

    public static <R extends Record> R parseRecord(Class<R> recordType, String json) {
        return parseRecord(recordType, json.getBytes(StandardCharsets.UTF_8));
    }

    public static <V extends Record> Result<V> parseResult(TransactionFunction<?, V> function, byte[] json) {
        return resultFromTree(function, parseTree(json));
    }

    /** Returns one line of UTF-8 with no line terminator. */
    public static byte[] formatRecord(Record value) {
        return formatJson(output -> RecordWriter.writeRecord(value, output));
    }

    /** Returns {@code {"status": "OK", ...components}} or {@code {"status": "REJECTION"}}. */
    public static byte[] formatResult(Result<?> result) {
        return formatJson(output -> {
            output.writeStartObject();
            output.writeStringField(STATUS_FIELD, result.getStatus());
            if (result.isOk()) {
                RecordWriter.writeComponents(result.getValue(), output);
            }
            output.writeEndObject();
        });
    }

    /**
     * Formats a binary result, so that the text depends on no constructor, accessor or appended field. Fields that
     * function lacks remain in result, and a constant that it lacks causes a MalformedDataException. So does a result
     * that lacks a field of a nested record.
     */
    public static byte[] formatResult(FunctionSignature.Version function, ByteReader result) {
        String rejection = ResultCodec.readRejection(result, function.rejections());
        ByteReader value =
                rejection == null ? function.value().openInline(result, ColumnLayout.Usage.EXACT_RESULT) : result;
        return formatJson(output -> {
            output.writeStartObject();
            output.writeStringField(STATUS_FIELD, rejection == null ? OK_STATUS : Result.formatStatus(rejection));
            new ResultTranscoder(value, output).copyComponents(function.value());
            output.writeEndObject();
        });
    }

    public static <R extends Record> R fromTree(Class<R> recordType, JsonNode tree) {
        return parseRecord(recordType, formatJson(output -> output.writeTree(tree)));
    }

    public static <V extends Record> Result<V> resultFromTree(TransactionFunction<?, V> function, JsonNode tree) {
        String status = tree.path(STATUS_FIELD).asText();
        if (status.equals(OK_STATUS)) {
            ObjectNode fields = JsonNodeFactory.instance.objectNode().setAll((ObjectNode) tree);
            return Result.ok(fromTree(function.getValueType(), fields.without(STATUS_FIELD)));
        }
        for (Enum<?> rejection : function.getRejections()) {
            if (Result.formatStatus(rejection).equals(status)) {
                return Result.reject(rejection);
            }
        }
        throw new InvalidArgumentException("status '" + status + "' is not a result of " + function);
    }

    public static ObjectNode toTree(Record value) {
        return (ObjectNode) parseTree(formatRecord(value));
    }

    public static ObjectNode toTree(Result<?> result) {
        return (ObjectNode) parseTree(formatResult(result));
    }

    private static JsonNode parseTree(byte[] json) {
        return parseJson(json, MAPPER::readTree);
    }

    private static <T> T parseJson(byte[] json, ValueReader<T> reader) {
        try (JsonParser parser = MAPPER.createParser(json)) {
            return parseSingleValue(parser, reader);
        } catch (IOException e) {
            throw new InvalidArgumentException("malformed JSON: " + e.getMessage());
        }
    }

    private static <T> T parseSingleValue(JsonParser parser, ValueReader<T> reader) throws IOException {
        try {
            if (parser.nextToken() == null) {
                throw new InvalidArgumentException("the JSON text is empty; expected an object");
            }
            T value = reader.readValue(parser);
            if (parser.nextToken() != null) {
                throw new InvalidArgumentException("the JSON text has trailing content after its value");
            }
            return value;
        } catch (JsonProcessingException e) {
            String pointer = parser.getParsingContext().pathAsPointer().toString();
            throw new InvalidArgumentException(
                    "malformed JSON" + (pointer.isEmpty() ? "" : " at " + JsonTranscoder.abbreviateText(pointer)) + ": "
                            + e.getOriginalMessage());
        }
    }

    private static byte[] formatJson(ValueWriter writer) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream(0);
        try (JsonGenerator output = MAPPER.createGenerator(bytes)) {
            writer.writeValue(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }
}
