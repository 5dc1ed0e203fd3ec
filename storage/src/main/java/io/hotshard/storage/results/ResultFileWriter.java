package io.hotshard.storage.results;

import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.BlockChecksum;
import io.hotshard.storage.files.FileAppender;
import java.io.IOException;
import java.util.Arrays;

/** The disk task that writes the records before endOffset in an arena as one file in {@link ResultFileFormat}. */
final class ResultFileWriter implements Disk.Task<ResultFileDescriptor> {
    /** Records shrink by about a third when they are encoded, so a block is a little smaller than a page. */
    private static final int ARENA_BYTES_PER_BLOCK = 4096;

    private static final int APPEND_BYTES = 2 << 20;

    private final RecordArena arena;
    private final int endOffset;
    private final long hashSeed;
    private final int blockCount;
    private final FileAppender appender;
    private final ByteWriter output;
    private long minTimestampMs = Long.MAX_VALUE;
    private long maxTimestampMs = Long.MIN_VALUE;

    /** output is a scratch buffer, which the tasks of one queue can share. */
    ResultFileWriter(String fileName, RecordArena arena, int endOffset, long hashSeed, ByteWriter output) {
        this.arena = arena;
        this.endOffset = endOffset;
        this.hashSeed = hashSeed;
        this.blockCount = endOffset / ARENA_BYTES_PER_BLOCK + 1;
        this.appender = new FileAppender(fileName);
        this.output = output;
    }

    @Override
    public ResultFileDescriptor run(FileSystem files) throws IOException {
        findTimestampRange();
        ByteWriter[] blocks = encodeRecords();
        ByteWriter blockOffsets = new ByteWriter((blockCount + 1) * Integer.BYTES);
        output.clear();
        output.writeInt(ResultFileFormat.MAGIC);
        output.writeInt(ResultFileFormat.VERSION);
        for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
            blockOffsets.writeInt(getFileOffset());
            writeBlock(blockIndex, blocks[blockIndex]);
            if (output.getLength() >= APPEND_BYTES) {
                appendOutput(files);
            }
        }
        blockOffsets.writeInt(getFileOffset());
        output.writeBytes(blockOffsets.getArray(), 0, blockOffsets.getLength());
        appendOutput(files);
        return new ResultFileDescriptor(appender.getDigest(), minTimestampMs, maxTimestampMs, hashSeed, blockCount);
    }

    private void findTimestampRange() {
        for (int offset = 0; offset < endOffset; offset = arena.getNextOffset(offset)) {
            long timestampMs = RequestId.getTimestampMs(arena.getRequestIdHigh(offset));
            minTimestampMs = Math.min(minTimestampMs, timestampMs);
            maxTimestampMs = Math.max(maxTimestampMs, timestampMs);
        }
    }

    /**
     * Returns the records of each block. It reads the arena in order, because each random read would miss the cache.
     */
    private ByteWriter[] encodeRecords() {
        ByteWriter[] blocks = new ByteWriter[blockCount];
        Arrays.setAll(blocks, _ -> new ByteWriter(ARENA_BYTES_PER_BLOCK));
        long[] lastPartitionHashes = new long[blockCount];
        for (int offset = 0; offset < endOffset; offset = arena.getNextOffset(offset)) {
            int blockIndex = ResultFileFormat.getBlockIndex(arena.computeKeyHash(hashSeed, offset), blockCount);
            long partitionHash = arena.getPartitionHash(offset);
            boolean hasPartition =
                    blocks[blockIndex].getLength() == 0 || partitionHash != lastPartitionHashes[blockIndex];
            lastPartitionHashes[blockIndex] = partitionHash;
            encodeRecord(offset, hasPartition, blocks[blockIndex]);
        }
        return blocks;
    }

    private void encodeRecord(int offset, boolean hasPartition, ByteWriter block) {
        block.writeVarLong(2L * arena.getResultLength(offset) + (hasPartition ? 1 : 0));
        if (hasPartition) {
            block.writeLong(arena.getPartitionHash(offset));
        }
        block.writeVarLong(arena.getRequestIdHigh(offset) - ResultFileFormat.getBaseRequestIdHigh(minTimestampMs));
        block.writeLong(arena.getRequestIdLow(offset));
        arena.copyResult(offset, block);
    }

    private void writeBlock(int blockIndex, ByteWriter block) {
        long salt = ResultFileFormat.getBlockSalt(hashSeed, blockIndex);
        output.writeInt(BlockChecksum.compute(salt, block.getArray(), 0, block.getLength()));
        output.writeBytes(block.getArray(), 0, block.getLength());
    }

    private int getFileOffset() {
        return Math.toIntExact(appender.getSizeBytes() + output.getLength());
    }

    private void appendOutput(FileSystem files) throws IOException {
        appender.append(files, output.getArray(), output.getLength());
        output.clear();
    }
}
