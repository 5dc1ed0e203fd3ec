package io.hotshard.engine.link;

import io.hotshard.api.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages that a leader's links collect for their next frames. All share one buffer, because hundreds of small ones
 * would not stay in the processor's cache. Each link has a list of entries there: {@code nextOffset:4 length:4 bytes}.
 */
final class OpenSegments {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int LENGTH_OFFSET = Integer.BYTES;
    private static final int ENTRY_HEADER_BYTES = 2 * Integer.BYTES;

    /** A shorter buffer is never compacted. */
    private static final int MIN_COMPACTED_BYTES = 64 * 1024;

    private static final int MAX_IDLE_CAPACITY_BYTES = 256 * 1024;

    /** The messages of one link. */
    final class OpenSegment {
        private int firstOffset;
        private int lastOffset;
        private int entryCount;
        private int copiedBytes;
        private int lazyBytes;
        private @Nullable List<StreamSegment.Insertion> insertions;

        int getMaxBytes() {
            return copiedBytes + lazyBytes;
        }

        int getCopiedBytes() {
            return copiedBytes;
        }

        /** Returns the length of the message's encoding. */
        int addMessage(LinkMessage message) {
            int entryOffset = startEntry();
            message.encode(buffer);
            return finishEntry(entryOffset);
        }

        void addBytes(byte[] messages, int offset, int length) {
            int entryOffset = startEntry();
            buffer.writeBytes(messages, offset, length);
            finishEntry(entryOffset);
        }

        void addLazyMessage(LazyMessage message) {
            if (insertions == null) {
                insertions = new ArrayList<>();
            }
            insertions.add(new StreamSegment.Insertion(copiedBytes, message));
            lazyBytes += LazyMessage.MAX_HEADER_BYTES + message.getContentBytes();
        }

        /** Returns the messages so far, and removes them. */
        StreamSegment takeSegment() {
            int maxBytes = getMaxBytes();
            StreamSegment segment = new StreamSegment(takeCopiedBytes(buffer.getArray()), insertions, maxBytes);
            insertions = null;
            lazyBytes = 0;
            if (usedBytes == 0) {
                buffer.clearAndTrim(MAX_IDLE_CAPACITY_BYTES);
            }
            return segment;
        }

        private int finishEntry(int entryOffset) {
            int length = buffer.getLength() - entryOffset - ENTRY_HEADER_BYTES;
            buffer.setInt(entryOffset + LENGTH_OFFSET, length);
            if (entryCount++ == 0) {
                firstOffset = entryOffset;
            } else {
                buffer.setInt(lastOffset, entryOffset);
            }
            lastOffset = entryOffset;
            copiedBytes += length;
            usedBytes += ENTRY_HEADER_BYTES + length;
            return length;
        }

        private byte[] takeCopiedBytes(byte[] entries) {
            byte[] bytes = new byte[copiedBytes];
            usedBytes -= entryCount * ENTRY_HEADER_BYTES + copiedBytes;
            copiedBytes = 0;
            for (int entryOffset = firstOffset, offset = 0; entryCount > 0; entryCount--) {
                int length = (int) INT.get(entries, entryOffset + LENGTH_OFFSET);
                System.arraycopy(entries, entryOffset + ENTRY_HEADER_BYTES, bytes, offset, length);
                offset += length;
                entryOffset = (int) INT.get(entries, entryOffset);
            }
            return bytes;
        }
    }

    private final List<OpenSegment> segments = new ArrayList<>();
    private ByteWriter buffer = new ByteWriter();

    /** The part of buffer that has not been taken. */
    private int usedBytes;

    OpenSegment createSegment() {
        segments.add(new OpenSegment());
        return segments.getLast();
    }

    /** Returns the heap of the shared buffer. */
    int getCapacityBytes() {
        return buffer.getArray().length;
    }

    private int startEntry() {
        if (buffer.getLength() >= MIN_COMPACTED_BYTES && buffer.getLength() / 2 > usedBytes) {
            compactBuffer();
        }
        return buffer.reserveBytes(ENTRY_HEADER_BYTES);
    }

    /** A flush usually empties the buffer, but not while messages wait for a later frame to share. */
    private void compactBuffer() {
        byte[] entries = buffer.getArray();
        buffer = new ByteWriter(usedBytes + MIN_COMPACTED_BYTES);
        for (OpenSegment segment : segments) {
            if (segment.entryCount > 0) {
                byte[] bytes = segment.takeCopiedBytes(entries);
                segment.addBytes(bytes, 0, bytes.length);
            }
        }
    }
}
