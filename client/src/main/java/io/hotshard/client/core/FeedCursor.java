package io.hotshard.client.core;

import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.RangeCursor;
import io.hotshard.protocol.feed.SnapshotKey;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * How far a consumer has read. Its text is URL-safe Base64 of
 *
 * <pre>
 * version:1 clusterId:16 tableIds ranges [loanTableIds withheldTableIds replayStarts withheldPartitions] checksum:4
 * </pre>
 *
 * Without replay starts it has version 1, which release 0.4.0 reads.
 *
 * @param clusterId UNKNOWN_CLUSTER if the cluster file has none
 * @param ranges cover the consumer's slice, in ascending order
 * @param loanTableIds the tables whose loans have withheld changes, which include those that the consumer has omitted since
 * @param withheldTableIds includes each table that has withheld changes
 * @param replayStarts earlier positions within ranges, from which the changes that are withheld must be read again
 */
public record FeedCursor(
        UUID clusterId,
        BitSet tableIds,
        List<RangeCursor> ranges,
        BitSet loanTableIds,
        BitSet withheldTableIds,
        List<RangeCursor> replayStarts,
        WithheldPartitions withheldPartitions) {
    static final UUID UNKNOWN_CLUSTER = new UUID(0, 0);
    private static final int VERSION = 1;
    private static final int REPLAY_VERSION = 2;

    /** Throws InvalidArgumentException unless {@link #formatText} has returned text. */
    public static FeedCursor parseText(String text) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            ByteReader reader = new ByteReader(bytes);
            int version = reader.readByte();
            if (version != VERSION && version != REPLAY_VERSION) {
                throw new MalformedDataException("version=" + version + " is not " + VERSION + " or " + REPLAY_VERSION);
            }
            UUID clusterId = new UUID(reader.readLong(), reader.readLong());
            BitSet tableIds = BitSet.valueOf(reader.readSizedBytes());
            FeedCursor cursor = new FeedCursor(
                    clusterId,
                    tableIds,
                    RangeCursor.decodeList(reader),
                    version == VERSION ? tableIds : BitSet.valueOf(reader.readSizedBytes()),
                    version == VERSION ? new BitSet() : BitSet.valueOf(reader.readSizedBytes()),
                    version == VERSION ? List.of() : RangeCursor.decodeList(reader),
                    version == VERSION ? WithheldPartitions.NONE : WithheldPartitions.decode(reader));
            if (computeChecksum(bytes, reader.getPosition()) != reader.readInt() || reader.hasRemaining()) {
                throw new MalformedDataException("its checksum does not match");
            }
            return cursor;
        } catch (IllegalArgumentException | MalformedDataException e) {
            throw new InvalidArgumentException("cursor is not a complete cursor of a change feed: " + e.getMessage());
        }
    }

    /** Returns the cursor with the same positions, from which a whole snapshot follows. */
    public FeedCursor restartSnapshot() {
        List<RangeCursor> restarted = ranges.stream()
                .map(cursor -> cursor.withSnapshotKey(
                        SnapshotKey.createPartitionStart(cursor.range().firstHash())))
                .toList();
        return new FeedCursor(
                clusterId, tableIds, restarted, loanTableIds, withheldTableIds, replayStarts, withheldPartitions);
    }

    public String formatText() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(replayStarts.isEmpty() ? VERSION : REPLAY_VERSION);
        writer.writeLong(clusterId.getMostSignificantBits());
        writer.writeLong(clusterId.getLeastSignificantBits());
        writer.writeSizedBytes(tableIds.toByteArray());
        RangeCursor.encodeList(ranges, writer);
        if (!replayStarts.isEmpty()) {
            writer.writeSizedBytes(loanTableIds.toByteArray());
            writer.writeSizedBytes(withheldTableIds.toByteArray());
            RangeCursor.encodeList(replayStarts, writer);
            withheldPartitions.encode(writer);
        }
        writer.writeInt(computeChecksum(writer.getArray(), writer.getLength()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
    }

    /** An omitted table's loans need access to that table, and matter only to find the unlisted withheld changes of selectedTableIds. */
    BitSet selectLoanTableIds(BitSet selectedTableIds) {
        return withheldTableIds.intersects(selectedTableIds) && !withheldPartitions.isComplete()
                ? loanTableIds
                : selectedTableIds;
    }

    ShardRange getSlice() {
        return new ShardRange(
                ranges.get(0).range().firstHash(),
                ranges.get(ranges.size() - 1).range().lastHash(),
                Frames.NO_SHARD);
    }

    boolean isOfAnotherCluster(UUID currentClusterId) {
        return !clusterId.equals(currentClusterId)
                && !List.of(clusterId, currentClusterId).contains(UNKNOWN_CLUSTER);
    }

    /** Throws InvalidArgumentException if continuing would omit earlier changes that subscription selects. */
    void checkCoverage(Subscription subscription) {
        if (!subscription.tableIds().stream().allMatch(tableIds::get)) {
            throw new InvalidArgumentException("cursor is of a feed with tableIds=" + tableIds + ", not "
                    + subscription.tableIds() + "; read further tables with a feed of their own");
        }
        if (subscription.slice() != null && !getSlice().equals(subscription.slice())) {
            throw new InvalidArgumentException("cursor is of a feed with another slice");
        }
    }

    private static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
