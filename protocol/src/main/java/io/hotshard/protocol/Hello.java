package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;

/** The first frame of a connection. A client sends {@link Frames#NO_NODE} as nodeId. */
public record Hello(int nodeId, String token) {
    public byte[] encodeFrame() {
        ByteWriter writer = new ByteWriter();
        Frames.writeHeader(writer, FrameType.HELLO, Frames.NO_SHARD);
        writer.writeInt(Frames.PROTOCOL_VERSION);
        writer.writeInt(nodeId);
        writer.writeString(token);
        return writer.toByteArray();
    }

    public static Hello decodeFrame(byte[] frame) {
        ByteReader reader = Frames.readBody(frame);
        int version = reader.readInt();
        if (version != Frames.PROTOCOL_VERSION) {
            throw new MalformedDataException(
                    "protocol version=" + version + " is not the supported version=" + Frames.PROTOCOL_VERSION);
        }
        return new Hello(reader.readInt(), reader.readString());
    }

    @Override
    public String toString() {
        return "Hello[nodeId=" + nodeId + "]";
    }
}
