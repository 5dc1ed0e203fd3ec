package io.hotshard.storage.log;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.DamagedFileException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The compacted segments that a replica keeps for the change feed. Replication and recovery never use them, so they can have
 * gaps, and a damaged one is just released. Shard thread only. See journal/design/log-retention.md.
 */
public final class RetainedLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(RetainedLog.class);

    private final Disk disk;
    private final SpareFiles spareFiles;
    private final TimeMarker timeMarker;
    private final NavigableMap<Long, RetainedSegment> segmentsByFirstIndex = new TreeMap<>();

    /** The segments whose compaction is not yet durable. */
    private final Set<RetainedSegment> compactingSegments = new HashSet<>();

    /** The segments whose files have yet to get their names. */
    private final Set<RetainedSegment> convertingSegments = new HashSet<>();

    /** The monotonic time by which each segment had been compacted. A segment is absent until its first expiry check. */
    private final Map<RetainedSegment, Long> compactionTimesMs = new HashMap<>();

    /** The segments of earlier openings, until {@link #finishDating}. */
    private final Set<RetainedSegment> undatedSegments = new HashSet<>();

    /** Repeated failures to read it are not logged. */
    private @Nullable RetainedSegment lastUnreadableSegment;

    private long sizeBytes;
    private long renamingBytes;
    private boolean enabled;
    private long wallTimeMs;

    /** Blocks. */
    RetainedLog(Disk disk, SpareFiles spareFiles) throws IOException {
        this.disk = disk;
        this.spareFiles = spareFiles;
        this.timeMarker = new TimeMarker(disk);
        for (String fileName : disk.getFileSystem().listFiles()) {
            RetainedSegment segment = RetainedSegment.describeFile(disk.getFileSystem(), fileName);
            if (segment != null) {
                addSegment(segment);
                undatedSegments.add(segment);
            }
        }
    }

    /** Deletes the retained segments of a closed log. Blocks. */
    public static void deleteFiles(FileSystem files) throws IOException {
        for (String fileName : files.listFiles()) {
            if (ConversionFile.isFileName(fileName) || RetainedSegment.describeFile(files, fileName) != null) {
                files.deleteFile(fileName);
            }
        }
        files.syncDirectory();
    }

    /** Sets whether later compactions keep their segments, and the time that those get. At first none is kept. */
    public void setEnabled(boolean newEnabled, long newWallTimeMs) {
        enabled = newEnabled;
        wallTimeMs = newWallTimeMs;
    }

    public TimeMarker getTimeMarker() {
        return timeMarker;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns when the first segment was compacted, or Long.MAX_VALUE if there is none. */
    public long getOldestTimeMs() {
        return segmentsByFirstIndex.isEmpty()
                ? Long.MAX_VALUE
                : segmentsByFirstIndex.firstEntry().getValue().timeMs();
    }

    public boolean containsEntry(long index) {
        return findSegment(index) != null
                || compactingSegments.stream()
                        .anyMatch(segment -> segment.firstIndex() <= index && index <= segment.lastIndex());
    }

    /**
     * Reads like {@link Log#readEntries}. The list is empty if the segment is absent, damaged or being renamed.
     *
     * @param onReadError runs instead of onRead after any other failure. That can be temporary, so the segment stays.
     */
    public void readEntries(
            long fromIndex,
            int maxBytes,
            IntPredicate admitsBytes,
            Consumer<List<LogEntry>> onRead,
            Runnable onReadError) {
        RetainedSegment segment = findSegment(fromIndex);
        boolean isReadable = segment != null && !convertingSegments.contains(segment);
        Disk.Task<Runnable> read = files -> {
            try {
                List<LogEntry> entries = isReadable
                        ? Objects.requireNonNull(segment).readEntries(files, fromIndex, maxBytes, admitsBytes)
                        : List.of();
                return () -> onRead.accept(entries);
            } catch (DamagedFileException
                    | SegmentRead.DamagedRecordException
                    | EOFException
                    | NoSuchFileException error) {
                return () -> {
                    handleDamage(Objects.requireNonNull(segment), error);
                    onRead.accept(List.of());
                };
            } catch (IOException error) {
                return () -> {
                    if (!Objects.equals(segment, lastUnreadableSegment)) {
                        LOGGER.warn("Cannot read a file of changes in {}: {}", disk.getFileSystem(), error.toString());
                        lastUnreadableSegment = segment;
                    }
                    onReadError.run();
                };
            }
        };
        disk.submit(Disk.Queue.READ, read, Runnable::run);
    }

    /**
     * Counts the time before this opening toward the age of the segments that it has found. No age decreases.
     *
     * @param timeMs at most the wall time at monotonicMs
     * @param lastEntryTimeMs at least the wall time of each retained entry, or 0 if that is unknown; it replaces a segment's
     *     time that is after timeMs
     */
    public void dateRecoveredSegments(long monotonicMs, long timeMs, long lastEntryTimeMs) {
        for (RetainedSegment segment : undatedSegments) {
            long replacementTimeMs = lastEntryTimeMs == 0 ? timeMs : lastEntryTimeMs;
            long ageMs = timeMs - (segment.timeMs() > timeMs ? replacementTimeMs : segment.timeMs());
            compactionTimesMs.merge(segment, monotonicMs - Math.max(0, ageMs), Math::min);
        }
    }

    /** Makes all later calls of {@link #dateRecoveredSegments} ineffective, so that no step of a clock changes an age. */
    public void finishDating() {
        undatedSegments.clear();
    }

    public boolean hasPinnedSegment() {
        return segmentsByFirstIndex.values().stream().anyMatch(RetainedSegment::isPinned);
    }

    /** Returns the monotonic time at which the segment with index was compacted, or defaultMs if it is absent or undated. */
    public long getCompactionTimeMs(long index, long defaultMs) {
        return compactionTimesMs.getOrDefault(findSegment(index), defaultMs);
    }

    /** Exempts the segments that were compacted or unpinned since startMs from expiry, also after the next opening. */
    public void pinSegments(long startMs) {
        for (RetainedSegment segment : List.copyOf(segmentsByFirstIndex.values())) {
            long compactionTimeMs = compactionTimesMs.getOrDefault(segment, startMs);
            if (!segment.isPinned() && compactionTimeMs >= startMs) {
                renameSegment(segment, segment.withExpiry(segment.timeMs(), true), compactionTimeMs);
            }
        }
    }

    /** Makes each pinned segment expire as if it had been compacted at monotonicMs. */
    public void unpinSegments(long monotonicMs) {
        for (RetainedSegment segment : segmentsByFirstIndex.values().stream()
                .filter(RetainedSegment::isPinned)
                .toList()) {
            renameSegment(segment, segment.withExpiry(Math.max(segment.timeMs(), wallTimeMs), false), monotonicMs);
        }
    }

    /** Releases the segments through the last one before any pin that was compacted more than durationMs before monotonicMs. */
    public void releaseExpiredSegments(long monotonicMs, long durationMs) {
        long expiredIndex = 0;
        for (RetainedSegment segment : segmentsByFirstIndex.values()) {
            if (segment.isPinned()) {
                break;
            }
            if (monotonicMs - compactionTimesMs.computeIfAbsent(segment, _ -> monotonicMs) > durationMs) {
                expiredIndex = segment.lastIndex();
            }
        }
        while (segmentsByFirstIndex.floorKey(expiredIndex) != null) {
            releaseOldestSegment();
        }
    }

    /** Reuses or deletes the first segment's file. */
    public void releaseOldestSegment() {
        releaseSegment(segmentsByFirstIndex.firstEntry().getValue());
    }

    /** Returns the size of the released files that are neither spare nor being deleted yet. */
    long getRenamingBytes() {
        return renamingBytes;
    }

    /** Returns the index of the last retained entry, or 0. */
    public long getLastIndex() {
        return segmentsByFirstIndex.isEmpty()
                ? 0
                : segmentsByFirstIndex.lastEntry().getValue().lastIndex();
    }

    /** Releases the segments with entries after index, for which the log will have others. */
    void releaseSegmentsAfter(long index) {
        while (getLastIndex() > index) {
            releaseSegment(segmentsByFirstIndex.lastEntry().getValue());
        }
    }

    /** Blocks, and must precede all tasks. */
    void deleteSegments() throws IOException {
        deleteFiles(disk.getFileSystem());
        segmentsByFirstIndex.clear();
        undatedSegments.clear();
        sizeBytes = 0;
    }

    /** Returns the list of the compacted segments to retain, or null for none. {@link #finishCompaction} must follow. */
    @Nullable
    ConversionFile startCompaction(List<Segment> sources) {
        List<SegmentConversion> conversions = sources.stream()
                .filter(source -> enabled && source.getLastIndex() >= source.getFirstIndex())
                .map(source -> SegmentConversion.planConversion(source, wallTimeMs))
                .toList();
        conversions.forEach(conversion -> compactingSegments.add(conversion.target()));
        return conversions.isEmpty() ? null : new ConversionFile(conversions);
    }

    /**
     * Returns the names of the files that it has taken. All those of list are durably no part of the log.
     *
     * @param canRetain false if a reset may have replaced their entries
     */
    Set<String> finishCompaction(ConversionFile list, boolean canRetain) {
        Set<String> takenFileNames = new HashSet<>();
        for (SegmentConversion conversion : list.conversions()) {
            compactingSegments.remove(conversion.target());
            if (enabled && canRetain) {
                retainSegment(conversion);
                takenFileNames.add(conversion.sourceName());
            }
        }
        Disk.Task<Boolean> deletion = files -> {
            files.deleteDurablyIfExists(list.name());
            return true;
        };
        disk.submit(Disk.Queue.BACKGROUND, deletion, _ -> {});
        return takenFileNames;
    }

    private void retainSegment(SegmentConversion conversion) {
        RetainedSegment segment = conversion.target();
        addSegment(segment);
        convertingSegments.add(segment);
        spareFiles.recordRetainedFile();
        spareFiles.recordRename(conversion.sourceName(), segment.getFileName());
        Disk.Task<RetainedSegment> task = files -> {
            conversion.convertFile(files);
            return segment;
        };
        disk.submit(Disk.Queue.BACKGROUND, task, convertingSegments::remove);
    }

    private void renameSegment(RetainedSegment segment, RetainedSegment renamed, long compactionTimeMs) {
        segmentsByFirstIndex.put(segment.firstIndex(), renamed);
        compactionTimesMs.remove(segment);
        undatedSegments.remove(segment);
        compactionTimesMs.put(renamed, compactionTimeMs);
        convertingSegments.add(renamed);
        spareFiles.recordRename(segment.getFileName(), renamed.getFileName());
        disk.submit(
                Disk.Queue.BACKGROUND,
                files -> tryRenameFile(files, segment, renamed.getFileName()),
                _ -> convertingSegments.remove(renamed));
    }

    /** Returns false if the file is absent. An operator may delete these files to free space. */
    private static boolean tryRenameFile(FileSystem files, RetainedSegment segment, String newName) throws IOException {
        try {
            files.renameFile(segment.getFileName(), newName);
        } catch (NoSuchFileException _) {
            return false;
        }
        files.syncDirectory();
        return true;
    }

    private void addSegment(RetainedSegment segment) {
        segmentsByFirstIndex.put(segment.firstIndex(), segment);
        sizeBytes += segment.sizeBytes();
    }

    private void releaseSegment(RetainedSegment segment) {
        segmentsByFirstIndex.remove(segment.firstIndex());
        compactionTimesMs.remove(segment);
        undatedSegments.remove(segment);
        sizeBytes -= segment.sizeBytes();
        renamingBytes += segment.sizeBytes();
        SegmentFile spareFile = new SegmentFile(spareFiles.allocateName().name(), true, segment.sizeBytes());
        spareFiles.recordRename(segment.getFileName(), spareFile.name());
        Disk.Task<SegmentFile> rename = files -> tryRenameFile(files, segment, spareFile.name())
                ? spareFile
                : new SegmentFile(spareFile.name(), false, 0);
        disk.submit(Disk.Queue.BACKGROUND, rename, file -> {
            renamingBytes -= segment.sizeBytes();
            if (file.created()) {
                spareFiles.recycleFile(file);
            }
        });
    }

    /** A read also fails if its segment has been released meanwhile. */
    private void handleDamage(RetainedSegment segment, IOException error) {
        if (segment.equals(findSegment(segment.firstIndex()))) {
            LOGGER.warn("Releasing a damaged file of changes in {}: {}", disk.getFileSystem(), error.toString());
            releaseSegment(segment);
        }
    }

    private @Nullable RetainedSegment findSegment(long index) {
        Map.Entry<Long, RetainedSegment> entry = segmentsByFirstIndex.floorEntry(index);
        return entry == null || entry.getValue().lastIndex() < index ? null : entry.getValue();
    }
}
