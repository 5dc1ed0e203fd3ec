package io.hotshard.storage.log;

import org.agrona.collections.IntArrayList;

/**
 * Locates the current entries of one segment. They have consecutive indexes, but truncations leave gaps in the file.
 */
final class Segment {
    private final SegmentFile file;
    private final long sequence;
    private final IntArrayList startOffsets = new IntArrayList();
    private final IntArrayList endOffsets = new IntArrayList();
    private long firstIndex;
    private int endOffset = SegmentHeader.RECORD_BYTES;

    Segment(SegmentFile file, long sequence, long firstIndex) {
        this.file = file;
        this.sequence = sequence;
        this.firstIndex = firstIndex;
    }

    String getFileName() {
        return file.name();
    }

    /** Returns the file as it is once all records have been written. */
    SegmentFile getWrittenFile() {
        return new SegmentFile(file.name(), true, Math.max(file.writtenBytes(), endOffset));
    }

    long getSequence() {
        return sequence;
    }

    long getFirstIndex() {
        return firstIndex;
    }

    long getLastIndex() {
        return firstIndex + startOffsets.size() - 1;
    }

    /** Returns the offset of the next record. */
    int getEndOffset() {
        return endOffset;
    }

    int getEntryStartOffset(long index) {
        return startOffsets.getInt((int) (index - firstIndex));
    }

    int getEntryEndOffset(long index) {
        return endOffsets.getInt((int) (index - firstIndex));
    }

    void addRecord(LogRecord record) {
        endOffset = record.getEndOffset();
        if (record.kind() == LogRecord.Kind.ENTRY) {
            startOffsets.addInt(record.offset());
            endOffsets.addInt(endOffset);
        }
    }

    void removeEntriesAfter(long index) {
        firstIndex = Math.min(firstIndex, index + 1);
        while (getLastIndex() > index) {
            startOffsets.removeAt(startOffsets.size() - 1);
            endOffsets.removeAt(endOffsets.size() - 1);
        }
    }
}
