package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/**
 * Asks a shard for one page of a table, starting at a key inclusive. A page does not extend past lastHash, or
 * past the range that the shard owns there, so the next page may be another shard's. Each page is a linearizable read,
 * and its result is:
 *
 * <pre>
 * { true:1 partitionHash:8 firstKey:8 secondKey:8 length:var value }* false:1
 * hasNextPage:1 [ partitionHash:8 firstKey:8 secondKey:8 ]
 * </pre>
 */
public record ExportFrame(
        int callId,
        int tableId,
        long partitionHash,
        long firstKey,
        long secondKey,
        long lastHash,
        HistoryPosition seenPosition) {
    public ExportFrame withCallId(int newCallId) {
        return new ExportFrame(newCallId, tableId, partitionHash, firstKey, secondKey, lastHash, seenPosition);
    }

    public byte[] encodeFrame(int shardId) {
        ByteWriter writer = new ByteWriter();
        Frames.writeHeader(writer, FrameType.EXPORT, shardId);
        writer.writeInt(callId);
        writer.writeByte(tableId);
        writer.writeLong(partitionHash);
        writer.writeLong(firstKey);
        writer.writeLong(secondKey);
        writer.writeLong(lastHash);
        seenPosition.encodeFixed(writer);
        return writer.toByteArray();
    }

    public static ExportFrame decodeFrame(byte[] frame) {
        ByteReader reader = Frames.readBody(frame);
        return new ExportFrame(
                reader.readInt(),
                reader.readByte(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                HistoryPosition.decodeFixed(reader));
    }
}
