package io.hotshard.storage.results;

import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.BlockChecksum;
import io.hotshard.storage.files.FileAppender;
import java.io.IOException;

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
        int[] blockStarts = scanRecords();
        int[] recordOffsets = groupRecordsByBlock(blockStarts);
        ByteWriter blockOffsets = new ByteWriter((blockCount + 1) * Integer.BYTES);
        output.clear();
        output.writeInt(ResultFileFormat.MAGIC);
        output.writeInt(ResultFileFormat.VERSION);
        for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
            blockOffsets.writeInt(getFileOffset());
            encodeBlock(blockIndex, recordOffsets, blockStarts[blockIndex], blockStarts[blockIndex + 1]);
            if (output.getLength() >= APPEND_BYTES) {
                appendOutput(files);
            }
        }
        blockOffsets.writeInt(getFileOffset());
        output.writeBytes(blockOffsets.getArray(), 0, blockOffsets.getLength());
        appendOutput(files);
        return new ResultFileDescriptor(appender.getDigest(), minTimestampMs, maxTimestampMs, hashSeed, blockCount);
    }

    /** Finds the timestamp range. Returns for each block the number of records before it, and then the total. */
    private int[] scanRecords() {
        int[] blockStarts = new int[blockCount + 1];
        for (int offset = 0; offset < endOffset; offset = arena.getNextOffset(offset)) {
            long timestampMs = RequestId.getTimestampMs(arena.getRequestIdHigh(offset));
            minTimestampMs = Math.min(minTimestampMs, timestampMs);
            maxTimestampMs = Math.max(maxTimestampMs, timestampMs);
            blockStarts[getBlockIndex(offset) + 1]++;
        }
        for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
            blockStarts[blockIndex + 1] += blockStarts[blockIndex];
        }
        return blockStarts;
    }

    private int[] groupRecordsByBlock(int[] blockStarts) {
        int[] recordOffsets = new int[blockStarts[blockCount]];
        int[] nextIndexes = blockStarts.clone();
        for (int offset = 0; offset < endOffset; offset = arena.getNextOffset(offset)) {
            recordOffsets[nextIndexes[getBlockIndex(offset)]++] = offset;
        }
        return recordOffsets;
    }

    private void encodeBlock(int blockIndex, int[] recordOffsets, int startIndex, int endIndex) {
        int checksumOffset = output.reserveBytes(Integer.BYTES);
        int recordsOffset = output.getLength();
        output.reserveBytes(sumResultLengths(recordOffsets, startIndex, endIndex));
        output.truncate(recordsOffset);
        for (int index = startIndex; index < endIndex; index++) {
            int offset = recordOffsets[index];
            boolean hasPartition = index == startIndex
                    || arena.getPartitionHash(offset) != arena.getPartitionHash(recordOffsets[index - 1]);
            encodeRecord(offset, hasPartition);
        }
        long salt = ResultFileFormat.getBlockSalt(hashSeed, blockIndex);
        int recordBytes = output.getLength() - recordsOffset;
        output.setInt(checksumOffset, BlockChecksum.compute(salt, output.getArray(), recordsOffset, recordBytes));
    }

    /** Also prefetches the records: in this branch-free loop, their cache misses overlap. */
    private int sumResultLengths(int[] recordOffsets, int startIndex, int endIndex) {
        int totalLength = 0;
        for (int index = startIndex; index < endIndex; index++) {
            totalLength += arena.getResultLength(recordOffsets[index]);
        }
        return totalLength;
    }

    private void encodeRecord(int offset, boolean hasPartition) {
        output.writeVarLong(2L * arena.getResultLength(offset) + (hasPartition ? 1 : 0));
        if (hasPartition) {
            output.writeLong(arena.getPartitionHash(offset));
        }
        output.writeVarLong(arena.getRequestIdHigh(offset) - ResultFileFormat.getBaseRequestIdHigh(minTimestampMs));
        output.writeLong(arena.getRequestIdLow(offset));
        arena.copyResult(offset, output);
    }

    private int getBlockIndex(int offset) {
        return ResultFileFormat.getBlockIndex(arena.computeKeyHash(hashSeed, offset), blockCount);
    }

    private int getFileOffset() {
        return Math.toIntExact(appender.getSizeBytes() + output.getLength());
    }

    private void appendOutput(FileSystem files) throws IOException {
        appender.append(files, output.getArray(), output.getLength());
        output.clear();
    }
}
