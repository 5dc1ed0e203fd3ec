package io.hotshard.replication;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.UnreadableFileException;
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
        StoredHistory history = StoredHistory.readFrom(files);
        long index = history.getCommitIndex();
        CommitPoint verifiedPoint = history.getVerifiedPoint();
        return index <= verifiedPoint.index() ? verifiedPoint : createPoint(history.getConfiguration(index), index);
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
