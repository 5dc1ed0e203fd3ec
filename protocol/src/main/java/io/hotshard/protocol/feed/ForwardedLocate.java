package io.hotshard.protocol.feed;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;

/**
 * The body of a CHANGES frame between replicas, from cluster version 3 on: {@code sessionId:8 frame}.
 *
 * @param sessionId identifies the consumer's connection to the follower
 * @param message a {@link ChangeMessage.Locate}, or the leader's reply
 */
public record ForwardedLocate(long sessionId, ChangeMessage message) {
    public byte[] encodeFrame(int shardId) {
        ByteWriter writer = new ByteWriter();
        Frames.writeHeader(writer, FrameType.CHANGES, shardId);
        writer.writeLong(sessionId);
        writer.writeBytes(message.encodeFrame(shardId));
        return writer.toByteArray();
    }

    public static ForwardedLocate decodeFrame(byte[] frame) {
        ByteReader reader = Frames.readBody(frame);
        return new ForwardedLocate(
                reader.readLong(), ChangeMessage.decodeFrame(reader.readBytes(reader.getRemainingBytes())));
    }
}
