package io.hotshard.storage.results;

import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;

/** The disk task that writes the records before endOffset in an arena, as far as filter keeps them, as one file. */
record ResultFileWriter(String fileName, RecordArena arena, int endOffset, long hashSeed, ResultFilter filter)
        implements Disk.Task<ResultFileDescriptor> {
    /** Records shrink by about a third when they are encoded, so a block is a little smaller than a page. */
    private static final int ARENA_BYTES_PER_BLOCK = 4096;

    static int countBlocks(int arenaBytes) {
        return arenaBytes / ARENA_BYTES_PER_BLOCK + 1;
    }

    @Override
    public ResultFileDescriptor run(FileSystem files) throws IOException {
        long minTimestampMs = Long.MAX_VALUE;
        for (int offset = 0; offset < endOffset; offset = arena.getNextOffset(offset)) {
            long timestampMs = RequestId.getTimestampMs(arena.getRequestIdHigh(offset));
            minTimestampMs = Math.min(minTimestampMs, timestampMs);
        }
        // With a single window the arena is read in order. Each random read would miss the cache.
        int blockCount = countBlocks(endOffset);
        ResultFileEncoder encoder = new ResultFileEncoder(
                fileName, hashSeed, blockCount, blockCount, Math.max(minTimestampMs, filter.floorMs()));
        ResultScan.ResultVisitor visitor = filter.createVisitor(encoder::addResult);
        ByteWriter result = new ByteWriter();
        for (int offset = 0; offset < endOffset; offset = arena.getNextOffset(offset)) {
            result.clear();
            arena.copyResult(offset, result);
            visitor.visitResult(
                    arena.getPartitionHash(offset),
                    arena.getRequestIdHigh(offset),
                    arena.getRequestIdLow(offset),
                    result.getArray(),
                    0,
                    result.getLength());
        }
        encoder.finishWindow(files);
        ResultFileDescriptor descriptor = encoder.finishFile(files);
        // Most retries arrive while the generation is still in memory.
        files.evictFromCache(fileName);
        return descriptor;
    }
}
