package io.hotshard.replication;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;

/**
 * What a replica stores besides its entries.
 *
 * @param votedIncarnation the candidate that got this replica's vote in term. A node ID would not do, because a
 *     rolled-back candidate can stand in the same term again with another log.
 * @param trust the trust with which the next incarnation starts, so never VERIFIED
 * @param foundingConfiguration applies only while the log and the checkpoint hold no configuration
 */
record HardState(long term, long votedIncarnation, Trust trust, Configuration foundingConfiguration) {
    static final HardState MISSING = createInitial(Trust.REJOINING, Configuration.NONE);

    private static final int FORMAT_VERSION = 2;

    static HardState createInitial(Trust trust, Configuration foundingConfiguration) {
        return new HardState(0, ReplicaContext.NO_INCARNATION, trust, foundingConfiguration);
    }

    static HardState decodeBytes(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException("hard state has version=" + version + "; expected " + FORMAT_VERSION);
        }
        return new HardState(
                reader.readLong(),
                reader.readLong(),
                reader.readEnum(Trust.values()),
                Configuration.decodeBytes(reader.readBytes(reader.getRemainingBytes())));
    }

    HardState withVote(long newTerm, long candidateIncarnation) {
        return new HardState(newTerm, candidateIncarnation, trust, foundingConfiguration);
    }

    HardState withTrust(Trust newTrust) {
        return new HardState(term, votedIncarnation, newTrust, foundingConfiguration);
    }

    byte[] encodeBytes() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeLong(term);
        writer.writeLong(votedIncarnation);
        writer.writeByte(trust.ordinal());
        writer.writeBytes(foundingConfiguration.encodeBytes());
        return writer.toByteArray();
    }
}
