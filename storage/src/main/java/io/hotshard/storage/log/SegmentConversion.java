package io.hotshard.storage.log;

import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.FileSystem.OpenFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * All that turns the file of a compacted segment into that of a retained one.
 *
 * @param sequence tells the segment from a later one that reuses its file
 * @param offsetTable what follows the records of target
 */
record SegmentConversion(String sourceName, long sequence, RetainedSegment target, byte[] offsetTable) {
    private static final int FIXED_BYTES = 5 * Long.BYTES + 3 * Integer.BYTES;

    /** source must have an entry. */
    static SegmentConversion planConversion(Segment source, long timeMs) {
        RetainedSegment target = RetainedSegment.describeSegment(source, timeMs);
        ByteBuffer offsets = ByteBuffer.allocate(target.getTableOffset(target.lastIndex() + 2) - target.endOffset());
        for (long index = target.firstIndex(); index <= target.lastIndex(); index++) {
            offsets.putInt(source.getEntryStartOffset(index));
        }
        offsets.putInt(source.getEntryEndOffset(target.lastIndex()));
        return new SegmentConversion(source.getFileName(), source.getSequence(), target, offsets.array());
    }

    static SegmentConversion decode(ByteBuffer bytes) {
        String sourceName = LogFiles.formatSegmentName(bytes.getLong());
        long sequence = bytes.getLong();
        RetainedSegment target =
                new RetainedSegment(bytes.getLong(), bytes.getLong(), bytes.getInt(), bytes.getLong(), bytes.getInt());
        byte[] offsetTable = new byte[bytes.getInt()];
        bytes.get(offsetTable);
        return new SegmentConversion(sourceName, sequence, target, offsetTable);
    }

    int getEncodedBytes() {
        return FIXED_BYTES + offsetTable.length;
    }

    void encode(ByteBuffer bytes) {
        bytes.putLong(LogFiles.parseFileNumber(sourceName)).putLong(sequence);
        bytes.putLong(target.firstIndex()).putLong(target.lastIndex()).putInt(target.endOffset());
        bytes.putLong(target.timeMs()).putInt(target.sizeBytes());
        bytes.putInt(offsetTable.length).put(offsetTable);
    }

    /** Adds the offsets to the file, which must durably be no part of the log, and renames it. */
    void convertFile(FileSystem files) throws IOException {
        try (OpenFile file = files.openFile(sourceName)) {
            file.write(target.endOffset(), ByteBuffer.wrap(offsetTable));
            file.sync();
        }
        files.renameFile(sourceName, target.getFileName());
        files.syncDirectory();
    }
}
