package io.hotshard.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.json.RecordJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Several independent calls in one HTTP request, whose body is an array of {@code {"function", "requestId",
 * "arguments", "cancel"}}. The response has one JSON line for each call, in the order in which they end.
 */
public final class CallBatch {
    public static final int MAX_CALL_COUNT = 64;
    /** A sender stops adding calls here, so that the body usually needs no permit of {@link BodyLimiter}. */
    private static final int FULL_BODY_BYTES = BodyLimiter.MAX_SMALL_BODY_BYTES - 1024;

    /** The limits on names and numbers apply when each call's arguments are parsed. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNameLength(HttpPipeline.MAX_BODY_BYTES)
                    .maxNumberLength(HttpPipeline.MAX_BODY_BYTES)
                    .build())
            .build();

    private final ByteWriter body = new ByteWriter();
    private int callCount;

    public void addCall(TransactionFunction<?, ?> function, Record arguments, @Nullable RequestId requestId) {
        writeText(
                body,
                (callCount++ == 0 ? "[" : ",") + "{\"function\":\"" + function.getName()
                        + (requestId == null ? "" : "\",\"requestId\":\"" + requestId) + "\",\"arguments\":");
        body.writeBytes(RecordJson.formatRecord(arguments));
        body.writeByte('}');
    }

    public boolean isEmpty() {
        return callCount == 0;
    }

    public boolean isFull() {
        return callCount == MAX_CALL_COUNT || body.getLength() >= FULL_BODY_BYTES;
    }

    /** Returns the request's body, and empties this batch. */
    public byte[] takeBody() {
        body.writeByte(']');
        byte[] bytes = body.toByteArray();
        body.clear();
        callCount = 0;
        return bytes;
    }

    /** Checks only the envelope, so that a call with bad arguments fails alone. */
    static List<JsonCall> parseCalls(byte[] json) {
        List<JsonCall> calls = new ArrayList<>();
        try (JsonParser parser = JSON.createParser(maskSurrogateEscapes(json))) {
            requireForm(parser.nextToken() == JsonToken.START_ARRAY, "the body must be an array of calls");
            requireForm(parser.currentTokenLocation().getByteOffset() >= 0, "the body must be UTF-8");
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                if (calls.size() == MAX_CALL_COUNT) {
                    throw new HotshardException(
                            ErrorCode.TOO_LARGE,
                            Outcome.NOT_APPLIED,
                            "a batch has at most " + MAX_CALL_COUNT + " calls");
                }
                calls.add(parseCall(parser, json));
            }
            requireForm(parser.nextToken() == null, "the body has trailing content after its array");
            return calls;
        } catch (IOException e) {
            String reason =
                    e instanceof JsonProcessingException invalid ? invalid.getOriginalMessage() : e.getMessage();
            throw new InvalidArgumentException("malformed JSON at the call with index=" + calls.size() + ": " + reason);
        }
    }

    /** Needs no parser, so it also covers a malformed body. The field's letters can be escaped, or be in UTF-16 or UTF-32. */
    static boolean mayContainCancellation(String body) {
        return body.contains("\"cancel\"") || body.contains("\\u006") || body.indexOf(0) >= 0;
    }

    /** response is what a request with only this call would have got. */
    static byte[] formatLine(int index, ApiResponse response) {
        String retryAfter = response.headers().get("retry-after");
        String position = response.headers().get(FunctionRoutes.POSITION_HEADER);
        ByteWriter line = new ByteWriter();
        writeText(
                line,
                "{\"index\":" + index + (retryAfter == null ? "" : ",\"retryAfterSeconds\":" + retryAfter)
                        + (position == null ? "" : ",\"position\":\"" + position + "\"")
                        + (response.isOk() ? ",\"result\":" : ",\"error\":"));
        line.writeBytes(response.body());
        writeText(line, "}\n");
        return line.toByteArray();
    }

    /** Jackson refuses an unpaired surrogate even in a field name that it skips. The result has the same offsets. */
    private static byte[] maskSurrogateEscapes(byte[] json) {
        byte[] masked = json.clone();
        for (int offset = 0; offset + 2 < json.length; offset += json[offset] == '\\' ? 2 : 1) {
            if (json[offset] == '\\' && json[offset + 1] == 'u' && Character.toLowerCase(json[offset + 2]) == 'd') {
                masked[offset + 2] = '0';
            }
        }
        return masked;
    }

    private static JsonCall parseCall(JsonParser parser, byte[] json) throws IOException {
        requireForm(parser.currentToken() == JsonToken.START_OBJECT, "each call must be an object");
        String function = null;
        List<String> requestIds = null;
        byte[] arguments = null;
        Boolean isCancellation = null;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            JsonToken token = parser.nextToken();
            if (name.equals("function") && token == JsonToken.VALUE_STRING && function == null) {
                function = parser.getText();
            } else if (name.equals("requestId") && token == JsonToken.VALUE_STRING && requestIds == null) {
                requestIds = List.of(parser.getText());
            } else if (name.equals("requestId") && token == JsonToken.VALUE_NULL && requestIds == null) {
                requestIds = List.of();
            } else if (name.equals("cancel") && token.isBoolean() && isCancellation == null) {
                isCancellation = parser.getBooleanValue();
            } else if (name.equals("arguments") && token == JsonToken.START_OBJECT && arguments == null) {
                int startOffset = (int) parser.currentTokenLocation().getByteOffset();
                parser.skipChildren();
                arguments = Arrays.copyOfRange(
                        json, startOffset, (int) parser.currentLocation().getByteOffset());
            } else {
                throw new InvalidArgumentException("field "
                        + parser.getParsingContext().pathAsPointer() + " is unknown, repeated or of the wrong type");
            }
        }
        if (function == null || arguments == null) {
            throw new InvalidArgumentException(
                    "call " + parser.getParsingContext().pathAsPointer() + " needs the fields function and arguments");
        }
        return new JsonCall(
                function, requestIds == null ? List.of() : requestIds, arguments, Boolean.TRUE.equals(isCancellation));
    }

    private static void requireForm(boolean condition, String message) {
        if (!condition) {
            throw new InvalidArgumentException(message);
        }
    }

    private static void writeText(ByteWriter writer, String text) {
        writer.writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }
}
