package io.hotshard.protocol.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonParser.NumberType;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Limits;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Utf8;
import io.hotshard.api.schema.ColumnLayout;
import io.hotshard.api.schema.ValueSchema;
import io.hotshard.protocol.LogText;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Writes JSON tokens as a binary record, without running application code. A method starts at the first token of its value
 * and ends at the last. An error names the value by its path, such as {@code sections[0].name}.
 */
final class JsonTranscoder {
    private static final Pattern DECIMAL_INTEGER = Pattern.compile("-?[0-9]+");

    /** UUID.fromString also accepts shorter groups and signs. */
    private static final Pattern UUID_TEXT = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    /** JSON has no such numbers, so Jackson writes them as strings. */
    private static final Set<String> NON_FINITE_NUMBERS = Set.of("NaN", "Infinity", "-Infinity");

    private static final int MAX_QUOTED_LENGTH = 80;
    private static final int INITIAL_OUTPUT_BYTES = 64;

    private final JsonParser parser;
    private final boolean requiresValidIds;
    private final ByteWriter output = new ByteWriter(INITIAL_OUTPUT_BYTES);

    /** If requiresValidIds is false, a malformed OpaqueId becomes 0. */
    JsonTranscoder(JsonParser parser, boolean requiresValidIds) {
        this.requiresValidIds = requiresValidIds;
        this.parser = parser;
    }

    static String abbreviateText(String text) {
        return text.length() <= MAX_QUOTED_LENGTH ? text : LogText.truncateText(text, MAX_QUOTED_LENGTH) + "...";
    }

    /** Omits the trailing nulls of a record above the limit of arguments, since a deploy can have appended them. */
    byte[] transcodeRecord(ValueSchema schema) throws IOException {
        int significantLength = copyRecord(schema);
        ColumnLayout layout = schema.layout();
        if (layout != null) {
            ByteWriter columns = new ByteWriter();
            layout.writeColumns(output, ColumnLayout.Usage.ARGUMENTS, columns);
            return columns.toByteArray();
        }
        if (output.getLength() > Limits.MAX_ARGUMENT_BYTES) {
            output.truncate(significantLength);
        }
        return output.toByteArray();
    }

    /** Returns the offset in output after the last component that is not null. */
    private int copyRecord(ValueSchema schema) throws IOException {
        requireType(parser.isExpectedStartObjectToken(), "an object");
        List<ValueSchema> components = schema.children();
        int recordOffset = output.getLength();
        int[] offsets = new int[components.size()];
        // Every value has at least one byte, so a length of 0 marks a missing field.
        int[] lengths = new int[components.size()];
        int lastValueIndex = -1;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            int index = findComponentIndex(schema, name);
            if (lengths[index] > 0) {
                throw new InvalidArgumentException("Duplicate field '" + getPath() + "'");
            }
            if (parser.nextToken() != JsonToken.VALUE_NULL) {
                lastValueIndex = Math.max(lastValueIndex, index);
            }
            offsets[index] = output.getLength();
            copyValue(components.get(index));
            lengths[index] = output.getLength() - offsets[index];
        }
        byte[] fields = takeOutput(recordOffset);
        int significantLength = recordOffset;
        for (int index = 0; index < components.size(); index++) {
            if (lengths[index] > 0) {
                output.writeBytes(fields, offsets[index] - recordOffset, lengths[index]);
            } else if (components.get(index).optional()) {
                output.writeBoolean(false);
            } else {
                throw new InvalidArgumentException(
                        appendName(getPath(), components.get(index).name()) + " is required but missing");
            }
            significantLength = index <= lastValueIndex ? output.getLength() : significantLength;
        }
        return significantLength;
    }

    private int findComponentIndex(ValueSchema schema, String name) {
        int index = schema.findComponentIndex(name);
        if (index < 0) {
            throw new InvalidArgumentException(getPath() + " is an unknown field; the fields are "
                    + schema.children().stream().map(ValueSchema::name).toList());
        }
        return index;
    }

    private void copyValue(ValueSchema schema) throws IOException {
        boolean isPresent = !parser.hasToken(JsonToken.VALUE_NULL);
        if (schema.optional()) {
            output.writeBoolean(isPresent);
        } else if (!isPresent) {
            throw new InvalidArgumentException(getPath() + " is required but null");
        }
        if (!isPresent) {
            return;
        }
        switch (schema.kind()) {
            case BOOLEAN -> output.writeBoolean(readBoolean());
            case INT -> output.writeSignedVarInt(readInt());
            case LONG -> output.writeSignedVarLong(schema.opaqueId() ? readOpaqueId() : readLong());
            case DOUBLE -> output.writeDouble(readDouble());
            case STRING -> output.writeString(readString());
            case UUID -> output.writeUuid(readUuid());
            case BYTE_ARRAY -> output.writeSizedBytes(readBase64());
            case ENUM -> output.writeVarLong(readOrdinal(schema.constants()));
            case INT_ARRAY, LONG_ARRAY, LIST -> copyElements(schema);
            case RECORD -> copyRecord(schema);
        }
    }

    private void copyElements(ValueSchema schema) throws IOException {
        requireType(parser.isExpectedStartArrayToken(), "an array");
        int offset = output.getLength();
        int elementCount = 0;
        for (; parser.nextToken() != JsonToken.END_ARRAY; elementCount++) {
            switch (schema.kind()) {
                case INT_ARRAY -> output.writeSignedVarInt(readInt());
                case LONG_ARRAY -> output.writeLong(readLong());
                default -> copyValue(schema.getElement());
            }
        }
        byte[] elements = takeOutput(offset);
        output.writeVarLong(elementCount);
        output.writeBytes(elements);
    }

    private byte[] takeOutput(int offset) {
        byte[] bytes = Arrays.copyOfRange(output.getArray(), offset, output.getLength());
        output.truncate(offset);
        return bytes;
    }

    private boolean readBoolean() throws IOException {
        requireType(parser.currentToken().isBoolean(), "true or false");
        return parser.getBooleanValue();
    }

    private int readInt() throws IOException {
        requireType(isLong() && parser.getLongValue() == (int) parser.getLongValue(), "a 32-bit integer");
        return parser.getIntValue();
    }

    private long readLong() throws IOException {
        String expected = "a 64-bit integer";
        if (parser.hasToken(JsonToken.VALUE_STRING)
                && DECIMAL_INTEGER.matcher(parser.getText()).matches()) {
            try {
                return Long.parseLong(parser.getText());
            } catch (NumberFormatException e) {
                throw createTypeError(expected);
            }
        }
        requireType(isLong(), expected);
        return parser.getLongValue();
    }

    private long readOpaqueId() throws IOException {
        String text = readString();
        long id = OpaqueIds.parseId(text);
        requireType(
                id != 0 || !requiresValidIds || text.equals(OpaqueIds.formatId(0)),
                "an ID of 16 lower-case hexadecimal digits");
        return id;
    }

    private boolean isLong() throws IOException {
        return parser.hasToken(JsonToken.VALUE_NUMBER_INT) && parser.getNumberType() != NumberType.BIG_INTEGER;
    }

    private double readDouble() throws IOException {
        if (parser.hasToken(JsonToken.VALUE_STRING) && NON_FINITE_NUMBERS.contains(parser.getText())) {
            return Double.parseDouble(parser.getText());
        }
        requireType(
                parser.currentToken().isNumeric() && Double.isFinite(parser.getDoubleValue()),
                "a 64-bit floating-point number");
        // The parser takes "-0" for the integer 0, which has no sign.
        return parser.getText().equals("-0") ? -0.0 : parser.getDoubleValue();
    }

    private String readString() throws IOException {
        requireType(parser.hasToken(JsonToken.VALUE_STRING), "a string");
        String text = parser.getText();
        if (!Utf8.canEncode(text)) {
            throw new InvalidArgumentException(getPath() + " contains an unpaired surrogate");
        }
        return text;
    }

    private UUID readUuid() throws IOException {
        requireType(
                parser.hasToken(JsonToken.VALUE_STRING)
                        && UUID_TEXT.matcher(parser.getText()).matches(),
                "a UUID of 36 characters");
        return UUID.fromString(parser.getText());
    }

    private byte[] readBase64() throws IOException {
        requireType(parser.hasToken(JsonToken.VALUE_STRING), "Base64");
        try {
            return Base64.getDecoder().decode(parser.getText());
        } catch (IllegalArgumentException e) {
            throw createTypeError("Base64");
        }
    }

    private int readOrdinal(List<String> constants) throws IOException {
        int ordinal = parser.hasToken(JsonToken.VALUE_STRING) ? constants.indexOf(parser.getText()) : -1;
        if (ordinal < 0) {
            throw createTypeError("one of " + constants);
        }
        return ordinal;
    }

    private void requireType(boolean condition, String expected) throws IOException {
        if (!condition) {
            throw createTypeError(expected);
        }
    }

    private InvalidArgumentException createTypeError(String expected) throws IOException {
        String path = getPath();
        String actual = abbreviateText(parser.readValueAsTree().toString());
        return new InvalidArgumentException(
                (path.isEmpty() ? "the JSON value" : path) + " must be " + expected + ", not " + actual);
    }

    /** Returns the path of the value at the current token, which is empty for the root. */
    private String getPath() {
        JsonStreamContext context = parser.getParsingContext();
        return formatPath(parser.currentToken().isStructStart() ? context.getParent() : context);
    }

    private static String formatPath(JsonStreamContext context) {
        if (context.inRoot()) {
            return "";
        }
        String parentPath = formatPath(context.getParent());
        return context.inArray()
                ? parentPath + "[" + context.getCurrentIndex() + "]"
                : appendName(parentPath, abbreviateText(context.getCurrentName()));
    }

    private static String appendName(String path, String name) {
        return path.isEmpty() ? name : path + "." + name;
    }
}
