package io.hotshard.protocol.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonParser.NumberType;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.codec.RecordSchema;
import io.hotshard.api.codec.Utf8;
import io.hotshard.api.codec.ValueType;
import io.hotshard.protocol.LogText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads records from JSON tokens. A method starts at the first token of its value and ends at the last. An error names
 * the value by its path, such as {@code sections[0].name}.
 */
final class RecordReader {
    private static final Pattern DECIMAL_INTEGER = Pattern.compile("-?[0-9]+");

    /** JSON has no such numbers, so Jackson writes them as strings. */
    private static final Set<String> NON_FINITE_NUMBERS = Set.of("NaN", "Infinity", "-Infinity");

    private static final int MAX_QUOTED_LENGTH = 80;

    private final JsonParser parser;

    RecordReader(JsonParser parser) {
        this.parser = parser;
    }

    static String abbreviateText(String text) {
        return text.length() <= MAX_QUOTED_LENGTH ? text : LogText.truncateText(text, MAX_QUOTED_LENGTH) + "...";
    }

    ParsedRecord readRecord(Class<?> recordType) throws IOException {
        requireType(parser.isExpectedStartObjectToken(), "an object");
        RecordAccess access = RecordAccess.getAccess(recordType);
        return new ParsedRecord(access, readComponents(access.getComponents()));
    }

    private @Nullable Object[] readComponents(List<RecordSchema.Component> components) throws IOException {
        @Nullable Object[] values = new Object[components.size()];
        boolean[] isPresent = new boolean[values.length];
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            int index = findComponentIndex(components, name);
            if (isPresent[index]) {
                throw new InvalidArgumentException("Duplicate field '" + getPath() + "'");
            }
            isPresent[index] = true;
            RecordSchema.Component component = components.get(index);
            boolean isNull = parser.nextToken() == JsonToken.VALUE_NULL;
            values[index] = component.opaqueId() && !isNull
                    ? Long.valueOf(OpaqueIds.parseId(readString()))
                    : readValue(component.type());
        }
        for (int index = 0; index < values.length; index++) {
            if (!isPresent[index] && !components.get(index).type().optional()) {
                throw new InvalidArgumentException(
                        appendName(getPath(), components.get(index).getName()) + " is required but missing");
            }
        }
        return values;
    }

    private int findComponentIndex(List<RecordSchema.Component> components, String name) {
        for (int index = 0; index < components.size(); index++) {
            if (components.get(index).getName().equals(name)) {
                return index;
            }
        }
        throw new InvalidArgumentException(getPath() + " is an unknown field; the fields are "
                + components.stream().map(RecordSchema.Component::getName).toList());
    }

    private @Nullable Object readValue(ValueType type) throws IOException {
        if (parser.hasToken(JsonToken.VALUE_NULL)) {
            if (!type.optional()) {
                throw new InvalidArgumentException(getPath() + " is required but null");
            }
            return null;
        }
        return switch (type.kind()) {
            case BOOLEAN -> readBoolean();
            case INT -> readInt();
            case LONG -> readLong();
            case DOUBLE -> readDouble();
            case STRING -> readString();
            case BYTE_ARRAY -> readBase64();
            case INT_ARRAY -> readIntArray();
            case LONG_ARRAY -> readLongArray();
            case ENUM -> readEnum(type.javaType().getEnumConstants());
            case LIST -> readList(type.requireElementType());
            case RECORD -> readRecord(type.javaType());
        };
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

    private byte[] readBase64() throws IOException {
        requireType(parser.hasToken(JsonToken.VALUE_STRING), "Base64");
        try {
            return Base64.getDecoder().decode(parser.getText());
        } catch (IllegalArgumentException e) {
            throw createTypeError("Base64");
        }
    }

    private Object readEnum(Object[] constants) throws IOException {
        for (Object constant : constants) {
            if (parser.hasToken(JsonToken.VALUE_STRING)
                    && ((Enum<?>) constant).name().equals(parser.getText())) {
                return constant;
            }
        }
        // An enum's toString is application code.
        throw createTypeError("one of "
                + Arrays.stream(constants)
                        .map(constant -> ((Enum<?>) constant).name())
                        .toList());
    }

    private int[] readIntArray() throws IOException {
        IntStream.Builder elements = IntStream.builder();
        for (requireArray(); advanceToElement(); ) {
            elements.add(readInt());
        }
        return elements.build().toArray();
    }

    private long[] readLongArray() throws IOException {
        LongStream.Builder elements = LongStream.builder();
        for (requireArray(); advanceToElement(); ) {
            elements.add(readLong());
        }
        return elements.build().toArray();
    }

    private List<?> readList(ValueType elementType) throws IOException {
        List<@Nullable Object> elements = new ArrayList<>();
        for (requireArray(); advanceToElement(); ) {
            elements.add(readValue(elementType));
        }
        return elements;
    }

    private void requireArray() throws IOException {
        requireType(parser.isExpectedStartArrayToken(), "an array");
    }

    private boolean advanceToElement() throws IOException {
        return parser.nextToken() != JsonToken.END_ARRAY;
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

    static String appendName(String path, String name) {
        return path.isEmpty() ? name : path + "." + name;
    }
}
