package io.hotshard.replication;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;

/**
 * What a replica stores besides its entries.
 *
 * @param votedIncarnation the candidate that got this replica's vote in term. A node ID would not do, because a
 *     rolled-back candidate can stand in the same term again with another log.
 * @param rejoining whether the directory was found empty or damaged, and the replica has not been verified since
 */
record HardState(long term, long votedIncarnation, boolean rejoining) {
    static final HardState FOUNDING = new HardState(0, ReplicaContext.NO_INCARNATION, false);
    static final HardState MISSING = new HardState(0, ReplicaContext.NO_INCARNATION, true);

    private static final int FORMAT_VERSION = 1;

    static HardState decodeBytes(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException("hard state has version=" + version + "; expected " + FORMAT_VERSION);
        }
        return new HardState(reader.readLong(), reader.readLong(), reader.readBoolean());
    }

    byte[] encodeBytes() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeLong(term);
        writer.writeLong(votedIncarnation);
        writer.writeBoolean(rejoining);
        return writer.toByteArray();
    }
}
