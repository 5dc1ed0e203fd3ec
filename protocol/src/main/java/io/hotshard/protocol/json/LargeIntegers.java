package io.hotshard.protocol.json;

import io.hotshard.api.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Many JSON parsers silently round an integer whose magnitude exceeds 2^53 - 1, so RFC 7493 recommends a string. */
public final class LargeIntegers {
    private static final long MAX_SAFE_INTEGER = (1L << 53) - 1;
    private static final byte[] MAX_SAFE_DIGITS =
            Long.toString(MAX_SAFE_INTEGER).getBytes(StandardCharsets.US_ASCII);

    private LargeIntegers() {}

    static boolean isLarge(long value) {
        return value > MAX_SAFE_INTEGER || value < -MAX_SAFE_INTEGER;
    }

    /** Returns json, which {@link RecordJson} has written, with each such integer as a string. It allocates only if there is one. */
    public static byte[] quoteIntegers(byte[] json) {
        ByteWriter output = null;
        int copiedLength = 0;
        for (int offset = 0; offset < json.length; ) {
            int endOffset = findTokenEnd(json, offset);
            if (isLargeInteger(json, json[offset] == '-' ? offset + 1 : offset, endOffset)) {
                output = output == null ? new ByteWriter() : output;
                output.writeBytes(json, copiedLength, offset - copiedLength);
                output.writeByte('"');
                output.writeBytes(json, offset, endOffset - offset);
                output.writeByte('"');
                copiedLength = endOffset;
            }
            offset = endOffset;
        }
        if (output == null) {
            return json;
        }
        output.writeBytes(json, copiedLength, json.length - copiedLength);
        return output.toByteArray();
    }

    /** Returns the end of the string or number at startOffset, or else the next offset. */
    private static int findTokenEnd(byte[] json, int startOffset) {
        int offset = startOffset + 1;
        if (json[startOffset] == '"') {
            while (json[offset] != '"') {
                offset += json[offset] == '\\' ? 2 : 1;
            }
            return offset + 1;
        }
        while (isNumberPart(json[startOffset]) && offset < json.length && isNumberPart(json[offset])) {
            offset++;
        }
        return offset;
    }

    private static boolean isNumberPart(byte character) {
        return isDigit(character) || character == '-' || character == '.' || character == 'E';
    }

    private static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isLargeInteger(byte[] json, int startOffset, int endOffset) {
        for (int offset = startOffset; offset < endOffset; offset++) {
            if (!isDigit(json[offset])) {
                return false;
            }
        }
        int digitCount = endOffset - startOffset;
        return digitCount == MAX_SAFE_DIGITS.length
                ? Arrays.compare(json, startOffset, endOffset, MAX_SAFE_DIGITS, 0, digitCount) > 0
                : digitCount > MAX_SAFE_DIGITS.length;
    }
}
