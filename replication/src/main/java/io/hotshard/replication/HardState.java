package io.hotshard.replication;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.storage.log.LogPosition;

/**
 * What a replica stores besides its entries.
 *
 * @param votedIncarnation the candidate that got this replica's vote in term. A node ID would not do, because a
 *     rolled-back candidate can stand in the same term again with another log.
 * @param directoryId assigned by the {@link Registration} of the last process that was verified on this directory
 * @param verifiedPoint what that process or a later one knew to be committed, which ties the directory to one history. Unless
 *     it is the origin, its timeline is the latest committed one.
 * @param voteFloor the last position of a log that had lost its checkpoint. The replica votes as if it still had that log.
 * @param acknowledgementsSuspended whether the replica has acknowledged no entry since its log ended at voteFloor
 * @param initialConfiguration applies only while the log and the checkpoint hold no configuration
 */
record HardState(
        long term,
        long votedIncarnation,
        long directoryId,
        CommitPoint verifiedPoint,
        LogPosition voteFloor,
        boolean acknowledgementsSuspended,
        Configuration initialConfiguration) {
    static final HardState MISSING = createInitial(Identity.NO_DIRECTORY_ID, Configuration.NONE);

    private static final int FORMAT_VERSION = 4;
    private static final int VERSION_WITHOUT_VOTE_FLOOR = 3;
    /** Has one byte for the state of the directory instead of directoryId and verifiedPoint. */
    private static final int VERSION_WITHOUT_DIRECTORY_ID = 2;

    private enum VersionTwoState {
        LEARNER,
        REJOINING,
        INTACT
    }

    static HardState createInitial(long directoryId, Configuration initialConfiguration) {
        return new HardState(
                0,
                Identity.NO_INCARNATION,
                directoryId,
                CommitPoint.ORIGIN,
                LogPosition.ORIGIN,
                false,
                initialConfiguration);
    }

    static HardState decodeBytes(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int version = reader.readByte();
        UnsupportedFormatException.checkVersion(
                "the hard state", version, VERSION_WITHOUT_DIRECTORY_ID, FORMAT_VERSION);
        return new HardState(
                reader.readLong(),
                reader.readLong(),
                version >= VERSION_WITHOUT_VOTE_FLOOR ? reader.readLong() : readVersionTwoDirectoryId(reader),
                version >= VERSION_WITHOUT_VOTE_FLOOR ? CommitPoint.readFrom(reader) : CommitPoint.ORIGIN,
                version == FORMAT_VERSION ? new LogPosition(reader.readLong(), reader.readLong()) : LogPosition.ORIGIN,
                version == FORMAT_VERSION && reader.readBoolean(),
                Configuration.decodeBytes(reader.readBytes(reader.getRemainingBytes())));
    }

    private static long readVersionTwoDirectoryId(ByteReader reader) {
        return reader.readEnum(VersionTwoState.values()) == VersionTwoState.INTACT
                ? Identity.UPGRADED_DIRECTORY_ID
                : Identity.NO_DIRECTORY_ID;
    }

    HardState withVote(long newTerm, long candidateIncarnation) {
        return new HardState(
                newTerm,
                candidateIncarnation,
                directoryId,
                verifiedPoint,
                voteFloor,
                acknowledgementsSuspended,
                initialConfiguration);
    }

    HardState withDirectoryId(long newDirectoryId, CommitPoint newVerifiedPoint) {
        return new HardState(
                term,
                votedIncarnation,
                newDirectoryId,
                newVerifiedPoint,
                voteFloor,
                acknowledgementsSuspended,
                initialConfiguration);
    }

    HardState withVoteFloor(LogPosition newVoteFloor, boolean suspended) {
        return new HardState(
                term, votedIncarnation, directoryId, verifiedPoint, newVoteFloor, suspended, initialConfiguration);
    }

    byte[] encodeBytes() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeLong(term);
        writer.writeLong(votedIncarnation);
        writer.writeLong(directoryId);
        verifiedPoint.writeTo(writer);
        writer.writeLong(voteFloor.term());
        writer.writeLong(voteFloor.index());
        writer.writeBoolean(acknowledgementsSuspended);
        writer.writeBytes(initialConfiguration.encodeBytes());
        return writer.toByteArray();
    }
}
