package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/**
 * The result of {@link CallFrame#PROGRESS_FUNCTION_ID}.
 *
 * @param catalogVersion no lower version of the application starts a call on the shard any more
 * @param lastIdMs the greatest request ID timestamp that the shard can have admitted so far, or that a stored result has
 */
public record ShardProgress(int shardId, long catalogVersion, long lastIdMs, long expiryFloorMs) {
    public byte[] encodeReply() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(ReplyFrame.RESULT);
        writer.writeInt(shardId);
        writer.writeLong(catalogVersion);
        writer.writeLong(lastIdMs);

        writer.writeLong(expiryFloorMs);
        return writer.toByteArray();
    }

    public static ShardProgress decodeResult(byte[] result) {
        ByteReader reader = new ByteReader(result);
        return new ShardProgress(reader.readInt(), reader.readLong(), reader.readLong(), reader.readLong());
    }
}
