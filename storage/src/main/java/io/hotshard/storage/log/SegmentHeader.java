package io.hotshard.storage.log;

import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The first record of a segment. The header with the highest sequence defines which segments form the log, so a
 * compaction or a reset is one atomic write, and a missing file is always noticed.
 *
 * @param sequence numbers the segments consecutively; a file gets a new one each time that it is reused. The
 *     numbering starts at a secret, so that no client can store bytes that a recovery would take for a record.
 * @param firstSequence the oldest segment that the log retains
 * @param previousPosition the last entry when this segment was started
 * @param previousEndOffset where the records of the preceding segment end
 */
record SegmentHeader(long sequence, long firstSequence, LogPosition previousPosition, int previousEndOffset) {
    private static final int FORMAT_VERSION = 2;
    private static final int VERSION_WITHOUT_COMMIT_RECORDS = 1;
    private static final int PAYLOAD_BYTES = Integer.BYTES + Long.BYTES + Integer.BYTES;
    static final int RECORD_BYTES = LogRecord.HEADER_BYTES + PAYLOAD_BYTES;

    /** The sequence of the empty segment with which a directory is formatted. The first opening replaces it. */
    static final long FORMATTED_SEQUENCE = 1;

    /** Far more segments than a log retains. */
    private static final long MAX_SEQUENCE_GAP = 1 << 20;

    static long createFirstSequence(long secret) {
        return FORMATTED_SEQUENCE + 1 + (secret >>> 2);
    }

    /** Returns whether sequence can belong to a segment that the log started after the one with knownSequence. */
    static boolean canFollow(long sequence, long knownSequence) {
        return sequence > knownSequence
                && (knownSequence == FORMATTED_SEQUENCE || sequence - knownSequence <= MAX_SEQUENCE_GAP);
    }

    LogRecord toRecord() {
        ByteBuffer payload = ByteBuffer.allocate(PAYLOAD_BYTES);
        payload.putInt(FORMAT_VERSION).putLong(firstSequence).putInt(previousEndOffset);
        return new LogRecord(LogRecord.Kind.SEGMENT_HEADER, sequence, 0, true, previousPosition, 0, payload.flip());
    }

    /** Returns the header of a file, or null if it has no intact one. */
    static @Nullable SegmentHeader read(FileSystem files, String fileName) throws IOException {
        LogRecord record = LogRecord.read(LogFiles.readPrefix(files, fileName, LogFiles.PAGE_BYTES), 0, 0);
        if (record == null || record.kind() != LogRecord.Kind.SEGMENT_HEADER) {
            return null;
        }
        ByteBuffer payload = record.payload().duplicate();
        UnsupportedFormatException.checkVersion(
                fileName, payload.getInt(), VERSION_WITHOUT_COMMIT_RECORDS, FORMAT_VERSION);
        return new SegmentHeader(record.sequence(), payload.getLong(), record.position(), payload.getInt());
    }
}
