package io.hotshard.replication;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.checkpoint.CheckpointStart;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.UnreadableFileException;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.LogSummary;
import io.hotshard.storage.log.SegmentedLog;
import java.io.IOException;

/** States that the entries from the start of timeline through index are committed, and belong to that timeline. */
public record CommitPoint(Timeline timeline, long index) {
    static final CommitPoint ORIGIN = new CommitPoint(Timeline.INITIAL, 0);
    static final int ENCODED_BYTES = 3 * Long.BYTES;

    /**
     * Returns the highest point that the hard state, the checkpoint or the log of a closed replica records. Blocks, but
     * needs neither disk space nor row memory.
     *
     * @throws IOException also if damage leaves that point unknown
     */
    public static CommitPoint readStoredPoint(FileSystem files) throws IOException {
        // In this order, the checkpoint covers the segments that a replica which has since opened has compacted.
        LogSummary log = LogSummary.readFrom(files);
        CheckpointStart checkpoint = CheckpointStart.readFrom(files);
        byte[] hardStateBytes = log.hardState();
        HardState hardState = hardStateBytes == null ? HardState.MISSING : HardState.decodeBytes(hardStateBytes);
        long index = Math.max(log.commitIndex(), checkpoint.index());
        if (index <= hardState.verifiedPoint().index()) {
            return hardState.verifiedPoint();
        }
        for (LogEntry entry : log.pinnedEntries().reversed()) {
            if (entry.index() <= index && entry.index() > checkpoint.index()) {
                return createPoint(Configuration.decodeBytes(entry.payload()), index);
            }
        }
        if (log.startIndex() > checkpoint.index()) {
            throw new IOException("the timeline of commitIndex=" + index + " is unknown, because the log's startIndex="
                    + log.startIndex() + " exceeds checkpointIndex=" + checkpoint.index());
        }
        byte[] metadata = checkpoint.metadata();
        return createPoint(
                metadata == null ? hardState.initialConfiguration() : Configuration.decodeBytes(metadata), index);
    }

    /** Returns a lower bound of {@link #readStoredPoint} from the hard state alone, or the origin if that is unreadable. Blocks. */
    public static CommitPoint readVerifiedPoint(FileSystem files) throws IOException {
        try {
            byte[] bytes = SegmentedLog.readHardState(files);
            return bytes == null ? ORIGIN : HardState.decodeBytes(bytes).verifiedPoint();
        } catch (UnreadableFileException _) {
            return ORIGIN;
        }
    }

    /** configuration is the one in effect at index. */
    static CommitPoint createPoint(Configuration configuration, long index) {
        return new CommitPoint(configuration.registry().timelines().getLast(), index);
    }

    /** Returns whether both points include an entry, and assign it to different timelines. */
    boolean conflictsWith(CommitPoint other) {
        return timeline.id() != other.timeline.id()
                && Math.max(timeline.startIndex(), other.timeline.startIndex()) <= Math.min(index, other.index);
    }

    static CommitPoint readFrom(ByteReader reader) {
        return new CommitPoint(Timeline.readFrom(reader), reader.readLong());
    }

    void writeTo(ByteWriter writer) {
        timeline.writeTo(writer);
        writer.writeLong(index);
    }
}
