package io.hotshard.protocol.feed;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/** The key of the next row of a snapshot. */
public record SnapshotKey(long partitionHash, int tableId, long firstKey, long secondKey) {
    public static SnapshotKey createPartitionStart(long partitionHash) {
        return new SnapshotKey(partitionHash, 0, Long.MIN_VALUE, Long.MIN_VALUE);
    }

    void encode(ByteWriter writer) {
        writer.writeLong(partitionHash);
        writer.writeByte(tableId);
        writer.writeSignedVarLong(firstKey);
        writer.writeSignedVarLong(secondKey);
    }

    static SnapshotKey decode(ByteReader reader) {
        return new SnapshotKey(
                reader.readLong(), reader.readByte(), reader.readSignedVarLong(), reader.readSignedVarLong());
    }
}
