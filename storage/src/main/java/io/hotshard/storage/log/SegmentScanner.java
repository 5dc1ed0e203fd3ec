package io.hotshard.storage.log;

import io.hotshard.storage.disk.FileSystem.OpenFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads segment files from start to end, through a buffer that grows only to the largest record. Blocking. */
final class SegmentScanner {
    static final int BUFFER_BYTES = 1024 * 1024;

    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private @Nullable OpenFile bufferedFile;
    private int bufferOffset;

    /** Returns the record at offset, or null if none is intact. Its payload is valid until the next call. */
    @Nullable
    LogRecord readRecord(OpenFile file, int offset) throws IOException {
        fillBuffer(file, offset, LogRecord.HEADER_BYTES);
        fillBuffer(file, offset, LogRecord.readLength(buffer, bufferOffset, offset));
        return LogRecord.read(buffer, bufferOffset, offset);
    }

    /** Returns the bytes of the file that the last read has verified or, if it had none of them, that the file holds. */
    ByteBuffer getBytes(OpenFile file, int startOffset, int endOffset) throws IOException {
        fillBuffer(file, startOffset, endOffset - startOffset);
        return buffer.slice(startOffset - bufferOffset, endOffset - startOffset);
    }

    /** Returns whether a group with an expected sequence starts after offset, which proves offset durable. */
    boolean hasGroupAfter(OpenFile file, int offset, LongPredicate isExpectedSequence) throws IOException {
        return hasHeaderFrom(file, offset + 1, isExpectedSequence, true);
    }

    /** Returns whether a record of sequence was written at offset or later, even if only its header is intact. */
    boolean hasRecordFrom(OpenFile file, int offset, long sequence) throws IOException {
        return hasHeaderFrom(file, offset, found -> found == sequence, false);
    }

    private boolean hasHeaderFrom(OpenFile file, int offset, LongPredicate isExpectedSequence, boolean mustStartGroup)
            throws IOException {
        long lastStart = file.getSize() - LogRecord.HEADER_BYTES;
        for (int start = offset; start <= lastStart; start = getBufferEndOffset() - LogRecord.HEADER_BYTES + 1) {
            fillBuffer(file, start, LogRecord.HEADER_BYTES);
            if (getBufferEndOffset() - start < LogRecord.HEADER_BYTES) {
                throw new EOFException("the segment was truncated during its scan at offset=" + start);
            }
            if (LogRecord.hasHeaderFrom(buffer, bufferOffset, start, isExpectedSequence, mustStartGroup)) {
                return true;
            }
        }
        return false;
    }

    /** Makes the buffer hold byteCount bytes from offset, or else all that the file has from there. */
    private void fillBuffer(OpenFile file, int offset, long byteCount) throws IOException {
        if (file.equals(bufferedFile) && offset >= bufferOffset && offset + byteCount <= getBufferEndOffset()) {
            return;
        }
        int length =
                Math.clamp(file.getSize() - offset, 0, (int) Math.clamp(byteCount, BUFFER_BYTES, Integer.MAX_VALUE));
        if (length > buffer.capacity()) {
            buffer = ByteBuffer.allocate(length + length / 8);
        }
        bufferedFile = file;
        bufferOffset = offset;
        LogFiles.fillBuffer(file, offset, buffer.limit(length));
    }

    private int getBufferEndOffset() {
        return bufferOffset + buffer.limit();
    }
}
