package io.hotshard.storage.results;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.OptionalReads;
import io.hotshard.storage.disk.ReadRetrier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Visits, in bounded steps, the results that a store held for a range of partitions. Shard thread only. */
public final class ResultScan {
    static final int BLOCKS_PER_READ = 64;
    private static final int MAX_BYTES_PER_STEP = 64 * 1024;

    @FunctionalInterface
    public interface ResultVisitor {
        void visitResult(
                long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length);
    }

    private record BlockRange(ResultFile file, int firstIndex, int endIndex) {}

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
        if (!reading && blocks.size() < BLOCKS_PER_READ) {
            readNextBlocks();
        }
    }

    public void close() {
        closed = true;
        files.forEach(file -> file.getFile().release());
        files.clear();
    }

    /** Each read waits behind the lookups of request IDs, so one read covers several small files. */
    private void readNextBlocks() {
        List<BlockRange> ranges = new ArrayList<>();
        int remainingCount = BLOCKS_PER_READ;
        while (remainingCount > 0 && !files.isEmpty() && files.getFirst().isWritten()) {
            ResultFile file = files.getFirst();
            int blockCount = file.getDescriptor().blockCount();
            int endIndex = Math.min(nextBlockIndex + remainingCount, blockCount);
            file.getFile().retain();
            ranges.add(new BlockRange(file, nextBlockIndex, endIndex));
            remainingCount -= endIndex - nextBlockIndex;
            nextBlockIndex = endIndex;
            if (endIndex == blockCount) {
                files.removeFirst().getFile().release();
                nextBlockIndex = 0;
            }
        }
        if (!ranges.isEmpty()) {
            reading = true;
            submitRead(ranges);
        }
    }

    /** Takes over a reference to the file of each range. */
    private void submitRead(List<BlockRange> ranges) {
        if (closed) {
            releaseFiles(ranges);
            return;
        }
        OptionalReads.submitRead(
                disk,
                Disk.Queue.READ,
                fileSystem -> {
                    List<ResultBlock> read = new ArrayList<>();
                    for (BlockRange range : ranges) {
                        read.addAll(
                                ResultBlock.readBlocks(fileSystem, range.file(), range.firstIndex(), range.endIndex()));
                    }
                    return read;
                },
                read -> {
                    reading = false;
                    blocks.addAll(read);
                    releaseFiles(ranges);
                },
                () -> retrier.scheduleRetry(() -> submitRead(ranges)));
    }

    private static void releaseFiles(List<BlockRange> ranges) {
        ranges.forEach(range -> range.file().getFile().release());
    }
}
