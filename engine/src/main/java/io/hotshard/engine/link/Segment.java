package io.hotshard.engine.link;

import io.hotshard.api.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages of one outgoing frame.
 *
 * @param copiedBytes the encoding of all but the lazy messages
 * @param maxBytes at least the length of the whole encoding
 */
record Segment(byte[] copiedBytes, List<Insertion> insertions, int maxBytes) {
    static final Segment EMPTY = new Segment(new byte[0], List.of(), 0);

    /** A lazy message that belongs at offset in copiedBytes. */
    record Insertion(int offset, LazyMessage message) {}

    /** Reusable. */
    static final class Builder {
        /** A leader can have hundreds of links, so each keeps only a small buffer. */
        private static final int MAX_IDLE_CAPACITY_BYTES = 32 * 1024;

        ByteWriter copiedBytes = new ByteWriter();
        private final List<Insertion> insertions = new ArrayList<>();
        private int lazyBytes;

        int getMaxBytes() {
            return copiedBytes.getLength() + lazyBytes;
        }

        void addLazyMessage(LazyMessage message) {
            insertions.add(new Insertion(copiedBytes.getLength(), message));
            lazyBytes += LazyMessage.MAX_HEADER_BYTES + message.getContentBytes();
        }

        /** Returns the messages so far, and clears this builder. */
        Segment takeSegment() {
            Segment segment = new Segment(copiedBytes.toByteArray(), List.copyOf(insertions), getMaxBytes());
            if (copiedBytes.getArray().length > MAX_IDLE_CAPACITY_BYTES) {
                copiedBytes = new ByteWriter();
            }
            copiedBytes.clear();
            insertions.clear();
            lazyBytes = 0;
            return segment;
        }
    }

    /** Returns the bytes of header, followed by the messages. */
    byte[] encodeFrame(ByteWriter header) {
        ByteWriter frame = new ByteWriter(header.getLength() + maxBytes);
        frame.writeBytes(header.getArray(), 0, header.getLength());
        int offset = 0;
        for (Insertion insertion : insertions) {
            frame.writeBytes(copiedBytes, offset, insertion.offset - offset);
            insertion.message.encode(frame);
            offset = insertion.offset;
        }
        frame.writeBytes(copiedBytes, offset, copiedBytes.length - offset);
        return frame.getLength() == frame.getArray().length ? frame.getArray() : frame.toByteArray();
    }
}
