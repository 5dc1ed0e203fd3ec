package io.hotshard.cli.importing;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads one JSON object from each line of UTF-8, and skips blank lines. */
public final class JsonLinesSource implements RowSource {
    /** JSON repeats names, so one stored byte of a row can take many. This allows 1 KiB for each byte of the largest row. */
    static final int MAX_LINE_BYTES = 64 * 1024 * 1024;

    private static final int CHUNK_BYTES = 2 * 1024 * 1024;

    private final InputStream input;
    private byte[] partialLine = {};
    private long nextLineNumber = 1;

    public JsonLinesSource(InputStream input) {
        this.input = input;
    }

    @Override
    public @Nullable Chunk readChunk() throws IOException {
        byte[] bytes =
                Arrays.copyOf(partialLine, Math.max(CHUNK_BYTES, Math.min(2 * partialLine.length, MAX_LINE_BYTES)));
        int length =
                partialLine.length + input.readNBytes(bytes, partialLine.length, bytes.length - partialLine.length);
        if (length == 0) {
            return null;
        }
        int endOffset = length < bytes.length ? length : findLastLineEnd(bytes);
        partialLine = Arrays.copyOfRange(bytes, endOffset, length);
        long firstLineNumber = nextLineNumber;
        nextLineNumber += countLineFeeds(bytes, endOffset);
        return consumer -> convertLines(bytes, endOffset, firstLineNumber, consumer);
    }

    /** Returns 0 if the line continues, so that the next chunk is larger. */
    private int findLastLineEnd(byte[] bytes) {
        for (int offset = bytes.length; offset > 0; offset--) {
            if (bytes[offset - 1] == '\n') {
                return offset;
            }
        }
        if (bytes.length == MAX_LINE_BYTES) {
            throw new LineException(nextLineNumber, "the line exceeds " + MAX_LINE_BYTES + " bytes");
        }
        return 0;
    }

    private static int countLineFeeds(byte[] bytes, int length) {
        int count = 0;
        for (int offset = 0; offset < length; offset++) {
            count += bytes[offset] == '\n' ? 1 : 0;
        }
        return count;
    }

    private static void convertLines(byte[] bytes, int length, long firstLineNumber, RowConsumer consumer) {
        long lineNumber = firstLineNumber;
        for (int offset = 0; offset < length; offset++, lineNumber++) {
            while (offset < length && (bytes[offset] == ' ' || bytes[offset] == '\t' || bytes[offset] == '\r')) {
                offset++;
            }
            int startOffset = offset;
            while (offset < length && bytes[offset] != '\n') {
                offset++;
            }
            if (offset > startOffset) {
                consumer.acceptRow(lineNumber, Arrays.copyOfRange(bytes, startOffset, offset));
            }
        }
    }
}
