package io.hotshard.storage.log;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.OptionalReads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A log in segment files. A segment is append-only: a truncation is one more record, and each opening starts a new
 * segment, so no offset of a segment is ever written with two different records. On a full disk, an opening instead continues
 * the last segment, after it has durably erased all that follows the intact records.
 *
 * <p>The shard thread decides where each record goes and queues the write. One task at a time performs all queued
 * writes as a group, with one fdatasync.
 */
public final class SegmentedLog implements Log, AutoCloseable {
    private static final byte[] NO_PAYLOAD = {};
    private static final int SUFFIX_READ_BYTES = 1 << 20;

    /** One step of a log task. */
    @FunctionalInterface
    private interface Write {
        void run(FileSystem files) throws IOException;
    }

    private final LogReadVerifier readVerifier = new LogReadVerifier(this);
    private final Disk disk;
    private final int segmentBytes;
    private final SegmentWriter writer;
    private final SpareFiles spareFiles;
    private final RetainedLog retainedLog;
    private final DurableEndFile durableEndFile = new DurableEndFile();
    private final boolean damaged;
    private final Long2ObjectHashMap<LogEntry> cache = new Long2ObjectHashMap<>();

    /** Counts the changes that remove entries. Each invalidates the reads in progress, whose files may be reused. */
    private final AtomicLong removalCount = new AtomicLong();

    private LogIndex index;
    private byte @Nullable [] hardState;
    private long lastSequence;
    private @Nullable String previousFileName;
    private long durableIndex;
    private long releasedIndex;

    /** The cache holds exactly the entries after this index. */
    private long evictedIndex;

    private long maxCompactionIndex = Long.MAX_VALUE;

    /** The file of the last call of {@link #keepSuffix}, and the last one that has become durable. */
    private String queuedSuffixName = "";

    private String durableSuffixName = "";

    private List<Write> queuedWrites = new ArrayList<>();
    private List<Runnable> queuedCallbacks = new ArrayList<>();
    private long queuedBytes;
    private long appendedBytes;

    /** The size of the compacted segments whose removal is not yet durable. */
    private long retiringBytes;

    /** Whether the queued writes end with a record that the next one shares its fsync with. */
    private boolean groupOpen;

    private boolean durableEndRecorded;
    private boolean flushRequested;
    private boolean taskRunning;

    /** The index through which the current entries are durable when the running task completes. */
    private long writingIndex;

    private SegmentedLog(Disk disk, int segmentBytes, long secret, boolean isDiskFull, LogRecovery.Result recovered)
            throws IOException {
        this.disk = disk;
        this.segmentBytes = segmentBytes;
        writer = new SegmentWriter(segmentBytes);
        spareFiles = new SpareFiles(disk, segmentBytes, recovered.nextFileNumber());
        index = recovered.index();
        hardState = recovered.hardState();
        damaged = recovered.damaged();
        retainedLog = new RetainedLog(disk, spareFiles);
        // A damaged replica can join another history. A crash during a reset can leave entries that the log replaces.
        if (retainedLog.getLastIndex() > (damaged ? 0 : index.getStartPosition().index())) {
            retainedLog.deleteSegments();
        }
        durableIndex = index.getLastIndex();
        releasedIndex = durableIndex;
        evictedIndex = durableIndex;
        if (isDiskFull) {
            spareFiles.adoptFiles(recovered.spareFiles());
        }
        SegmentFile continuedFile = recovered.continuedFile();
        if (continuedFile == null) {
            startFirstSegment(secret);
        } else {
            lastSequence = getLastSegment().getSequence();
            writer.continueSegment(
                    disk.getFileSystem(), continuedFile, getLastSegment().getEndOffset());
        }
    }

    private void startFirstSegment(long secret) throws IOException {
        List<Segment> formattedSegments = List.of();
        if (index.getSegments().isEmpty() || getLastSegment().getSequence() == SegmentHeader.FORMATTED_SEQUENCE) {
            formattedSegments = index.getSegments();
            index = new LogIndex(LogPosition.ORIGIN);
            lastSequence = SegmentHeader.createFirstSequence(secret);
        } else {
            lastSequence = getLastSegment().getSequence() + 1;
        }
        SegmentFile file = spareFiles.createFirstFile();
        writer.startSegment(disk.getFileSystem(), file, index.addSegment(file, lastSequence));
        writer.finishGroup();
        for (Segment segment : formattedSegments) {
            disk.getFileSystem().deleteFile(segment.getFileName());
        }
    }

    /** Creates an empty log with this hard state, in a directory that holds no log. Blocks. */
    public static void format(FileSystem files, byte[] hardState) throws IOException {
        SegmentWriter writer = new SegmentWriter(0);
        SegmentFile file = new SegmentFile(LogFiles.formatSegmentName(1), false, 0);
        writer.startSegment(
                files, file, new LogIndex(LogPosition.ORIGIN).addSegment(file, SegmentHeader.FORMATTED_SEQUENCE));
        writer.finishGroup();
        writer.close();
        new VoteFile(hardState, false).write(files);
    }

    /**
     * Recovers the log in a directory, which may be empty. All its entries are then durable, and none is cached.
     * Blocks and submits no task. If it finds damage, every later opening reports that too, until the next {@link
     * #saveHardState}.
     *
     * @param secret a number that clients cannot predict; only the first opening of a directory uses it
     */
    public static SegmentedLog open(Disk disk, int segmentBytes, long secret) throws IOException {
        return open(disk, segmentBytes, secret, true);
    }

    /** Unless reusesSpace is true, the opening creates a file even on a full disk. */
    public static SegmentedLog open(Disk disk, int segmentBytes, long secret, boolean reusesSpace) throws IOException {
        FileSystem files = disk.getFileSystem();
        boolean isDiskFull = reusesSpace && files.getUsableBytes() < Math.min(segmentBytes, LogFiles.MIN_USABLE_BYTES);
        return new SegmentedLog(disk, segmentBytes, secret, isDiskFull, LogRecovery.recoverLog(files, isDiskFull));
    }

    /** Returns whether a closed log lacks its first entries, and so needs a checkpoint. Blocks. */
    public static boolean hasCompactedPrefix(FileSystem files) throws IOException {
        return LogRecovery.hasCompactedPrefix(files);
    }

    /**
     * Returns the hard state of a closed log, or null if it has none. Blocks.
     *
     * @throws IOException also if its file is damaged
     */
    public static byte @Nullable [] readHardState(FileSystem files) throws IOException {
        VoteFile vote = VoteFile.read(files);
        if (vote == null && files.listFiles().contains(VoteFile.NAME)) {
            throw new IOException(VoteFile.NAME + " in " + files + " is damaged");
        }
        return vote == null ? null : vote.hardState();
    }

    /** Deletes the hard state of a closed log. Blocks. */
    public static void deleteHardState(FileSystem files) throws IOException {
        files.deleteDurablyIfExists(VoteFile.NAME);
    }

    /**
     * Makes every later opening report damage, until the next {@link #saveHardState}. It is for damage to the replica's
     * other files. Blocks, and must precede all other writes.
     */
    public void recordDamage() throws IOException {
        retainedLog.deleteSegments();
        // An absent hard state already counts as damage.
        if (hardState != null) {
            new VoteFile(hardState, true).write(disk.getFileSystem());
        }
    }

    @Override
    public LogPosition getStartPosition() {
        return index.getStartPosition();
    }

    @Override
    public long getLastIndex() {
        return index.getLastIndex();
    }

    @Override
    public long getDurableIndex() {
        return durableIndex;
    }

    @Override
    public long getTerm(long entryIndex) {
        return index.getTerm(entryIndex);
    }

    @Override
    public long getBytesAfter(long entryIndex) {
        return index.getBytesAfter(entryIndex);
    }

    @Override
    public void append(LogEntry entry) {
        if (entry.index() != getLastIndex() + 1) {
            throw new IllegalStateException("index=" + entry.index() + " does not follow lastIndex=" + getLastIndex());
        }
        queueRecord(LogRecord.Kind.ENTRY, entry);
        cache.put(entry.index(), entry);
    }

    @Override
    public long getCommitIndex() {
        return index.getCommitIndex();
    }

    @Override
    public void appendCommitIndex(long entryIndex) {
        queueRecord(LogRecord.Kind.COMMIT, new LogEntry(getTerm(entryIndex), entryIndex, 0, NO_PAYLOAD));
    }

    @Override
    public void setDurableEndRecorded(boolean recorded) {
        durableEndRecorded = recorded;
    }

    @Override
    public void flush() {
        flushRequested = !queuedWrites.isEmpty();
        if (flushRequested && !taskRunning) {
            submitQueuedWrites();
        }
        spareFiles.prepareFiles();
    }

    @Override
    public @Nullable LogEntry findCachedEntry(long entryIndex) {
        return cache.get(entryIndex);
    }

    @Override
    public List<LogEntry> getPinnedEntries() {
        return index.getPinnedEntries();
    }

    @Override
    public void releaseCache(long entryIndex) {
        releasedIndex = Math.max(releasedIndex, Math.min(entryIndex, getLastIndex()));
        while (evictedIndex < Math.min(releasedIndex, durableIndex)) {
            cache.remove(++evictedIndex);
        }
    }

    @Override
    public void readEntries(
            long fromIndex, int maxBytes, Consumer<List<LogEntry>> onRead, BooleanSupplier onReadError) {
        readEntries(fromIndex, maxBytes, _ -> true, onRead, onReadError);
    }

    public LogReadVerifier getReadVerifier() {
        return readVerifier;
    }

    /** Reads no entries unless admitsBytes, which runs on a disk thread, accepts their size. */
    public void readEntries(
            long fromIndex,
            int maxBytes,
            IntPredicate admitsBytes,
            Consumer<List<LogEntry>> onRead,
            BooleanSupplier onReadError) {
        Segment segment = index.findSegment(fromIndex);
        Disk.Task<List<LogEntry>> read;
        if (fromIndex > evictedIndex) {
            List<LogEntry> entries = collectCachedEntries(fromIndex, maxBytes);
            int byteCount =
                    entries.stream().mapToInt(entry -> entry.payload().length).sum();
            read = _ -> admitsBytes.test(byteCount) ? entries : List.of();
        } else {
            SegmentRead plan = SegmentRead.planRead(segment, fromIndex, evictedIndex, maxBytes);
            read = files -> admitsBytes.test(plan.countBytes()) ? plan.readEntries(files) : List.of();
        }
        long expectedRemovalCount = removalCount.get();
        OptionalReads.submitRead(
                disk,
                Disk.Queue.READ,
                files -> {
                    try {
                        return read.run(files);
                    } catch (IOException e) {
                        if (removalCount.get() == expectedRemovalCount) {
                            throw e;
                        }
                        return List.<LogEntry>of();
                    }
                },
                entries -> onRead.accept(removalCount.get() == expectedRemovalCount ? entries : List.of()),
                () -> {
                    readVerifier.recordFailure(fromIndex, maxBytes);
                    return onReadError.getAsBoolean();
                },
                SegmentRead.DamagedRecordException.class::isInstance);
    }

    @Override
    public boolean keepSuffix(long fromIndex) {
        LogPosition lastPosition = new LogPosition(getTerm(getLastIndex()), getLastIndex());
        String fileName = AbandonedSuffix.formatFileName(fromIndex, lastPosition);
        if (!fileName.equals(queuedSuffixName)) {
            queuedSuffixName = fileName;
            // A segment's file is reused only after a later write, so the reads find it unchanged.
            queuedWrites.add(new AbandonedSuffix(fromIndex, lastPosition, planSuffixReads(fromIndex))::writeFile);
            queuedCallbacks.add(() -> durableSuffixName = fileName);
            flush();
        }
        return fileName.equals(durableSuffixName);
    }

    private List<Disk.Task<List<LogEntry>>> planSuffixReads(long fromIndex) {
        List<Disk.Task<List<LogEntry>>> reads = new ArrayList<>();
        long nextIndex = fromIndex;
        while (nextIndex <= evictedIndex) {
            SegmentRead read =
                    SegmentRead.planRead(index.findSegment(nextIndex), nextIndex, evictedIndex, SUFFIX_READ_BYTES);
            reads.add(read::readEntries);
            nextIndex += read.startOffsets().length;
        }
        List<LogEntry> cachedEntries = collectCachedEntries(nextIndex, AbandonedSuffix.MAX_TOTAL_BYTES);
        reads.add(_ -> cachedEntries);
        return reads;
    }

    @Override
    public void truncateSuffix(long fromIndex) {
        long oldLastIndex = getLastIndex();
        if (fromIndex == oldLastIndex + 1) {
            return;
        }
        long lastIndex = fromIndex - 1;
        queueRecord(LogRecord.Kind.TRUNCATION, new LogEntry(getTerm(lastIndex), lastIndex, 0, NO_PAYLOAD));
        for (long entryIndex = Math.max(lastIndex, evictedIndex) + 1; entryIndex <= oldLastIndex; entryIndex++) {
            cache.remove(entryIndex);
        }
        durableIndex = Math.min(durableIndex, lastIndex);
        writingIndex = Math.min(writingIndex, lastIndex);
        releasedIndex = Math.min(releasedIndex, lastIndex);
        evictedIndex = Math.min(evictedIndex, lastIndex);
        removalCount.incrementAndGet();
    }

    @Override
    public void compactPrefix(long entryIndex) {
        List<Segment> removed =
                index.removeSegmentsThrough(Math.min(entryIndex, Math.min(durableIndex, maxCompactionIndex)));
        if (!removed.isEmpty()) {
            releaseCache(getStartPosition().index());
            retireSegments(removed, retainedLog.startCompaction(removed));
        }
    }

    /**
     * Separates all records so far from later ones. A compaction through the present last index then retains or deletes
     * every file that has one, even beyond the end of a later segment.
     */
    public void endFiles() {
        spareFiles.endReuse();
        if (getLastSegment().getEndOffset() == SegmentHeader.RECORD_BYTES && !spareFiles.isLastFileReused()) {
            return;
        }
        if (getLastIndex() == getStartPosition().index()) {
            // No compaction is due, since there is no entry.
            retireSegments(index.removeEmptySegments(), null);
        } else {
            queueNewSegment();
            flush();
        }
    }

    /** Keeps {@link #compactPrefix} from removing the entries after entryIndex, until the next call. */
    public void retainEntriesAfter(long entryIndex) {
        maxCompactionIndex = entryIndex;
    }

    /** While space is needed, the log prewrites no file, and keeps at most two compacted segments for reuse. */
    public void setSpaceNeeded(boolean needed) {
        spareFiles.setSpaceNeeded(needed);
    }

    /** Deletes all files that are kept for future segments. */
    public void deleteSpareFiles() {
        spareFiles.deleteFilesBeyond(0);
    }

    /** Returns the size of all records that were added since the log was opened. */
    public long getAppendedBytes() {
        return appendedBytes;
    }

    /** Returns the bytes that running deletions have yet to free. */
    public long getDeletingBytes() {
        return spareFiles.getDeletingBytes() + retainedLog.getRenamingBytes();
    }

    /** Returns the bytes that a compaction through entryIndex frees while space is needed. */
    public long getReclaimableBytes(long entryIndex) {
        return index.getSegmentBytesThrough(entryIndex)
                + retiringBytes
                + spareFiles.getSurplusBytes()
                + retainedLog.getSizeBytes();
    }

    public RetainedLog getRetainedLog() {
        return retainedLog;
    }

    public int getSegmentBytes() {
        return segmentBytes;
    }

    @Override
    public void reset(LogPosition position) {
        List<Segment> removed = index.getSegments();
        index = new LogIndex(position);
        cache.clear();
        durableIndex = position.index();
        writingIndex = durableIndex;
        releasedIndex = durableIndex;
        evictedIndex = durableIndex;
        retainedLog.releaseSegmentsAfter(position.index());
        retireSegments(removed, null);
    }

    @Override
    public byte @Nullable [] getHardState() {
        return hardState;
    }

    @Override
    public void saveHardState(byte[] newHardState, Runnable onDurable) {
        VoteFile vote = new VoteFile(newHardState, false);
        hardState = newHardState;
        queuedWrites.add(files -> {
            writer.finishGroup();
            vote.write(files);
        });
        groupOpen = false;
        queuedCallbacks.add(onDurable);
        flush();
    }

    @Override
    public boolean wasDamaged() {
        return damaged;
    }

    /** Closes the last segment's file without writing anything. No disk task may be running. */
    @Override
    public void close() {
        try {
            writer.close();
            durableEndFile.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void queueRecord(LogRecord.Kind kind, LogEntry entry) {
        int recordBytes = LogRecord.HEADER_BYTES + entry.payload().length;
        int offset = getLastSegment().getEndOffset();
        if (offset > SegmentHeader.RECORD_BYTES && recordBytes > segmentBytes - offset) {
            queueNewSegment();
        }
        LogRecord record = new LogRecord(
                kind,
                lastSequence,
                getLastSegment().getEndOffset(),
                !groupOpen,
                new LogPosition(entry.term(), entry.index()),
                entry.type(),
                ByteBuffer.wrap(entry.payload()));
        index.addRecord(record);
        queuedWrites.add(_ -> writer.writeRecord(record));
        queuedBytes += recordBytes;
        appendedBytes += recordBytes;
        groupOpen = true;
    }

    private void queueNewSegment() {
        evictPreviousSegment();
        SegmentFile file = spareFiles.takeFile();
        SegmentHeader header = index.addSegment(file, ++lastSequence);
        queuedWrites.add(files -> writer.startSegment(files, file, header));
        groupOpen = true;
    }

    /** Followers and the change feed still read the segment that is about to end, but rarely the one before it. */
    private void evictPreviousSegment() {
        String fileName = previousFileName;
        previousFileName =
                index.getSegments().isEmpty() ? null : getLastSegment().getFileName();
        if (fileName != null) {
            disk.submit(
                    Disk.Queue.BACKGROUND,
                    files -> {
                        files.evictFromCache(fileName);
                        return true;
                    },
                    _ -> {});
        }
    }

    /** Writes a segment header that excludes the removed segments, and retains or reuses their files once it is durable. */
    private void retireSegments(List<Segment> removed, @Nullable ConversionFile retainedList) {
        removalCount.incrementAndGet();
        if (retainedList != null) {
            queuedWrites.add(retainedList::write);
        }
        LogIndex currentIndex = index;
        queueNewSegment();
        long removedBytes = removed.stream().mapToLong(Segment::getEndOffset).sum();
        retiringBytes += removedBytes;
        queuedCallbacks.add(() -> {
            retiringBytes -= removedBytes;
            Set<String> retainedNames =
                    retainedList == null ? Set.of() : retainedLog.finishCompaction(retainedList, index == currentIndex);
            for (Segment segment : removed) {
                if (!retainedNames.contains(segment.getFileName())) {
                    spareFiles.recycleFile(segment.getWrittenFile());
                }
            }
        });
        flush();
    }

    private void submitQueuedWrites() {
        List<Write> writes = queuedWrites;
        List<Runnable> callbacks = queuedCallbacks;
        spareFiles.recordGroupBytes(queuedBytes);
        queuedWrites = new ArrayList<>();
        queuedCallbacks = new ArrayList<>();
        queuedBytes = 0;
        groupOpen = false;
        flushRequested = false;
        taskRunning = true;
        writingIndex = getLastIndex();
        DurableEndFile.End end = durableEndRecorded && writingIndex > durableIndex
                ? new DurableEndFile.End(lastSequence, getLastSegment().getEndOffset())
                : null;
        Disk.Task<List<Runnable>> task = files -> {
            for (Write write : writes) {
                write.run(files);
            }
            writer.finishGroup();
            if (end != null) {
                durableEndFile.writeEnd(files, end);
            }
            return callbacks;
        };
        disk.submit(Disk.Queue.LOG, task, this::completeWrites);
    }

    private void completeWrites(List<Runnable> callbacks) {
        taskRunning = false;
        durableIndex = writingIndex;
        if (flushRequested) {
            submitQueuedWrites();
        }
        releaseCache(releasedIndex);
        callbacks.forEach(Runnable::run);
    }

    private List<LogEntry> collectCachedEntries(long fromIndex, int maxBytes) {
        List<LogEntry> entries = new ArrayList<>();
        long byteCount = 0;
        LogEntry entry;
        while ((entries.isEmpty() || byteCount < maxBytes) && (entry = cache.get(fromIndex + entries.size())) != null) {
            entries.add(entry);
            byteCount += LogRecord.HEADER_BYTES + entry.payload().length;
        }
        return entries;
    }

    private Segment getLastSegment() {
        return index.getSegments().getLast();
    }
}
