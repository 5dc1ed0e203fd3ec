package io.hotshard.storage.results;

import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.ReadRetrier;
import io.hotshard.storage.files.FileAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ResultStore} of fixed-size generations. Each result is in exactly one generation, which passes through
 * these states:
 *
 * <ol>
 *   <li>Open: it receives the results of one lane (see {@link LaneSelector}).
 *   <li>Sealed: it is full or has results to purge, and is written to a file once its results are committed.
 *   <li>Evicted: its memory is reused, and only its file remains.
 *   <li>Expired: its file is deleted.
 * </ol>
 *
 * <p>Eviction takes the generation with the lowest maximum timestamp. An ID that is newer than every evicted one is
 * thus decided in memory. {@link OldIdIndexer} does that for nearly all older IDs.
 */
public final class SpillingResultStore implements ResultStore, AutoCloseable {
    public static final long MIN_MEMORY_BYTES = 4096;
    /** With this many index slots per sample, the present is estimated about 150 times per generation. */
    private static final int SLOTS_PER_TIMESTAMP_SAMPLE = 8192;

    private static final int MAX_PREFETCH_COUNT = 64;

    private record SealedGeneration(Generation generation, ResultFile file) {}

    private final Disk disk;
    private final long hashSeed;
    private final GenerationAllocator allocator;
    private final LaneSelector laneSelector;
    private final SpillQueue spillQueue;
    private final EvictedResults evictedResults;
    private final OldIdIndexer oldIdIndexer;
    private final ResultFilePurger purger;
    private final @Nullable Generation[] openGenerations = new Generation[LaneSelector.LANE_COUNT];
    /** In descending order of maximum timestamp. */
    private final List<SealedGeneration> sealedGenerations = new ArrayList<>();
    /** The open generations, and the sealed ones that hold uncommitted results. */
    private final List<Generation> mutableGenerations = new ArrayList<>();

    private final long[] prefetchHashes = new long[MAX_PREFETCH_COUNT];
    private final long[] prefetchTimestampsMs = new long[MAX_PREFETCH_COUNT];
    private final long[] coveredHashes = new long[MAX_PREFETCH_COUNT];
    private int prefetchCount;
    private long sealedMaxTimestampMs = Long.MIN_VALUE;
    /** At least the timestamp of every result outside the present lane's open generation, files included. */
    private long otherMaxTimestampMs = Long.MIN_VALUE;

    /** Selectors that select no result of an open generation. */
    private List<ResultSelector> appliedSelectors = List.of();

    private ReadRetrier scanRetrier = ReadRetrier.NONE;
    private long ignoredIndex = -1;
    private long commitIndex;
    private long expiryFloorMs;

    public SpillingResultStore(Disk disk, FileAllocator fileAllocator, long memoryBytes, long hashSeed) {
        if (memoryBytes < MIN_MEMORY_BYTES) {
            throw new IllegalArgumentException(
                    "memoryBytes=" + memoryBytes + " is below the minimum of " + MIN_MEMORY_BYTES);
        }
        this.disk = disk;
        this.hashSeed = hashSeed;
        this.allocator = new GenerationAllocator(memoryBytes);
        // If the warm-up's small generations sampled every ID, a sale's first call would deoptimize the executor.
        this.laneSelector =
                new LaneSelector(Math.max(2, Math.ceilDiv(allocator.getSlotCount(), SLOTS_PER_TIMESTAMP_SAMPLE)));
        this.evictedResults = new EvictedResults(disk, fileAllocator);
        this.oldIdIndexer = new OldIdIndexer(
                disk,
                hashSeed,
                allocator,
                evictedResults,
                () -> sealedGenerations.stream().map(SealedGeneration::file),
                this::releaseExcessMemory);
        this.purger = new ResultFilePurger(fileAllocator);
        this.spillQueue = new SpillQueue(fileAllocator, hashSeed, this::releaseExcessMemory);
    }

    @Override
    public long hashKey(long partitionHash, long requestIdHigh, long requestIdLow) {
        return KeyHash.compute(hashSeed, partitionHash, requestIdHigh, requestIdLow);
    }

    @Override
    public Lookup find(long keyHash, long partitionHash, long requestIdHigh, long requestIdLow, ByteWriter output) {
        Generation present = openGenerations[LaneSelector.PRESENT_LANE];
        return present != null
                        && RequestId.getTimestampMs(requestIdHigh) > otherMaxTimestampMs
                        && !present.mayContain(keyHash)
                ? Lookup.ABSENT
                : findInAllGenerations(keyHash, partitionHash, requestIdHigh, requestIdLow, output);
    }

    private Lookup findInAllGenerations(
            long keyHash, long partitionHash, long requestIdHigh, long requestIdLow, ByteWriter output) {
        for (Generation generation : openGenerations) {
            if (generation != null && generation.find(keyHash, partitionHash, requestIdHigh, requestIdLow, output)) {
                return Lookup.FOUND;
            }
        }
        long timestampMs = RequestId.getTimestampMs(requestIdHigh);
        if (timestampMs <= sealedMaxTimestampMs
                && findSealed(keyHash, partitionHash, requestIdHigh, requestIdLow, output)) {
            return Lookup.FOUND;
        }
        return evictedResults.mayContain(timestampMs, keyHash) ? Lookup.MAYBE_ON_DISK : Lookup.ABSENT;
    }

    @Override
    public void findOnDisk(
            long partitionHash,
            long requestIdHigh,
            long requestIdLow,
            Consumer<byte[]> onCompleted,
            BooleanSupplier onReadError) {
        long keyHash = hashKey(partitionHash, requestIdHigh, requestIdLow);
        evictedResults.find(keyHash, partitionHash, requestIdHigh, requestIdLow, onCompleted, onReadError);
    }

    @Override
    public void add(long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
        if (length <= 0) {
            throw new IllegalArgumentException("a result must not be empty, but length=" + length);
        }
        long timestampMs = RequestId.getTimestampMs(requestIdHigh);
        boolean isOversized = allocator.isOversized(length);
        Generation generation =
                isOversized ? allocator.allocateGeneration(length) : selectOpenGeneration(timestampMs, length);
        generation.add(
                hashKey(partitionHash, requestIdHigh, requestIdLow),
                partitionHash,
                requestIdHigh,
                requestIdLow,
                result,
                offset,
                length);
        if (isOversized) {
            // It is sealed at once, because an open generation is never evicted and this one can exceed the budget.
            mutableGenerations.add(generation);
            sealGeneration(generation, ResultFilter.NONE);
            releaseExcessMemory();
        }
    }

    @Override
    public void queuePrefetch(long keyHash, long requestIdHigh) {
        prefetchHashes[prefetchCount] = keyHash;
        prefetchTimestampsMs[prefetchCount++] = RequestId.getTimestampMs(requestIdHigh);
        if (prefetchCount == MAX_PREFETCH_COUNT) {
            runPrefetches();
        }
    }

    @Override
    public void runPrefetches() {
        if (prefetchCount == 0) {
            return;
        }
        long minTimestampMs = Long.MAX_VALUE;
        for (int index = 0; index < prefetchCount; index++) {
            minTimestampMs = Math.min(minTimestampMs, prefetchTimestampsMs[index]);
        }
        for (int lane = 0; lane < openGenerations.length; lane++) {
            Generation generation = openGenerations[lane];
            if (generation != null && lane == LaneSelector.PRESENT_LANE) {
                generation.prefetchSlots(prefetchHashes, prefetchCount);
                generation.prefetchFreeSpace(prefetchCount);
            } else if (generation != null && generation.getMaxTimestampMs() >= minTimestampMs) {
                prefetchCoveredSlots(generation);
            }
        }
        // The longer calls have waited, the more generations can hold them, and a backlog must not slow the shard.
        for (int index = 0;
                index < sealedGenerations.size()
                        && sealedGenerations.get(index).generation().getMaxTimestampMs() >= minTimestampMs;
                index++) {
            prefetchCoveredSlots(sealedGenerations.get(index).generation());
        }
        evictedResults.prefetchKeys(prefetchHashes, prefetchCount);
        prefetchCount = 0;
    }

    @Override
    public ResultScan openScan(long firstHash, long lastHash) {
        return new ResultScan(disk, scanRetrier, captureSnapshot(), firstHash, lastHash);
    }

    @Override
    public void setScanRetrier(ReadRetrier retrier) {
        scanRetrier = retrier;
    }

    @Override
    public void closeBatch(long logIndex) {
        if (logIndex <= ignoredIndex) {
            rollBackUncommitted();
            return;
        }
        for (int index = 0; index < mutableGenerations.size(); index++) {
            mutableGenerations.get(index).closeBatch(logIndex);
        }
        if (logIndex <= commitIndex) {
            commitThrough(commitIndex);
        }
    }

    @Override
    public void commitThrough(long logIndex) {
        commitIndex = Math.max(commitIndex, logIndex);
        for (int index = mutableGenerations.size() - 1; index >= 0; index--) {
            Generation generation = mutableGenerations.get(index);
            generation.commitThrough(logIndex);
            if (isOpen(generation)) {
                if (generation.isHalfFull()) {
                    // Any earlier, the mapping would coincide with a spill or with the start of a sale.
                    allocator.prepareSpareGeneration();
                }
            } else if (generation.getCommittedBytes() == generation.getUsedBytes()) {
                mutableGenerations.remove(index);
            }
        }
        spillQueue.submitCommittedSpills();
    }

    @Override
    public void rollBackUncommitted() {
        mutableGenerations.forEach(generation -> generation.rollBackUncommitted(hashSeed));
        commitThrough(commitIndex);
    }

    @Override
    public void expireBefore(long floorMs) {
        expiryFloorMs = Math.max(expiryFloorMs, floorMs);
        while (!sealedGenerations.isEmpty()
                && isRemovable(sealedGenerations.getLast().generation())) {
            allocator.discardGeneration(evictGeneration(sealedGenerations.size() - 1));
        }
        evictedResults.expireBefore(expiryFloorMs);
    }

    @Override
    public void lowerExpiryFloor(long floorMs) {
        expiryFloorMs = Math.clamp(floorMs, 0, expiryFloorMs);
    }

    @Override
    public void applyExpiryFloor(long logIndex, long floorMs) {
        // The restored files can hold results below the floor of an earlier entry, if the floor was lowered since.
        if (logIndex >= ignoredIndex) {
            lowerExpiryFloor(floorMs);
            expireBefore(floorMs);
        }
    }

    @Override
    public long getMaxTimestampMs() {
        long maxTimestampMs = Math.max(sealedMaxTimestampMs, evictedResults.getMaxTimestampMs());
        for (Generation generation : openGenerations) {
            if (generation != null) {
                maxTimestampMs = Math.max(maxTimestampMs, generation.getMaxTimestampMs());
            }
        }
        return maxTimestampMs;
    }

    @Override
    public long getExpiryFloorMs() {
        return expiryFloorMs;
    }

    @Override
    public boolean isBacklogged() {
        // The other half of the budget is for the open generations and the batch in progress.
        return allocator.getPinnedBytes() > allocator.getBudgetBytes() / 2;
    }

    @Override
    public boolean isHalfBacklogged() {
        return allocator.getPinnedBytes() > allocator.getBudgetBytes() / 4;
    }

    @Override
    public boolean retryDeferredWrites() {
        boolean hasDeferredSpills = spillQueue.hasDeferredSpills();
        spillQueue.retryDeferredSpill();
        return hasDeferredSpills;
    }

    @Override
    public long getMemoryBytes() {
        return allocator.getAllocatedBytes() + oldIdIndexer.getMemoryBytes();
    }

    /** Discards the results of the batches through logIndex when they close, since the restored files hold them. */
    public void ignoreBatchesThrough(long logIndex) {
        ignoredIndex = logIndex;
    }

    /** Returns the files of the evicted and sealed generations. The caller owns no reference. */
    public Stream<ResultFile> streamFiles() {
        return Stream.concat(
                evictedResults.getFiles().stream(), sealedGenerations.stream().map(SealedGeneration::file));
    }

    /** Returns about how many bytes of result files a snapshot would have to wait for. */
    public long getUnwrittenBytes() {
        long byteCount = 0;
        for (Generation generation : openGenerations) {
            if (generation != null && generation.getMaxTimestampMs() >= expiryFloorMs) {
                byteCount += generation.getUsedBytes();
            }
        }
        for (SealedGeneration entry : sealedGenerations) {
            byteCount += entry.file().isWritten() ? 0 : entry.generation().getUsedBytes();
        }
        return byteCount;
    }

    /**
     * Returns the files that will hold exactly the present unexpired results, provided that all of them commit. The
     * caller owns one reference to each. Open generations stay open: their present records go to files of their own,
     * so frequent checkpoints neither waste memory nor leave small files behind.
     */
    public List<ResultFile> captureSnapshot() {
        List<ResultFile> files = new ArrayList<>(evictedResults.getFiles());
        sealedGenerations.forEach(entry -> files.add(entry.file()));
        files.forEach(file -> file.getFile().retain());
        for (Generation generation : openGenerations) {
            if (generation != null
                    && generation.getUsedBytes() > 0
                    && generation.getMaxTimestampMs() >= expiryFloorMs) {
                files.add(scheduleSpill(generation, ResultFilter.NONE));
            }
        }
        spillQueue.requireScheduledSpills();
        return files;
    }

    /**
     * Does one step, between batches, of removing from files the results that selectors select, and those that are more than
     * maxDelayMs below the expiry floor. The generations in memory can keep them.
     *
     * @param snapshotFiles the files of an earlier snapshot, which are purged too
     * @param onCopied gets the copy that replaces each purged file, and must retain those that it keeps
     */
    public void purgeResults(
            List<ResultSelector> selectors,
            long maxDelayMs,
            List<ResultFile> snapshotFiles,
            Consumer<Map<ResultFile, ResultFile>> onCopied) {
        ResultFilter filter = new ResultFilter(expiryFloorMs, selectors);
        long overdueFloorMs = expiryFloorMs - maxDelayMs;
        List<ResultSelector> previousSelectors = appliedSelectors;
        appliedSelectors = selectors;
        for (int lane = 0; lane < openGenerations.length; lane++) {
            Generation generation = openGenerations[lane];
            // A generation that has expired whole is in no snapshot, until it gets another result.
            if (generation != null
                    && filter.isDue(
                            generation.getMinTimestampMs(),
                            generation.getMaxTimestampMs(),
                            generation.getMaxTimestampMs() < expiryFloorMs ? expiryFloorMs : overdueFloorMs,
                            previousSelectors)) {
                openGenerations[lane] = null;
                sealGeneration(generation, filter);
            }
        }
        Stream<ResultFile> files = Stream.concat(
                Stream.concat(evictedResults.getFiles().stream(), snapshotFiles.stream()),
                sealedGenerations.stream().map(SealedGeneration::file));
        purger.startStep(files, filter, overdueFloorMs, copiesBySource -> {
            replaceFiles(copiesBySource);
            onCopied.accept(copiesBySource);
        });
    }

    /** Replaces all results with those of files, which must be written, and retains each file. */
    public void restoreSnapshot(List<ResultFile> files) {
        rollBackUncommitted();
        // After the rollback, only the open generations are mutable.
        mutableGenerations.forEach(allocator::discardGeneration);
        for (SealedGeneration entry : sealedGenerations) {
            entry.file().getFile().release();
            allocator.discardGeneration(entry.generation());
        }
        forgetGenerations();
        evictedResults.clear();
        oldIdIndexer.resetDetection();
        for (ResultFile file : files) {
            file.getFile().retain();
            evictedResults.addFile(file);
        }
        otherMaxTimestampMs = evictedResults.getMaxTimestampMs();
        appliedSelectors = List.of();
        commitIndex = 0;
        expiryFloorMs = 0;
    }

    /** Frees the memory. No disk task may be running. */
    @Override
    public void close() {
        forgetGenerations();
        oldIdIndexer.freeFilter();
        allocator.freeAllGenerations();
    }

    private void prefetchCoveredSlots(Generation generation) {
        int coveredCount = 0;
        for (int index = 0; index < prefetchCount; index++) {
            coveredHashes[coveredCount] = prefetchHashes[index];
            coveredCount += generation.coversTime(prefetchTimestampsMs[index]) ? 1 : 0;
        }
        generation.prefetchSlots(coveredHashes, coveredCount);
    }

    private boolean findSealed(
            long keyHash, long partitionHash, long requestIdHigh, long requestIdLow, ByteWriter output) {
        long timestampMs = RequestId.getTimestampMs(requestIdHigh);
        for (int index = 0; index < sealedGenerations.size(); index++) {
            Generation generation = sealedGenerations.get(index).generation();
            if (generation.getMaxTimestampMs() < timestampMs) {
                break;
            }
            if (generation.find(keyHash, partitionHash, requestIdHigh, requestIdLow, output)) {
                return true;
            }
        }
        return false;
    }

    private Generation selectOpenGeneration(long timestampMs, int resultLength) {
        oldIdIndexer.recordId(timestampMs);
        int lane = laneSelector.selectLane(timestampMs);
        if (lane != LaneSelector.PRESENT_LANE) {
            otherMaxTimestampMs = Math.max(otherMaxTimestampMs, timestampMs);
        }
        Generation generation = openGenerations[lane];
        return generation != null && generation.hasCapacity(resultLength)
                ? generation
                : replaceOpenGeneration(lane, resultLength);
    }

    private Generation replaceOpenGeneration(int lane, int resultLength) {
        Generation fullGeneration = openGenerations[lane];
        // The first IDs after an idle period look like future ones, on all of a node's replicas at once.
        Generation generation = fullGeneration == null && lane != LaneSelector.PRESENT_LANE
                ? allocator.tryAllocateSmallGeneration(resultLength)
                : null;
        if (generation == null) {
            generation = obtainEmptyGeneration();
        }
        openGenerations[lane] = generation;
        mutableGenerations.add(generation);
        if (fullGeneration != null) {
            sealGeneration(fullGeneration, ResultFilter.NONE);
        } else {
            // A shard's replicas store the same results, and would otherwise all spill at the same times.
            generation.reduceCapacity(hashSeed);
        }
        return generation;
    }

    private ResultFile scheduleSpill(Generation generation, ResultFilter filter) {
        ResultFile file = spillQueue.scheduleSpill(generation, filter);
        file.setAppliedSelectors(appliedSelectors);
        return file;
    }

    private void replaceFiles(Map<ResultFile, ResultFile> copiesBySource) {
        evictedResults.replaceFiles(copiesBySource);
        sealedGenerations.replaceAll(entry -> {
            ResultFile copy = copiesBySource.get(entry.file());
            if (copy == null) {
                return entry;
            }
            copy.getFile().retain();
            entry.file().getFile().release();
            return new SealedGeneration(entry.generation(), copy);
        });
    }

    private void sealGeneration(Generation generation, ResultFilter filter) {
        if (generation.getCommittedBytes() == generation.getUsedBytes()) {
            mutableGenerations.remove(generation);
        }
        int index = 0;
        while (index < sealedGenerations.size()
                && sealedGenerations.get(index).generation().getMaxTimestampMs() > generation.getMaxTimestampMs()) {
            index++;
        }
        sealedGenerations.add(index, new SealedGeneration(generation, scheduleSpill(generation, filter)));
        sealedMaxTimestampMs = Math.max(sealedMaxTimestampMs, generation.getMaxTimestampMs());
        otherMaxTimestampMs = Math.max(otherMaxTimestampMs, sealedMaxTimestampMs);
    }

    private Generation obtainEmptyGeneration() {
        while (!allocator.canAllocateWithinBudget()) {
            Generation generation = evictOldestWrittenGeneration();
            if (generation == null) {
                break;
            }
            if (allocator.hasStandardSize(generation)) {
                generation.clear();
                return generation;
            }
            allocator.discardGeneration(generation);
        }
        return allocator.allocateGeneration(0);
    }

    private void releaseExcessMemory() {
        allocator.freeDiscardedGenerations();
        while (allocator.isOverBudget()) {
            Generation generation = evictOldestWrittenGeneration();
            if (generation == null) {
                return;
            }
            allocator.discardGeneration(generation);
        }
    }

    private @Nullable Generation evictOldestWrittenGeneration() {
        for (int index = sealedGenerations.size() - 1; index >= 0; index--) {
            if (!sealedGenerations.get(index).generation().isPinned()) {
                return evictGeneration(index);
            }
        }
        return null;
    }

    private Generation evictGeneration(int index) {
        SealedGeneration entry = sealedGenerations.remove(index);
        evictedResults.addFile(entry.file());
        return entry.generation();
    }

    private boolean isRemovable(Generation generation) {
        return generation.getMaxTimestampMs() < expiryFloorMs && !generation.isPinned();
    }

    private boolean isOpen(Generation generation) {
        for (Generation openGeneration : openGenerations) {
            if (openGeneration == generation) {
                return true;
            }
        }
        return false;
    }

    private void forgetGenerations() {
        Arrays.fill(openGenerations, null);
        sealedGenerations.clear();
        mutableGenerations.clear();
        sealedMaxTimestampMs = Long.MIN_VALUE;
    }
}
