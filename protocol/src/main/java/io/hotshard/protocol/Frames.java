package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import java.nio.ByteBuffer;

/**
 * The header of every frame: {@code type:1 shardId:4}. On a socket, the frame's length precedes it as a
 * little-endian 32-bit integer. In memory, a frame is a byte array without that length, immutable once sent.
 */
public final class Frames {
    /** The first field of a HELLO since release 0.4.0. Later changes raise the {@link ClusterVersions} instead. */
    public static final int PROTOCOL_VERSION = 4;

    public static final int HEADER_BYTES = 5;
    /** The shardId of a frame that addresses the node. */
    public static final int NO_SHARD = -1;

    public static final int NO_NODE = -1;
    /** The limit for a frame that a client sends. */
    public static final int MAX_CLIENT_FRAME_BYTES = 1024 * 1024;
    /** The limit for a frame that a node sends, except for a page of the change feed, which can hold a larger entry. */
    public static final int MAX_NODE_FRAME_BYTES = 32 * 1024 * 1024;

    private static final FrameType[] TYPES = FrameType.values();

    private Frames() {}

    public static int countBytes(byte[][] parts) {
        int byteCount = 0;
        for (byte[] part : parts) {
            byteCount += part.length;
        }
        return byteCount;
    }

    public static byte[] joinParts(byte[][] parts) {
        if (parts.length == 1) {
            return parts[0];
        }
        ByteBuffer frame = ByteBuffer.allocate(countBytes(parts));
        for (byte[] part : parts) {
            frame.put(part);
        }
        return frame.array();
    }

    public static void writeHeader(ByteWriter writer, FrameType type, int shardId) {
        writer.writeByte(type.ordinal());
        writer.writeInt(shardId);
    }

    public static FrameType getType(byte[] frame) {
        return new ByteReader(frame).readEnum(TYPES);
    }

    public static int getShardId(byte[] frame) {
        ByteReader reader = new ByteReader(frame);
        reader.skipBytes(1);
        return reader.readInt();
    }

    public static ByteReader readBody(byte[] frame) {
        ByteReader reader = new ByteReader(frame);
        reader.skipBytes(HEADER_BYTES);
        return reader;
    }
}
