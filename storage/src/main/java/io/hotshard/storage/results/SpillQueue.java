package io.hotshard.storage.results;

import io.hotshard.storage.files.FileAllocator;
import io.hotshard.storage.files.FileKind;
import io.hotshard.storage.files.SharedFile;
import java.util.ArrayList;
import java.util.List;

/** Writes prefixes of generations to files, each as soon as it is committed. Shard thread only. */
final class SpillQueue {
    private record Spill(Generation generation, int endOffset, ResultFile file, ResultFilter filter) {}

    private final FileAllocator allocator;
    private final long hashSeed;
    private final Runnable onUnpinned;
    private final List<Spill> uncommittedSpills = new ArrayList<>();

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
                submitSpill(spill.generation(), endOffset, spill.file(), spill.filter());
            } else {
                index++;
            }
        }
    }

    private void submitSpill(Generation generation, int endOffset, ResultFile resultFile, ResultFilter filter) {
        SharedFile file = resultFile.getFile();
        ResultFileWriter writer =
                new ResultFileWriter(file.getName(), generation.getArena(), endOffset, hashSeed, filter);
        file.submitWrite(writer, descriptor -> {
            resultFile.markWritten(descriptor);
            file.release();
            generation.unpin();
            onUnpinned.run();
        });
    }
}
