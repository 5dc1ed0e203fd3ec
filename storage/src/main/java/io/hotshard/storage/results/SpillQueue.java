package io.hotshard.storage.results;

import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.FileAllocator;
import io.hotshard.storage.files.FileKind;
import io.hotshard.storage.files.SharedFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Writes prefixes of generations to files, each as soon as it is committed. A spill that finds the file system full stays in
 * memory, unless a snapshot waits for it. Shard thread only.
 */
final class SpillQueue {
    /** After a failed write, a file system with less usable space than this counts as full. */
    private static final long MIN_USABLE_BYTES = 1024 * 1024;

    private record Spill(Generation generation, int endOffset, ResultFile file, ResultFilter filter) {}

    private final FileAllocator allocator;
    private final long hashSeed;
    private final Runnable onUnpinned;
    private final List<Spill> uncommittedSpills = new ArrayList<>();
    private final List<Spill> deferredSpills = new ArrayList<>();

    /** The unwritten files for which no snapshot waits. */
    private final Set<ResultFile> deferrableFiles = new HashSet<>();

    SpillQueue(FileAllocator allocator, long hashSeed, Runnable onUnpinned) {
        this.allocator = allocator;
        this.hashSeed = hashSeed;
        this.onUnpinned = onUnpinned;
    }

    /**
     * Returns a reference to the file that will hold the present records of generation, except those that are rolled
     * back first or that filter omits. The generation is pinned until the file is written.
     */
    ResultFile scheduleSpill(Generation generation, ResultFilter filter) {
        ResultFile file = new ResultFile(allocator.allocateFile(FileKind.RESULTS), null);
        file.getFile().retain();
        generation.pin();
        deferrableFiles.add(file);
        uncommittedSpills.add(new Spill(generation, generation.getUsedBytes(), file, filter));
        submitCommittedSpills();
        return file;
    }

    /** Must be called after each commit, and after each rollback before any record is added. */
    void submitCommittedSpills() {
        int index = 0;
        while (index < uncommittedSpills.size()) {
            Spill spill = uncommittedSpills.get(index);
            int endOffset = Math.min(spill.endOffset(), spill.generation().getUsedBytes());
            if (endOffset <= spill.generation().getCommittedBytes()) {
                uncommittedSpills.remove(index);
                submitSpill(new Spill(spill.generation(), endOffset, spill.file(), spill.filter()));
            } else {
                index++;
            }
        }
    }

    boolean hasDeferredSpills() {
        return !deferredSpills.isEmpty();
    }

    /** Repeats the oldest deferred spill. If that succeeds, the next one follows. */
    void retryDeferredSpill() {
        if (hasDeferredSpills()) {
            submitSpill(deferredSpills.removeFirst());
        }
    }

    /** Makes a failure of any scheduled spill stop the replica, which frees the space of an unfinished checkpoint. */
    void requireScheduledSpills() {
        deferrableFiles.clear();
        deferredSpills.forEach(this::submitSpill);
        deferredSpills.clear();
    }

    private void submitSpill(Spill spill) {
        SharedFile file = spill.file().getFile();
        ResultFileWriter writer = new ResultFileWriter(
                file.getName(), spill.generation().getArena(), spill.endOffset(), hashSeed, spill.filter());
        boolean isDeferrable = deferrableFiles.contains(spill.file());
        file.submitWrite(
                files -> isDeferrable ? tryWriteFile(files, writer) : Optional.of(writer.run(files)), descriptor -> {
                    if (descriptor.isPresent()) {
                        finishSpill(spill, descriptor.get());
                    } else if (deferrableFiles.contains(spill.file())) {
                        deferredSpills.add(spill);
                    } else {
                        submitSpill(spill);
                    }
                });
    }

    private void finishSpill(Spill spill, ResultFileDescriptor descriptor) {
        deferrableFiles.remove(spill.file());
        spill.file().markWritten(descriptor);
        spill.file().getFile().release();
        spill.generation().unpin();
        onUnpinned.run();
        retryDeferredSpill();
    }

    /** Returns nothing, and leaves no file, if the file system is full. */
    private static Optional<ResultFileDescriptor> tryWriteFile(FileSystem files, ResultFileWriter writer)
            throws IOException {
        try {
            return Optional.of(writer.run(files));
        } catch (IOException failure) {
            if (files.getUsableBytes() >= MIN_USABLE_BYTES) {
                throw failure;
            }
            if (files.listFiles().contains(writer.fileName())) {
                files.deleteFile(writer.fileName());
            }
            return Optional.empty();
        }
    }
}
