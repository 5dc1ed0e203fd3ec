package io.hotshard.engine.link;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages that wait for one batch's commit, for all links, so that adding one touches only sequential memory. Each is
 * {@code urgency:1 rebuildCount:4 length:4 message}. A {@link LazyMessage} has length 0, and stays an object. Reusable.
 */
final class HeldMessages {
    enum Urgency {
        /** The message waits for a frame that is sent anyway. */
        PIGGYBACKED,
        /** It goes with the next flush. */
        PACED,
        /** It makes a flush due, because calls wait for it. */
        AWAITED
    }

    private static final int MAX_SPARE_BYTES = 128 * 1024;
    private static final Urgency[] URGENCIES = Urgency.values();

    private final List<ShardLink> links = new ArrayList<>();
    private final ArrayDeque<LazyMessage> lazyMessages = new ArrayDeque<>(0);
    private final ByteWriter bytes = new ByteWriter();

    int getLength() {
        return bytes.getLength();
    }

    void addMessage(ShardLink link, LinkMessage message, Urgency urgency) {
        links.add(link);
        bytes.writeByte(urgency.ordinal());
        bytes.writeInt(link.rebuildCount);
        int lengthOffset = bytes.reserveBytes(Integer.BYTES);
        if (message instanceof LazyMessage lazyMessage) {
            lazyMessages.add(lazyMessage);
        } else {
            message.encode(bytes);
        }
        bytes.setInt(lengthOffset, bytes.getLength() - lengthOffset - Integer.BYTES);
    }

    /** Moves each message to its stream, unless that was rebuilt meanwhile. Returns whether one was AWAITED. */
    boolean releaseMessages() {
        boolean isAwaited = false;
        ByteReader reader = new ByteReader(bytes.getArray(), 0, bytes.getLength());
        for (ShardLink link : links) {
            Urgency urgency = reader.readEnum(URGENCIES);
            int rebuildCount = reader.readInt();
            int length = reader.readInt();
            int offset = reader.skipBytes(length);
            LazyMessage lazyMessage = length == 0 ? lazyMessages.removeFirst() : null;
            if (rebuildCount == link.rebuildCount) {
                if (urgency != Urgency.PIGGYBACKED) {
                    link.scheduleFlush();
                }
                if (lazyMessage != null) {
                    link.appendLazyMessage(lazyMessage);
                } else {
                    link.appendMessage(bytes.getArray(), offset, length);
                }
                isAwaited |= urgency == Urgency.AWAITED;
            }
        }
        links.clear();
        bytes.clearAndTrim(MAX_SPARE_BYTES);
        return isAwaited;
    }
}
