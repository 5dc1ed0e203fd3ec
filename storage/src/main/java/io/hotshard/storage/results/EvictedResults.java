package io.hotshard.storage.results;

import io.hotshard.api.RequestId;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.OptionalReads;
import io.hotshard.storage.files.FileAllocator;
import io.hotshard.storage.files.FileKind;
import io.hotshard.storage.files.SharedFile;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The files whose results are no longer in memory. Holds one reference to each. Shard thread only. */
final class EvictedResults {
    private static final int FILES_PER_MERGE = 16;

    private final Disk disk;
    private final FileAllocator fileAllocator;
    private final ResultFileList files = new ResultFileList();
    /** Those of the files whose keys the filter lacks. */
    private ResultFileList unfilteredFiles = new ResultFileList();

    private @Nullable KeyFilter filter;
    private boolean merging;
    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    EvictedResults(Disk disk, FileAllocator fileAllocator) {
        this.disk = disk;
        this.fileAllocator = fileAllocator;
    }

    /** Takes over the caller's reference to file, which must be written. */
    void addFile(ResultFile file) {
        files.addFile(file);
        listIfUnfiltered(file);
    }

    /** Call this again whenever a file has been added to the filter. */
    void setFilter(@Nullable KeyFilter newFilter) {
        filter = newFilter;
        unfilteredFiles = new ResultFileList();
        files.getFiles().forEach(this::listIfUnfiltered);
    }

    List<ResultFile> getFiles() {
        return files.getFiles();
    }

    List<ResultFile> getUnfilteredFiles() {
        return unfilteredFiles.getFiles();
    }

    long getMaxTimestampMs() {
        return files.getMaxTimestampMs();
    }

    boolean coversTime(long timestampMs) {
        return files.coversTime(timestampMs);
    }

    boolean mayContain(long timestampMs, long keyHash) {
        return unfilteredFiles.coversTime(timestampMs)
                || (filter != null && filter.mayContain(keyHash) && files.coversTime(timestampMs));
    }

    void prefetchKeys(long[] keyHashes, int count) {
        for (int index = 0; filter != null && index < count; index++) {
            prefetchSink += filter.prefetchKey(keyHashes[index]);
        }
    }

    void find(
            long keyHash,
            long partitionHash,
            long requestIdHigh,
            long requestIdLow,
            Consumer<byte[]> onCompleted,
            BooleanSupplier onReadError) {
        List<ResultFile> candidates = (filter == null || filter.mayContain(keyHash) ? files : unfilteredFiles)
                .listFilesCovering(RequestId.getTimestampMs(requestIdHigh));
        candidates.forEach(file -> file.getFile().retain());
        OptionalReads.submitRead(
                disk,
                Disk.Queue.READ,
                new ResultFileSearch(candidates, partitionHash, requestIdHigh, requestIdLow),
                result -> {
                    releaseFiles(candidates);
                    onCompleted.accept(result);
                },
                () -> {
                    releaseFiles(candidates);
                    return onReadError.getAsBoolean();
                });
    }

    /** Starts a merge if enough files of at most maxBlockCount blocks cover timestampMs. */
    void mergeFiles(long timestampMs, int maxBlockCount) {
        if (!merging) {
            files.listFilesCovering(timestampMs).stream()
                    .filter(file -> file.getDescriptor().blockCount() <= maxBlockCount)
                    .collect(Collectors.groupingBy(
                            file -> file.getDescriptor().hashSeed(), TreeMap::new, Collectors.toList()))
                    .values()
                    .stream()
                    .filter(group -> group.size() >= FILES_PER_MERGE)
                    .findFirst()
                    .ifPresent(group -> startMerge(group.subList(0, FILES_PER_MERGE)));
        }
    }

    void expireBefore(long floorMs) {
        if (files.hasFileBefore(floorMs)) {
            removeFiles(file -> file.getDescriptor().maxTimestampMs() < floorMs);
        }
    }

    /** Replaces each file that is a key of copiesBySource, and retains its copy. */
    void replaceFiles(Map<ResultFile, ResultFile> copiesBySource) {
        List<ResultFile> sources =
                files.getFiles().stream().filter(copiesBySource::containsKey).toList();
        removeFiles(copiesBySource::containsKey);
        for (ResultFile source : sources) {
            ResultFile copy = Objects.requireNonNull(copiesBySource.get(source));
            copy.getFile().retain();
            addFile(copy);
        }
    }

    void clear() {
        removeFiles(_ -> true);
    }

    private void startMerge(List<ResultFile> sources) {
        merging = true;
        SharedFile target = fileAllocator.allocateFile(FileKind.RESULTS);
        target.submitOptionalWrite(
                new ResultFileMerge(target.getName(), sources, ResultFilter.NONE),
                descriptor -> {
                    merging = false;
                    // A source can have expired, or have been replaced by a checkpoint's files.
                    if (!files.getFiles().containsAll(sources)) {
                        target.release();
                        return;
                    }
                    ResultFile merged = new ResultFile(target, descriptor);
                    if (sources.stream().allMatch(source -> source.isInFilter(filter))) {
                        merged.setFilter(filter);
                    }
                    removeFiles(sources::contains);
                    addFile(merged);
                },
                () -> {
                    merging = false;
                    target.release();
                });
    }

    private void listIfUnfiltered(ResultFile file) {
        if (!file.isInFilter(filter)) {
            unfilteredFiles.addFile(file);
        }
    }

    private void removeFiles(Predicate<ResultFile> condition) {
        unfilteredFiles.removeFiles(condition);
        releaseFiles(files.removeFiles(condition));
    }

    private static void releaseFiles(List<ResultFile> releasedFiles) {
        releasedFiles.forEach(file -> file.getFile().release());
    }
}
