package io.hotshard.engine.link;

import io.hotshard.api.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of one outgoing frame. */
final class StreamSegment {
    /** A lazy message that belongs at offset in copiedBytes. */
    record Insertion(int offset, LazyMessage message) {}

    static final StreamSegment EMPTY = new StreamSegment(new byte[0], null, 0);

    /** At least the length of the whole encoding. */
    final int maxBytes;

    /** The length of copiedBytes, which has left the processor's cache when the segment is acknowledged. */
    final int copiedByteCount;

    /** The successor in a {@link SendBuffer}. */
    @Nullable
    StreamSegment next;

    /** The encoding of all but the lazy messages. */
    private final byte[] copiedBytes;

    private final @Nullable List<Insertion> insertions;

    StreamSegment(byte[] copiedBytes, @Nullable List<Insertion> insertions, int maxBytes) {
        this.copiedBytes = copiedBytes;
        this.copiedByteCount = copiedBytes.length;
        this.insertions = insertions;
        this.maxBytes = maxBytes;
    }

    static StreamSegment encodeMessage(LinkMessage message) {
        ByteWriter writer = new ByteWriter();
        message.encode(writer);
        return new StreamSegment(writer.toByteArray(), null, writer.getLength());
    }

    /** Returns the bytes of header, followed by the messages. */
    byte[] encodeFrame(ByteWriter header) {
        if (insertions != null) {
            return encodeFrameWithInsertions(header, insertions);
        }
        byte[] frame = Arrays.copyOf(header.getArray(), header.getLength() + copiedByteCount);
        System.arraycopy(copiedBytes, 0, frame, header.getLength(), copiedByteCount);
        return frame;
    }

    private byte[] encodeFrameWithInsertions(ByteWriter header, List<Insertion> lazyMessages) {
        ByteWriter frame = new ByteWriter(header.getLength() + maxBytes);
        frame.writeBytes(header.getArray(), 0, header.getLength());
        int offset = 0;
        for (Insertion insertion : lazyMessages) {
            frame.writeBytes(copiedBytes, offset, insertion.offset - offset);
            insertion.message.encode(frame);
            offset = insertion.offset;
        }
        frame.writeBytes(copiedBytes, offset, copiedBytes.length - offset);
        return frame.getLength() == frame.getArray().length ? frame.getArray() : frame.toByteArray();
    }
}
