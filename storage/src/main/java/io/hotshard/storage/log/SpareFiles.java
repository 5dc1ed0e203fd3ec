package io.hotshard.storage.log;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.FileSystem.OpenFile;
import io.hotshard.storage.files.ObsoleteFiles;
import io.hotshard.storage.files.SharedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The files for future segments. Overwriting a file syncs faster than extending it, because the file system has no
 * metadata to commit, so compacted segments are reused and new files are filled with zeros.
 *
 * <p>A reused file keeps old records beyond its new ones. So it is reused only until the next {@link #endReuse}, and those
 * records leave the disk no later than the new ones. Shard thread only.
 */
final class SpareFiles {
    /** One file can be taken while a background step holds the other. */
    static final int MIN_FILE_COUNT = 2;

    private static final int MAX_FILE_COUNT = 12;

    /** Bounds the time for which a commit can queue behind zeros in the device. */
    private static final int STEP_BYTES = 512 * 1024;

    /** The kernel caches a write as one unit, and each later sync of a part of that unit visits all its blocks. */
    private static final int WRITE_BYTES = 32 * 1024;

    /** With larger groups the log is limited by bandwidth, which prewriting would halve. */
    private static final int MAX_GROUP_BYTES_FOR_PREWRITING = 128 * 1024;

    /**
     * The zeros that each logged byte permits. Logs of equal rates need new files at the same time, and would otherwise
     * saturate their disk together.
     */
    private static final int PREWRITE_RATE_FACTOR = 2;

    private static final int GROUP_AVERAGE_WEIGHT = 16;
    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(WRITE_BYTES);
    private static final Comparator<SegmentFile> MOST_WRITTEN_FIRST =
            Comparator.comparingInt(SegmentFile::writtenBytes).reversed();

    private final Disk disk;
    private final int segmentBytes;

    /** In MOST_WRITTEN_FIRST order, without the file that a background step holds. */
    private final List<SegmentFile> spareFiles = new ArrayList<>();

    private final ObsoleteFiles obsoleteFiles = new ObsoleteFiles();

    /** The files that have held a segment, but none before the last {@link #endReuse}. */
    private final Set<String> reusableFileNames = new HashSet<>();

    private long nextFileNumber;
    private long averageGroupBytes;
    private long prewriteCreditBytes;

    /** The size of the files that would be spare if they were not retained. Groups of any size get these prewritten. */
    private long withheldBytes;

    private boolean lastFileReused;
    private boolean stepRunning;
    private boolean diskNearlyFull;
    private boolean spaceNeeded;

    SpareFiles(Disk disk, int segmentBytes, long nextFileNumber) {
        this.disk = disk;
        this.segmentBytes = segmentBytes;
        this.nextFileNumber = nextFileNumber;
        this.prewriteCreditBytes = (long) MIN_FILE_COUNT * segmentBytes;
    }

    /** Takes the files that an opening on a full disk has kept, and creates none until a segment ends. */
    void adoptFiles(List<SegmentFile> files) {
        files.forEach(this::addFile);
        diskNearlyFull = true;
    }

    /** Returns an adopted file, or else a fully prewritten one if the disk has room. Blocks. */
    SegmentFile createFirstFile() throws IOException {
        SegmentFile file = spareFiles.isEmpty()
                ? prewrite(disk.getFileSystem(), allocateName(), segmentBytes)
                : spareFiles.removeFirst();
        reusableFileNames.add(file.name());
        return file;
    }

    /** Returns the best spare file, or one that the caller must create. */
    SegmentFile takeFile() {
        diskNearlyFull = false;
        SegmentFile file = spareFiles.isEmpty() ? allocateName() : spareFiles.removeFirst();
        lastFileReused = !reusableFileNames.add(file.name());
        return file;
    }

    /** Returns whether the file that {@link #takeFile} has returned last has records of an earlier segment. */
    boolean isLastFileReused() {
        return lastFileReused;
    }

    void recordRename(String name, String newName) {
        if (reusableFileNames.remove(name)) {
            reusableFileNames.add(newName);
        }
    }

    /** Deletes each file that has held a segment, now if it is spare and otherwise instead of its reuse. */
    void endReuse() {
        for (SegmentFile file : List.copyOf(spareFiles)) {
            if (reusableFileNames.contains(file.name())) {
                spareFiles.remove(file);
                deleteFile(file);
            }
        }
        reusableFileNames.clear();
    }

    /** Accepts a file that is durably no part of the log. */
    void recycleFile(SegmentFile file) {
        if (spareFiles.size() < (spaceNeeded ? MIN_FILE_COUNT : MAX_FILE_COUNT)
                && file.writtenBytes() > segmentBytes / 2
                && reusableFileNames.contains(file.name())) {
            addFile(file);
            withheldBytes = Math.max(0, withheldBytes - segmentBytes);
        } else {
            deleteFile(file);
        }
    }

    void recordRetainedFile() {
        withheldBytes = Math.min(withheldBytes + segmentBytes, (long) MAX_FILE_COUNT * segmentBytes);
    }

    void setSpaceNeeded(boolean needed) {
        spaceNeeded = needed;
        if (needed) {
            deleteFilesBeyond(MIN_FILE_COUNT);
        }
    }

    void deleteFilesBeyond(int fileCount) {
        while (spareFiles.size() > fileCount) {
            deleteFile(spareFiles.removeLast());
        }
    }

    /** Returns the bytes that {@link #setSpaceNeeded} would free. */
    long getSurplusBytes() {
        long byteCount = 0;
        for (int index = MIN_FILE_COUNT; index < spareFiles.size(); index++) {
            byteCount += spareFiles.get(index).writtenBytes();
        }
        return byteCount;
    }

    long getDeletingBytes() {
        return obsoleteFiles.getDeletingBytes();
    }

    private void deleteFile(SegmentFile file) {
        reusableFileNames.remove(file.name());
        SharedFile obsoleteFile = SharedFile.adoptFile(disk, file.name());
        obsoleteFiles.addFile(obsoleteFile, file.writtenBytes());
        obsoleteFile.release();
    }

    void recordGroupBytes(long groupBytes) {
        averageGroupBytes += (groupBytes - averageGroupBytes) / GROUP_AVERAGE_WEIGHT;
        if (prewriteCreditBytes <= 0) {
            prewriteCreditBytes += PREWRITE_RATE_FACTOR * groupBytes;
        }
    }

    /** Starts the next background step, if one is needed. Each completed step starts its successor. */
    void prepareFiles() {
        if (stepRunning || diskNearlyFull || spaceNeeded) {
            return;
        }
        if (spareFiles.size() < MIN_FILE_COUNT) {
            submitStep(allocateName(), 0);
        } else if (prewriteCreditBytes > 0
                && (averageGroupBytes <= MAX_GROUP_BYTES_FOR_PREWRITING || withheldBytes > 0)) {
            for (int index = 0; index < MIN_FILE_COUNT; index++) {
                int writtenBytes = spareFiles.get(index).writtenBytes();
                if (writtenBytes < segmentBytes) {
                    int stepBytes = Math.min(segmentBytes - writtenBytes, STEP_BYTES);
                    prewriteCreditBytes -= stepBytes;
                    withheldBytes = Math.max(0, withheldBytes - stepBytes);
                    submitStep(spareFiles.remove(index), writtenBytes + stepBytes);
                    return;
                }
            }
        }
    }

    private void submitStep(SegmentFile file, int targetBytes) {
        stepRunning = true;
        boolean hasRecords = reusableFileNames.contains(file.name());
        disk.submit(Disk.Queue.BACKGROUND, files -> prewrite(files, file, targetBytes), preparedFile -> {
            stepRunning = false;
            diskNearlyFull = preparedFile.writtenBytes() < targetBytes;
            if (hasRecords && !reusableFileNames.contains(file.name())) {
                deleteFile(preparedFile);
            } else {
                addFile(preparedFile);
            }
            prepareFiles();
        });
    }

    /** Creates the file if necessary, and extends it to targetBytes unless the disk is nearly full. */
    private SegmentFile prewrite(FileSystem files, SegmentFile spare, int targetBytes) throws IOException {
        int writtenBytes = spare.writtenBytes();
        try (OpenFile file = spare.created() ? files.openFile(spare.name()) : files.createFile(spare.name())) {
            if (writtenBytes < targetBytes && files.getUsableBytes() >= 2L * segmentBytes) {
                writeZeros(file, writtenBytes, targetBytes);
                writtenBytes = targetBytes;
            }
        }
        if (!spare.created()) {
            files.syncDirectory();
        }
        return new SegmentFile(spare.name(), true, writtenBytes);
    }

    /** Blocks until the zeros are durable. */
    static void writeZeros(OpenFile file, int startOffset, int endOffset) throws IOException {
        for (long offset = startOffset; offset < endOffset; offset += WRITE_BYTES) {
            file.write(offset, ZEROS.slice(0, (int) Math.min(WRITE_BYTES, endOffset - offset)));
        }
        file.sync();
    }

    private void addFile(SegmentFile file) {
        spareFiles.add(file);
        spareFiles.sort(MOST_WRITTEN_FIRST);
    }

    SegmentFile allocateName() {
        return new SegmentFile(LogFiles.formatSegmentName(nextFileNumber++), false, 0);
    }
}
