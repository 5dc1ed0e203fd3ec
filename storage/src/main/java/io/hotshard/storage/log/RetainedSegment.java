package io.hotshard.storage.log;

import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.FileSystem.OpenFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A compacted segment that is kept for readers. Its file's name has all components but sizeBytes, and the start offset of
 * each entry follows its records as a 32-bit integer. So an opening reads none of it, and its entries take no memory.
 *
 * @param endOffset where the records end and the offsets start
 * @param timeMs the shard's time at the compaction or at the end of its pin, which is at least that of every entry
 * @param isPinned whether it is exempt from expiry, which needs cluster version 3
 */
record RetainedSegment(long firstIndex, long lastIndex, int endOffset, long timeMs, int sizeBytes, boolean isPinned) {
    private static final String PINNED_SUFFIX = "-pinned";
    private static final String NAME_PREFIX = "retained-";
    private static final Pattern NAME = Pattern.compile(
            NAME_PREFIX + "([0-9]{1,18})-([0-9]{1,18})-([0-9]{1,10})-([0-9]{1,18})(" + PINNED_SUFFIX + ")?");

    RetainedSegment(long firstIndex, long lastIndex, int endOffset, long timeMs, int sizeBytes) {
        this(firstIndex, lastIndex, endOffset, timeMs, sizeBytes, false);
    }

    static RetainedSegment describeSegment(Segment segment, long timeMs) {
        int entryCount = (int) (segment.getLastIndex() - segment.getFirstIndex() + 1);
        int sizeBytes = Math.max(
                segment.getWrittenFile().writtenBytes(), segment.getEndOffset() + (entryCount + 1) * Integer.BYTES);
        return new RetainedSegment(
                segment.getFirstIndex(),
                segment.getLastIndex(),
                segment.getEndOffset(),
                Math.max(0, timeMs),
                sizeBytes);
    }

    /** Returns null unless fileName is that of a retained segment. */
    static @Nullable RetainedSegment describeFile(FileSystem files, String fileName) throws IOException {
        Matcher name = NAME.matcher(fileName);
        if (!name.matches()) {
            return null;
        }
        try (OpenFile file = files.openFile(fileName)) {
            return new RetainedSegment(
                    Long.parseLong(name.group(1)),
                    Long.parseLong(name.group(2)),
                    (int) Long.parseLong(name.group(3)),
                    Long.parseLong(name.group(4)),
                    (int) file.getSize(),
                    name.group(5) != null);
        }
    }

    String getFileName() {
        return NAME_PREFIX + firstIndex + "-" + lastIndex + "-" + endOffset + "-" + timeMs
                + (isPinned ? PINNED_SUFFIX : "");
    }

    RetainedSegment withExpiry(long newTimeMs, boolean newIsPinned) {
        return new RetainedSegment(firstIndex, lastIndex, endOffset, newTimeMs, sizeBytes, newIsPinned);
    }

    /** Reads the entry at fromIndex, and as many later ones as fit in maxBytes, if admitsBytes accepts their size. Damage causes an IOException. */
    List<LogEntry> readEntries(FileSystem files, long fromIndex, int maxBytes, IntPredicate admitsBytes)
            throws IOException {
        long maxIndex = Math.min(lastIndex, fromIndex + maxBytes / LogRecord.HEADER_BYTES);
        int[] offsets = new int[(int) (maxIndex - fromIndex + 2)];
        try (OpenFile file = files.openFile(getFileName())) {
            LogFiles.readRange(file, getTableOffset(fromIndex), getTableOffset(maxIndex + 2))
                    .asIntBuffer()
                    .get(offsets);
        }
        SegmentHeader header = SegmentHeader.read(files, getFileName());
        if (header == null || !areOffsetsValid(offsets)) {
            throw new IOException(getFileName() + " has a damaged header or offset");
        }
        int count = 1;
        while (count < offsets.length - 1 && offsets[count + 1] - offsets[0] <= maxBytes) {
            count++;
        }
        if (!admitsBytes.test(offsets[count] - offsets[0])) {
            return List.of();
        }
        List<LogEntry> entries = new SegmentRead(
                        getFileName(), header.sequence(), Arrays.copyOf(offsets, count), offsets[count])
                .readEntries(files);
        if (IntStream.range(0, count).anyMatch(index -> entries.get(index).index() != fromIndex + index)) {
            throw new IOException(getFileName() + " has other entries than those from index=" + fromIndex);
        }
        return entries;
    }

    private boolean areOffsetsValid(int[] offsets) {
        return offsets[0] > 0
                && offsets[offsets.length - 1] <= endOffset
                && IntStream.range(1, offsets.length).allMatch(index -> offsets[index] > offsets[index - 1]);
    }

    int getTableOffset(long index) {
        return endOffset + (int) (index - firstIndex) * Integer.BYTES;
    }
}
