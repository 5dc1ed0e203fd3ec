package io.hotshard.storage.results;

import io.hotshard.storage.disk.Disk;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps new request IDs with old timestamps off the disk, for as long as they are common. It then takes most of the
 * memory budget from the generations for a filter of the files' keys, and merges the files, so that a false match needs
 * few reads. Traffic with fresh IDs pays for neither. See journal/design/request-results.md. Shard thread only.
 */
final class OldIdIndexer {
    /** A generation then spans about 20 windows of the detector. */
    private static final int SLOTS_PER_WINDOW_ID = 32;

    private final Disk disk;
    private final long hashSeed;
    private final GenerationAllocator allocator;
    private final EvictedResults evictedResults;
    private final Supplier<Stream<ResultFile>> sealedFiles;
    private final Runnable releaseExcessMemory;
    private final OldIdDetector detector;
    private @Nullable FilteredFiles filteredFiles;

    OldIdIndexer(
            Disk disk,
            long hashSeed,
            GenerationAllocator allocator,
            EvictedResults evictedResults,
            Supplier<Stream<ResultFile>> sealedFiles,
            Runnable releaseExcessMemory) {
        this.disk = disk;
        this.hashSeed = hashSeed;
        this.allocator = allocator;
        this.evictedResults = evictedResults;
        this.sealedFiles = sealedFiles;
        this.releaseExcessMemory = releaseExcessMemory;
        this.detector = new OldIdDetector(Math.ceilDiv(allocator.getSlotCount(), SLOTS_PER_WINDOW_ID));
    }

    void recordId(long timestampMs) {
        if (detector.recordId(timestampMs, evictedResults.coversTime(timestampMs))) {
            advanceIndexing();
        }
    }

    /** Frees the filter once its running task has ended, unless old IDs have become common again by then. */
    void resetDetection() {
        detector.forgetWindows();
        advanceIndexing();
    }

    long getMemoryBytes() {
        return filteredFiles == null ? 0 : filteredFiles.getFilter().getMemoryBytes();
    }

    /** No task of the filter may be running. */
    void freeFilter() {
        if (filteredFiles != null) {
            evictedResults.setFilter(null);
            filteredFiles.getFilter().free();
            filteredFiles = null;
        }
    }

    private void advanceIndexing() {
        if (filteredFiles != null && filteredFiles.isBusy()) {
            return;
        }
        if (!detector.areOldIdsCommon()
                || (filteredFiles != null && filteredFiles.isSaturated() && hasObsoleteKeys())) {
            freeFilter();
        }
        allocator.setFilterReserved(detector.areOldIdsCommon());
        if (filteredFiles != null) {
            continueIndexing(filteredFiles);
        } else if (detector.areOldIdsCommon()) {
            releaseExcessMemory.run();
            if (!allocator.isOverBudget()) {
                filteredFiles = new FilteredFiles(disk, hashSeed, allocator.getFilterBytes(), this::handleFilterChange);
            }
        }
    }

    private void handleFilterChange() {
        if (filteredFiles != null) {
            evictedResults.setFilter(filteredFiles.getFilter());
            advanceIndexing();
        }
    }

    private void continueIndexing(FilteredFiles filtered) {
        if (!filtered.isSaturated()) {
            Stream.concat(evictedResults.getUnfilteredFiles().reversed().stream(), sealedFiles.get())
                    .filter(file -> file.isWritten() && !file.isInFilter(filtered.getFilter()) && isNeeded(file))
                    .findFirst()
                    .ifPresent(filtered::addFile);
        }
        if (!filtered.isBusy()) {
            int maxBlockCount = ResultFileWriter.countBlocks(allocator.getArenaBytes());
            evictedResults.mergeFiles(detector.getSampleTimestampMs(), maxBlockCount);
        }
    }

    /** Returns whether a new filter would hold at most half as much. */
    private boolean hasObsoleteKeys() {
        long neededBlockCount = evictedResults.getFiles().stream()
                .filter(this::isNeeded)
                .mapToLong(file -> file.getDescriptor().blockCount())
                .sum();
        return filteredFiles != null && 2 * neededBlockCount <= filteredFiles.getBlockCount();
    }

    private boolean isNeeded(ResultFile file) {
        return file.getDescriptor().maxTimestampMs() >= detector.getMinTimestampMs();
    }
}
