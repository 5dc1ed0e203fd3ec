package io.hotshard.storage.results;

import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.FileAllocator;
import io.hotshard.storage.files.FileKind;
import io.hotshard.storage.files.SharedFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Copies result files without the results that a {@link ResultFilter} omits, in bounded steps. Shard thread only. */
final class ResultFilePurger {
    /** A step reads about one generation, so that spills do not wait long behind it. */
    private static final int MAX_BLOCKS_PER_STEP = 1024;

    private static final int MAX_FILES_PER_STEP = 64;

    private final FileAllocator allocator;

    /** The due files whose copy has failed. They wait until no other file is due. */
    private final Set<ResultFile> failedFiles = new HashSet<>();

    private int runningTaskCount;

    ResultFilePurger(FileAllocator allocator) {
        this.allocator = allocator;
    }

    /**
     * Starts a step unless one is running. onCopied gets the copy of each source, and must retain those that it keeps. A file that
     * cannot be read is left for a later step.
     */
    void startStep(
            Stream<ResultFile> files,
            ResultFilter filter,
            long overdueFloorMs,
            Consumer<Map<ResultFile, ResultFile>> onCopied) {
        if (runningTaskCount > 0) {
            return;
        }
        Map<ResultFile, ResultFile> copiesBySource = new LinkedHashMap<>();
        Runnable onTaskEnded = () -> {
            if (--runningTaskCount == 0 && !copiesBySource.isEmpty()) {
                onCopied.accept(copiesBySource);
                copiesBySource.values().forEach(copy -> copy.getFile().release());
            }
        };
        for (ResultFile source : selectSources(files, filter, overdueFloorMs)) {
            runningTaskCount++;
            SharedFile target = allocator.allocateFile(FileKind.RESULTS);
            boolean isOverdue = source.getDescriptor().minTimestampMs() < overdueFloorMs;
            target.submitOptionalWrite(
                    fileSystem -> copyFile(fileSystem, source, target.getName(), filter, isOverdue),
                    descriptor -> {
                        if (descriptor.isPresent()) {
                            copiesBySource.put(source, source.describeCopy(target, descriptor.get(), filter));
                        } else {
                            source.setAppliedSelectors(filter.selectors());
                            target.release();
                        }
                        onTaskEnded.run();
                    },
                    () -> {
                        failedFiles.add(source);
                        target.release();
                        onTaskEnded.run();
                    });
        }
    }

    private List<ResultFile> selectSources(Stream<ResultFile> files, ResultFilter filter, long overdueFloorMs) {
        Set<ResultFile> dueFiles = files.filter(file -> isDue(file, filter, overdueFloorMs))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        failedFiles.retainAll(dueFiles);
        if (failedFiles.size() == dueFiles.size()) {
            failedFiles.clear();
        }
        List<ResultFile> sources = new ArrayList<>();
        int blockCount = 0;
        for (ResultFile file : dueFiles.stream()
                .filter(file -> !failedFiles.contains(file))
                .limit(MAX_FILES_PER_STEP)
                .toList()) {
            if (blockCount < MAX_BLOCKS_PER_STEP) {
                sources.add(file);
                blockCount += file.getDescriptor().blockCount();
            }
        }
        return sources;
    }

    /** A file whose results have all expired is deleted whole. */
    private static boolean isDue(ResultFile file, ResultFilter filter, long overdueFloorMs) {
        if (!file.isWritten()) {
            return false;
        }
        ResultFileDescriptor descriptor = file.getDescriptor();
        return descriptor.maxTimestampMs() >= filter.floorMs()
                && filter.isDue(
                        descriptor.minTimestampMs(),
                        descriptor.maxTimestampMs(),
                        overdueFloorMs,
                        file.getAppliedSelectors());
    }

    /** Returns nothing if source needs no copy. */
    private static Optional<ResultFileDescriptor> copyFile(
            FileSystem files, ResultFile source, String targetName, ResultFilter filter, boolean isOverdue)
            throws IOException {
        return isOverdue || hasOmittedResult(files, source, filter)
                ? Optional.of(new ResultFileMerge(targetName, List.of(source), filter).run(files))
                : Optional.empty();
    }

    private static boolean hasOmittedResult(FileSystem files, ResultFile source, ResultFilter filter)
            throws IOException {
        boolean[] isOmitted = {false};
        ResultBlock.visitFile(files, source, (partitionHash, requestIdHigh, _, result, offset, length) -> {
            isOmitted[0] |= !filter.keepsResult(partitionHash, requestIdHigh, result, offset, length);
        });
        return isOmitted[0];
    }
}
