package io.hotshard.storage.log;

import java.nio.ByteBuffer;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One record of a segment file. It names the segment and offset for which it was written, so a record left from an
 * earlier use of the file is never valid. The layout is big-endian:
 *
 * <pre>
 *  0 int  CRC32C of bytes 4 to 42    32 int  payload length
 *  4 int  offset in the file         36 int  CRC32C of the payload
 *  8 long segment sequence           40 byte kind
 * 16 long term                       41 byte entry type
 * 24 long index                      42 byte 1 if the record starts a group
 * 43      payload
 * </pre>
 *
 * @param startsGroup whether all earlier records were durable before this one was written
 * @param payload a view that is never consumed, so that a recovery can verify records without copying them
 */
record LogRecord(
        Kind kind, long sequence, int offset, boolean startsGroup, LogPosition position, int type, ByteBuffer payload) {
    static final int HEADER_BYTES = 43;

    enum Kind {
        /** The first record of a segment; see {@link SegmentHeader}. */
        SEGMENT_HEADER,
        ENTRY,
        /** Removes the entries after the record's term and index. */
        TRUNCATION,
        /** States that the entries through the record's index are committed. Since format version 2. */
        COMMIT
    }

    private static final Kind[] KINDS = Kind.values();
    private static final int OFFSET_FIELD = 4;
    private static final int SEQUENCE_FIELD = 8;
    private static final int TERM_FIELD = 16;
    private static final int INDEX_FIELD = 24;
    private static final int PAYLOAD_LENGTH_FIELD = 32;
    private static final int PAYLOAD_CHECKSUM_FIELD = 36;
    private static final int KIND_FIELD = 40;
    private static final int TYPE_FIELD = 41;
    private static final int STARTS_GROUP_FIELD = 42;

    int getEndOffset() {
        return offset + HEADER_BYTES + payload.limit();
    }

    LogEntry copyEntry() {
        byte[] bytes = new byte[payload.limit()];
        payload.get(0, bytes);
        return new LogEntry(position.term(), position.index(), type, bytes);
    }

    /** Appends all but the payload to output. */
    void writeHeader(ByteBuffer output) {
        int start = output.position();
        output.putInt(0)
                .putInt(offset)
                .putLong(sequence)
                .putLong(position.term())
                .putLong(position.index());
        output.putInt(payload.limit()).putInt(computeChecksum(payload));
        output.put((byte) kind.ordinal()).put((byte) type).put((byte) (startsGroup ? 1 : 0));
        output.putInt(start, computeHeaderChecksum(output, start));
    }

    /** Returns the record at offset, or null if none is intact. input holds the file's bytes from inputOffset on. */
    static @Nullable LogRecord read(ByteBuffer input, int inputOffset, int offset) {
        int start = offset - inputOffset;
        if (!hasIntactHeader(input, start, offset)) {
            return null;
        }
        int payloadLength = input.getInt(start + PAYLOAD_LENGTH_FIELD);
        int kindOrdinal = Byte.toUnsignedInt(input.get(start + KIND_FIELD));
        if (payloadLength < 0 || payloadLength > input.limit() - start - HEADER_BYTES || kindOrdinal >= KINDS.length) {
            return null;
        }
        ByteBuffer payload = input.slice(start + HEADER_BYTES, payloadLength);
        if (computeChecksum(payload) != input.getInt(start + PAYLOAD_CHECKSUM_FIELD)) {
            return null;
        }
        return new LogRecord(
                KINDS[kindOrdinal],
                input.getLong(start + SEQUENCE_FIELD),
                offset,
                input.get(start + STARTS_GROUP_FIELD) != 0,
                new LogPosition(input.getLong(start + TERM_FIELD), input.getLong(start + INDEX_FIELD)),
                Byte.toUnsignedInt(input.get(start + TYPE_FIELD)),
                payload);
    }

    /** Returns the size of the record at offset, or 0 if its header is not intact. The arguments are those of read. */
    static long readLength(ByteBuffer input, int inputOffset, int offset) {
        int start = offset - inputOffset;
        return hasIntactHeader(input, start, offset)
                ? (long) HEADER_BYTES + input.getInt(start + PAYLOAD_LENGTH_FIELD)
                : 0;
    }

    /** Returns whether input has a header with an expected sequence, at offset or later. */
    static boolean hasHeaderFrom(
            ByteBuffer input, int inputOffset, int offset, LongPredicate isExpectedSequence, boolean mustStartGroup) {
        for (int start = offset - inputOffset; start <= input.limit() - HEADER_BYTES; start++) {
            if (hasIntactHeader(input, start, inputOffset + start)
                    && isExpectedSequence.test(input.getLong(start + SEQUENCE_FIELD))
                    && (!mustStartGroup || input.get(start + STARTS_GROUP_FIELD) != 0)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the CRC32C of the remainder of bytes. */
    static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        return (int) checksum.getValue();
    }

    private static boolean hasIntactHeader(ByteBuffer input, int start, int offset) {
        return start <= input.limit() - HEADER_BYTES
                && input.getInt(start + OFFSET_FIELD) == offset
                && input.getInt(start) == computeHeaderChecksum(input, start);
    }

    private static int computeHeaderChecksum(ByteBuffer buffer, int start) {
        return computeChecksum(buffer.slice(start + OFFSET_FIELD, HEADER_BYTES - OFFSET_FIELD));
    }
}
