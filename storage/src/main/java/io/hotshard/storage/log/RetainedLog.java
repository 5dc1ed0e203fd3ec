package io.hotshard.storage.log;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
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
    private final NavigableMap<Long, RetainedSegment> segmentsByFirstIndex = new TreeMap<>();

    /** The segments whose files have yet to get their names. */
    private final Set<RetainedSegment> convertingSegments = new HashSet<>();

    private long sizeBytes;
    private long renamingBytes;
    private boolean enabled;
    private long wallTimeMs;

    /** Blocks. */
    RetainedLog(Disk disk, SpareFiles spareFiles) throws IOException {
        this.disk = disk;
        this.spareFiles = spareFiles;
        for (String fileName : disk.getFileSystem().listFiles()) {
            RetainedSegment segment = RetainedSegment.describeFile(disk.getFileSystem(), fileName);
            if (segment != null) {
                addSegment(segment);
            }
        }
    }

    /** Deletes the retained segments of a closed log. Blocks. */
    public static void deleteFiles(FileSystem files) throws IOException {
        for (String fileName : files.listFiles()) {
            if (RetainedSegment.describeFile(files, fileName) != null) {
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
        return findSegment(index) != null;
    }

    /** Reads like {@link Log#readEntries}. The list is empty if the segment is absent, damaged or being renamed. */
    public void readEntries(long fromIndex, int maxBytes, Consumer<List<LogEntry>> onRead) {
        RetainedSegment segment = findSegment(fromIndex);
        boolean isReadable = segment != null && !convertingSegments.contains(segment);
        Disk.Task<Runnable> read = files -> {
            try {
                List<LogEntry> entries = isReadable
                        ? Objects.requireNonNull(segment).readEntries(files, fromIndex, maxBytes)
                        : List.of();
                return () -> onRead.accept(entries);
            } catch (IOException error) {
                return () -> {
                    handleReadError(Objects.requireNonNull(segment), error);
                    onRead.accept(List.of());
                };
            }
        };
        disk.submit(Disk.Queue.READ, read, Runnable::run);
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
    long getLastIndex() {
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
        sizeBytes = 0;
    }

    /** Returns whether it has taken source, which is durably no part of the log, and whose entries are committed. */
    boolean tryRetainSegment(Segment source) {
        if (!enabled || source.getLastIndex() < source.getFirstIndex()) {
            return false;
        }
        RetainedSegment segment = RetainedSegment.describeSegment(source, wallTimeMs);
        addSegment(segment);
        convertingSegments.add(segment);
        spareFiles.recordRetainedFile();
        Disk.Task<RetainedSegment> conversion = files -> {
            segment.convertFile(files, source);
            files.syncDirectory();
            return segment;
        };
        disk.submit(Disk.Queue.BACKGROUND, conversion, convertingSegments::remove);
        return true;
    }

    private void addSegment(RetainedSegment segment) {
        segmentsByFirstIndex.put(segment.firstIndex(), segment);
        sizeBytes += segment.sizeBytes();
    }

    private void releaseSegment(RetainedSegment segment) {
        segmentsByFirstIndex.remove(segment.firstIndex());
        sizeBytes -= segment.sizeBytes();
        renamingBytes += segment.sizeBytes();
        SegmentFile spareFile = new SegmentFile(spareFiles.allocateName().name(), true, segment.sizeBytes());
        Disk.Task<SegmentFile> rename = files -> {
            try {
                files.renameFile(segment.getFileName(), spareFile.name());
            } catch (NoSuchFileException _) {
                // An operator may delete these files to free space.
                return new SegmentFile(spareFile.name(), false, 0);
            }
            files.syncDirectory();
            return spareFile;
        };
        disk.submit(Disk.Queue.BACKGROUND, rename, file -> {
            renamingBytes -= segment.sizeBytes();
            if (file.created()) {
                spareFiles.recycleFile(file);
            }
        });
    }

    /** A read also fails if its segment has been released meanwhile. */
    private void handleReadError(RetainedSegment segment, IOException error) {
        if (segment.equals(findSegment(segment.firstIndex()))) {
            LOGGER.warn("Releasing an unreadable file of changes in {}: {}", disk.getFileSystem(), error.toString());
            releaseSegment(segment);
        }
    }

    private @Nullable RetainedSegment findSegment(long index) {
        Map.Entry<Long, RetainedSegment> entry = segmentsByFirstIndex.floorEntry(index);
        return entry == null || entry.getValue().lastIndex() < index ? null : entry.getValue();
    }
}
