package io.hotshard.storage.log;

import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.FileSystem.OpenFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A read of consecutive entries from one segment, which is planned on the shard thread and runs on a disk thread. */
record SegmentRead(String fileName, long sequence, int[] startOffsets, int endOffset) {
    static final class DamagedRecordException extends IOException {
        DamagedRecordException(String fileName, int offset) {
            super(fileName + " has a damaged record at offset=" + offset);
        }
    }

    /** Selects the entry at fromIndex, and as many of those through maxIndex as fit in maxBytes. */
    static SegmentRead planRead(Segment segment, long fromIndex, long maxIndex, int maxBytes) {
        long maxEndOffset = (long) segment.getEntryStartOffset(fromIndex) + maxBytes;
        long toIndex = fromIndex;
        while (toIndex < Math.min(maxIndex, segment.getLastIndex())
                && segment.getEntryEndOffset(toIndex + 1) <= maxEndOffset) {
            toIndex++;
        }
        int[] startOffsets = new int[(int) (toIndex - fromIndex + 1)];
        for (int i = 0; i < startOffsets.length; i++) {
            startOffsets[i] = segment.getEntryStartOffset(fromIndex + i);
        }
        return new SegmentRead(
                segment.getFileName(), segment.getSequence(), startOffsets, segment.getEntryEndOffset(toIndex));
    }

    int countBytes() {
        return endOffset - startOffsets[0];
    }

    List<LogEntry> readEntries(FileSystem files) throws IOException {
        ByteBuffer bytes;
        try (OpenFile file = files.openFile(fileName)) {
            bytes = LogFiles.readRange(file, startOffsets[0], endOffset);
        }
        List<LogEntry> entries = new ArrayList<>(startOffsets.length);
        for (int offset : startOffsets) {
            LogRecord record = LogRecord.read(bytes, startOffsets[0], offset);
            if (record == null || record.sequence() != sequence) {
                throw new DamagedRecordException(fileName, offset);
            }
            entries.add(record.copyEntry());
        }
        return entries;
    }
}
