package io.hotshard.storage.results;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.OptionalReads;
import io.hotshard.storage.disk.ReadRetrier;
import java.util.ArrayDeque;
import java.util.List;

/** Visits, in bounded steps, the results that a store held for a range of partitions. Shard thread only. */
public final class ResultScan {
    private static final int BLOCKS_PER_READ = 64;
    private static final int MAX_BYTES_PER_STEP = 64 * 1024;

    @FunctionalInterface
    public interface ResultVisitor {
        void visitResult(
                long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length);
    }

    private final Disk disk;
    private final ReadRetrier retrier;
    private final long firstHash;
    private final long lastHash;
    private final ArrayDeque<ResultFile> files;
    private final ArrayDeque<ResultBlock> blocks = new ArrayDeque<>();
    private int nextBlockIndex;
    private boolean reading;
    private boolean closed;

    /** Takes over the caller's reference to each file. */
    ResultScan(Disk disk, ReadRetrier retrier, List<ResultFile> files, long firstHash, long lastHash) {
        this.disk = disk;
        this.retrier = retrier;
        this.files = new ArrayDeque<>(files);
        this.firstHash = firstHash;
        this.lastHash = lastHash;
    }

    public boolean isComplete() {
        return files.isEmpty() && blocks.isEmpty() && !reading;
    }

    /** Visits some of the results that have been read, and starts reading more. It may visit none. */
    public void visitNextResults(ResultVisitor visitor) {
        for (int byteCount = 0; byteCount < MAX_BYTES_PER_STEP && !blocks.isEmpty(); ) {
            ResultBlock block = blocks.removeFirst();
            byteCount += block.getByteCount();
            block.visitResults((partitionHash, requestIdHigh, requestIdLow, result, offset, length) -> {
                if (partitionHash >= firstHash && partitionHash <= lastHash) {
                    visitor.visitResult(partitionHash, requestIdHigh, requestIdLow, result, offset, length);
                }
            });
        }
        if (!reading
                && blocks.size() < BLOCKS_PER_READ
                && !files.isEmpty()
                && files.getFirst().isWritten()) {
            readNextBlocks(files.getFirst());
        }
    }

    public void close() {
        closed = true;
        files.forEach(file -> file.getFile().release());
        files.clear();
    }

    private void readNextBlocks(ResultFile file) {
        int firstIndex = nextBlockIndex;
        int endIndex =
                Math.min(firstIndex + BLOCKS_PER_READ, file.getDescriptor().blockCount());
        file.getFile().retain();
        nextBlockIndex = endIndex;
        if (endIndex == file.getDescriptor().blockCount()) {
            files.removeFirst().getFile().release();
            nextBlockIndex = 0;
        }
        reading = true;
        submitRead(file, firstIndex, endIndex);
    }

    /** Takes over a reference to file. */
    private void submitRead(ResultFile file, int firstIndex, int endIndex) {
        if (closed) {
            file.getFile().release();
            return;
        }
        OptionalReads.submitRead(
                disk,
                Disk.Queue.READ,
                fileSystem -> ResultBlock.readBlocks(fileSystem, file, firstIndex, endIndex),
                read -> {
                    reading = false;
                    blocks.addAll(read);
                    file.getFile().release();
                },
                () -> retrier.scheduleRetry(() -> submitRead(file, firstIndex, endIndex)));
    }
}
