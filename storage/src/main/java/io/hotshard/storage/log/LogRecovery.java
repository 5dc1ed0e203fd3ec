package io.hotshard.storage.log;

import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.FileSystem.OpenFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the longest intact prefix of a log, makes it durable, and retains or deletes all other segment files.
 *
 * <p>Only one group is ever unsynced. An unreadable record is therefore a torn write if no later group exists, and
 * damage otherwise. Damage within the very last group looks like a torn write, unless a {@link DurableEndFile} covers it, or
 * is damaged too: that file is written between two groups, so a crash cannot tear both.
 */
final class LogRecovery {
    /**
     * What a log continues from.
     *
     * @param continuedFile the last segment's file, if it takes the next records
     * @param spareFiles files that hold only zeros
     */
    record Result(
            LogIndex index,
            byte @Nullable [] hardState,
            boolean damaged,
            long nextFileNumber,
            @Nullable SegmentFile continuedFile,
            List<SegmentFile> spareFiles) {}

    /** Space for the entries with which several terms start. */
    private static final int MIN_CONTINUATION_BYTES = 2048;

    private static final int MAX_ERASED_BYTES = 1024 * 1024;

    private record StoredSegment(String fileName, SegmentHeader header) {}

    private final FileSystem files;
    private final NavigableMap<Long, StoredSegment> segmentsBySequence = new TreeMap<>();
    private final List<String> headerlessFileNames = new ArrayList<>();
    private LogIndex index = new LogIndex(LogPosition.ORIGIN);
    private final SegmentScanner scanner = new SegmentScanner();
    private int lastGroupOffset;
    private boolean durableEndDamaged;

    /** The verified bytes. A second read could miss the page cache, and after a failed fsync return others. */
    private final ByteArrayOutputStream lastGroup = new ByteArrayOutputStream();

    private LogRecovery(FileSystem files) {
        this.files = files;
    }

    /** If keepsSpace is true, an intact log overwrites its unused space with zeros, since it might not get that space back. */
    static Result recoverLog(FileSystem files, boolean keepsSpace) throws IOException {
        return new LogRecovery(files).recover(keepsSpace);
    }

    /** Returns whether the first segment follows an entry. Changes no file. */
    static boolean hasCompactedPrefix(FileSystem files) throws IOException {
        LogRecovery recovery = new LogRecovery(files);
        recovery.readHeaders(recovery.listSegmentNames());
        if (recovery.segmentsBySequence.isEmpty()) {
            return false;
        }
        SegmentHeader newest =
                recovery.segmentsBySequence.lastEntry().getValue().header();
        StoredSegment first = recovery.segmentsBySequence.get(newest.firstSequence());
        return first != null && first.header().previousPosition().index() > 0;
    }

    /** See {@link LogSummary#readFrom}. */
    static LogSummary readSummary(FileSystem files) throws IOException {
        LogRecovery recovery = new LogRecovery(files);
        VoteFile vote = VoteFile.read(files);
        if (!recovery.replayLog(recovery.listSegmentNames(), vote)) {
            throw new IOException("the log is damaged after index=" + recovery.index.getLastIndex());
        }
        return new LogSummary(
                vote == null ? null : vote.hardState(),
                recovery.index.getStartPosition().index(),
                recovery.index.getCommitIndex(),
                recovery.index.getPinnedEntries());
    }

    private Result recover(boolean keepsSpace) throws IOException {
        List<String> fileNames = listSegmentNames();
        VoteFile vote = VoteFile.read(files);
        boolean intact = replayLog(fileNames, vote);
        if (!intact && vote != null && !vote.logDamaged()) {
            // The repair erases the evidence, and a crash may follow before the caller has acted on it.
            new VoteFile(vote.hardState(), true).write(files);
        }
        boolean reusesFiles = keepsSpace
                && intact
                && !index.getSegments().isEmpty()
                && getLastSegment().getSequence() != SegmentHeader.FORMATTED_SEQUENCE;
        SegmentFile continuedFile = sealLastSegment(reusesFiles);
        truncateSegments();
        List<SegmentFile> spareFiles =
                releaseUnusedFiles(fileNames, intact, reusesFiles ? SpareFiles.MIN_FILE_COUNT : 0);
        if (!intact || durableEndDamaged) {
            // The repaired log uses the lost sequences again, and a torn file would make the next torn group look
            // damaged.
            files.deleteDurablyIfExists(DurableEndFile.NAME);
        }
        long lastFileNumber =
                fileNames.stream().mapToLong(LogFiles::parseFileNumber).max().orElse(0);
        boolean damaged = !intact || (vote != null && vote.logDamaged());
        return new Result(
                index, vote == null ? null : vote.hardState(), damaged, lastFileNumber + 1, continuedFile, spareFiles);
    }

    private List<String> listSegmentNames() throws IOException {
        return files.listFiles().stream().filter(LogFiles::isSegmentName).toList();
    }

    /** Builds the index without writing, and returns whether the log is intact. */
    private boolean replayLog(List<String> fileNames, @Nullable VoteFile vote) throws IOException {
        DurableEndFile.End durableEnd = DurableEndFile.readEnd(files);
        durableEndDamaged = durableEnd == null && files.listFiles().contains(DurableEndFile.NAME);
        readHeaders(fileNames);
        // The first segment is written before the first vote.
        return (segmentsBySequence.isEmpty() ? vote == null : replaySegments())
                && !hasLostNewestHeader()
                && (durableEnd == null || reachesEnd(durableEnd))
                && !(durableEndDamaged && hasIncompleteGroup());
    }

    private boolean hasIncompleteGroup() throws IOException {
        if (index.getSegments().isEmpty()) {
            return false;
        }
        Segment segment = getLastSegment();
        try (OpenFile file = files.openFile(segment.getFileName())) {
            return scanner.hasRecordFrom(file, segment.getEndOffset(), segment.getSequence());
        }
    }

    private boolean reachesEnd(DurableEndFile.End end) {
        return !index.getSegments().isEmpty()
                && !end.isAfter(new DurableEndFile.End(
                        getLastSegment().getSequence(), getLastSegment().getEndOffset()));
    }

    private void readHeaders(List<String> fileNames) throws IOException {
        for (String fileName : fileNames) {
            SegmentHeader header = SegmentHeader.read(files, fileName);
            if (header == null) {
                headerlessFileNames.add(fileName);
            } else {
                segmentsBySequence.put(header.sequence(), new StoredSegment(fileName, header));
            }
        }
    }

    /** Replays the segments that the newest header names, and returns whether they are intact. */
    private boolean replaySegments() throws IOException {
        SegmentHeader newest = segmentsBySequence.lastEntry().getValue().header();
        for (long sequence = newest.firstSequence(); sequence <= newest.sequence(); sequence++) {
            StoredSegment stored = segmentsBySequence.get(sequence);
            if (stored == null) {
                return false;
            }
            if (sequence == newest.firstSequence()) {
                index = new LogIndex(stored.header().previousPosition());
            } else if (stored.header().previousEndOffset() != getLastSegment().getEndOffset()
                    || !stored.header().previousPosition().equals(index.getLastPosition())) {
                return false;
            }
            // A recovery shortens the last segment, so no file is assumed to be longer than its records.
            index.addSegment(new SegmentFile(stored.fileName(), true, 0), sequence);
            try (OpenFile file = files.openFile(stored.fileName())) {
                replayRecords(file, getLastSegment());
                if (sequence == newest.sequence()) {
                    return !scanner.hasGroupAfter(
                            file,
                            getLastSegment().getEndOffset(),
                            found -> found == newest.sequence() || SegmentHeader.canFollow(found, newest.sequence()));
                }
            }
        }
        return false;
    }

    private void replayRecords(OpenFile file, Segment segment) throws IOException {
        lastGroupOffset = 0;
        lastGroup.reset();
        extendLastGroup(scanner.getBytes(file, 0, segment.getEndOffset()));
        LogRecord record;
        while ((record = scanner.readRecord(file, segment.getEndOffset())) != null
                && record.sequence() == segment.getSequence()
                && continuesLog(record)) {
            if (record.startsGroup()) {
                lastGroupOffset = record.offset();
                lastGroup.reset();
            }
            extendLastGroup(scanner.getBytes(file, record.offset(), record.getEndOffset()));
            index.addRecord(record);
        }
    }

    private void extendLastGroup(ByteBuffer bytes) {
        lastGroup.write(bytes.array(), bytes.arrayOffset(), bytes.limit());
    }

    private boolean continuesLog(LogRecord record) {
        return switch (record.kind()) {
            case ENTRY -> record.position().index() == index.getLastIndex() + 1;
            case TRUNCATION -> record.position().index() < index.getLastIndex();
            case COMMIT -> record.position().index() <= index.getLastIndex();
            case SEGMENT_HEADER -> false;
        };
    }

    private boolean hasLostNewestHeader() throws IOException {
        long newestSequence =
                segmentsBySequence.isEmpty() ? SegmentHeader.FORMATTED_SEQUENCE : segmentsBySequence.lastKey();
        for (String fileName : headerlessFileNames) {
            try (OpenFile file = files.openFile(fileName)) {
                if (scanner.hasGroupAfter(file, 0, found -> SegmentHeader.canFollow(found, newestSequence))) {
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * Cuts off what follows the last intact record, and writes the last group again. A sync alone would not do: after
     * a failed fsync Linux keeps the unwritten pages in its cache and regards them as clean. Returns the file if canContinue
     * is true and it has room, which then holds zeros.
     */
    private @Nullable SegmentFile sealLastSegment(boolean canContinue) throws IOException {
        if (index.getSegments().isEmpty()) {
            return null;
        }
        int endOffset = getLastSegment().getEndOffset();
        try (OpenFile file = files.openFile(getLastSegment().getFileName())) {
            file.write(lastGroupOffset, ByteBuffer.wrap(lastGroup.toByteArray()));
            if (canContinue && file.getSize() - endOffset >= MIN_CONTINUATION_BYTES) {
                return eraseFile(getLastSegment().getFileName(), file, endOffset);
            }
            file.truncate(endOffset);
            file.sync();
            return null;
        }
    }

    /** Keeps at most MAX_ERASED_BYTES, since a checkpoint may need the remaining space. */
    private static SegmentFile eraseFile(String fileName, OpenFile file, int startOffset) throws IOException {
        int sizeBytes = Math.toIntExact(Math.min(file.getSize(), (long) startOffset + MAX_ERASED_BYTES));
        file.truncate(sizeBytes);
        SpareFiles.writeZeros(file, startOffset, sizeBytes);
        return new SegmentFile(fileName, true, sizeBytes);
    }

    /** Cuts off the records of earlier segments in reused files, whose age is no longer known. */
    private void truncateSegments() throws IOException {
        List<Segment> segments = index.getSegments();
        for (Segment segment : segments.subList(0, Math.max(0, segments.size() - 1))) {
            try (OpenFile file = files.openFile(segment.getFileName())) {
                if (file.getSize() > segment.getEndOffset()) {
                    file.truncate(segment.getEndOffset());
                }
            }
        }
    }

    /**
     * Returns up to maxSpareCount erased files, and deletes the others. A torn write can have left records in a spare file
     * whose sequence is used again.
     */
    private List<SegmentFile> releaseUnusedFiles(List<String> fileNames, boolean intact, int maxSpareCount)
            throws IOException {
        List<String> usedFileNames =
                index.getSegments().stream().map(Segment::getFileName).toList();
        List<String> unusedFileNames =
                fileNames.stream().filter(name -> !usedFileNames.contains(name)).toList();
        // After damage, a file that the log does not use can still have been part of it.
        ConversionFile.completeConversions(files, intact ? unusedFileNames : List.of());
        List<SegmentFile> spareFiles = new ArrayList<>();
        for (String fileName : listSegmentNames()) {
            if (!usedFileNames.contains(fileName)
                    && !(spareFiles.size() < maxSpareCount && tryAddSpareFile(fileName, spareFiles))) {
                files.deleteFile(fileName);
            }
        }
        files.syncDirectory();
        return spareFiles;
    }

    private boolean tryAddSpareFile(String fileName, List<SegmentFile> spareFiles) throws IOException {
        try (OpenFile file = files.openFile(fileName)) {
            return file.getSize() >= MIN_CONTINUATION_BYTES && spareFiles.add(eraseFile(fileName, file, 0));
        }
    }

    private Segment getLastSegment() {
        return index.getSegments().getLast();
    }
}
