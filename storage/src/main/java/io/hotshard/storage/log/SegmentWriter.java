package io.hotshard.storage.log;

import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.FileSystem.OpenFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checksums records and writes them to the last segment through one direct buffer. Log queue only. */
final class SegmentWriter {
    private static final int MAX_BUFFER_BYTES = 1024 * 1024;
    private static final byte[] ZERO_PAGE = new byte[LogFiles.PAGE_BYTES];

    private final ByteBuffer buffer;
    private @Nullable OpenFile file;

    /** The file offset of the buffer's first byte. */
    private int bufferOffset;

    private int prewrittenBytes;
    private boolean groupOpen;

    SegmentWriter(int segmentBytes) {
        buffer = ByteBuffer.allocateDirect(Math.clamp(segmentBytes, LogFiles.PAGE_BYTES, MAX_BUFFER_BYTES));
    }

    /** Makes the current segment durable, and continues in segmentFile. */
    void startSegment(FileSystem files, SegmentFile segmentFile, SegmentHeader header) throws IOException {
        finishGroup();
        close();
        if (segmentFile.created()) {
            file = files.openFile(segmentFile.name());
        } else {
            file = files.createFile(segmentFile.name());
            files.syncDirectory();
        }
        bufferOffset = 0;
        prewrittenBytes = segmentFile.writtenBytes();
        writeRecord(header.toRecord());
    }

    /** Continues a recovered segment, whose file holds only zeros from endOffset on. */
    void continueSegment(FileSystem files, SegmentFile segmentFile, int endOffset) throws IOException {
        file = files.openFile(segmentFile.name());
        bufferOffset = endOffset;
        prewrittenBytes = segmentFile.writtenBytes();
    }

    void writeRecord(LogRecord record) throws IOException {
        if (record.offset() != bufferOffset + buffer.position() || record.startsGroup() == groupOpen) {
            throw new IllegalStateException("record with offset=" + record.offset() + " startsGroup="
                    + record.startsGroup() + " does not follow offset=" + (bufferOffset + buffer.position()));
        }
        groupOpen = true;
        if (buffer.remaining() < LogRecord.HEADER_BYTES) {
            writeBuffer(0);
        }
        record.writeHeader(buffer);
        ByteBuffer payload = record.payload();
        for (int offset = 0; offset < payload.limit(); ) {
            if (!buffer.hasRemaining()) {
                writeBuffer(0);
            }
            int length = Math.min(buffer.remaining(), payload.limit() - offset);
            buffer.put(payload.slice(offset, length));
            offset += length;
        }
    }

    /** Makes all records durable. */
    void finishGroup() throws IOException {
        if (!groupOpen) {
            return;
        }
        // Writing only the start of a page that has left the cache would make the kernel read that page first.
        int endOffset = bufferOffset + buffer.position();
        int paddingBytes = Math.floorMod(-endOffset, LogFiles.PAGE_BYTES);
        writeBuffer(paddingBytes <= Math.min(buffer.remaining(), prewrittenBytes - endOffset) ? paddingBytes : 0);
        Objects.requireNonNull(file).sync();
        groupOpen = false;
    }

    void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    private void writeBuffer(int paddingBytes) throws IOException {
        int recordBytes = buffer.position();
        Objects.requireNonNull(file)
                .write(bufferOffset, buffer.put(ZERO_PAGE, 0, paddingBytes).flip());
        buffer.clear();
        bufferOffset += recordBytes;
    }
}
