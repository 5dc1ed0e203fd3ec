package io.hotshard.storage.results;

import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.BlockChecksum;
import io.hotshard.storage.files.FileAppender;
import java.io.IOException;

/** Writes one file in {@link ResultFileFormat}, a window of consecutive blocks at a time. */
final class ResultFileEncoder {
    /** An fsync of any log on the disk can wait behind one append. See journal/measurements/latency.md. */
    static final int APPEND_BYTES = 512 * 1024;

    private final EncodingBuffers buffers = EncodingBuffers.acquireBuffers();
    private final FileAppender appender;
    private final long hashSeed;
    private final int blockCount;
    private final long minTimestampMs;
    private final ByteWriter output;
    private final ByteWriter blockOffsets = new ByteWriter();
    private final ByteWriter[] windowBlocks;
    private final long[] lastPartitionHashes;
    private int windowStartIndex;
    private long maxTimestampMs = Long.MIN_VALUE;

    ResultFileEncoder(String fileName, long hashSeed, int blockCount, int windowBlockCount, long minTimestampMs) {
        this.appender = new FileAppender(fileName);
        this.hashSeed = hashSeed;
        this.blockCount = blockCount;
        this.minTimestampMs = minTimestampMs;
        this.output = buffers.getOutput();
        this.windowBlocks = buffers.getBlocks(windowBlockCount);
        this.lastPartitionHashes = new long[windowBlockCount];
        output.writeInt(ResultFileFormat.MAGIC);
        output.writeInt(ResultFileFormat.VERSION);
    }

    /** Adds a result if its block is in the current window. */
    void addResult(long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
        long keyHash = KeyHash.compute(hashSeed, partitionHash, requestIdHigh, requestIdLow);
        int index = ResultFileFormat.getBlockIndex(keyHash, blockCount) - windowStartIndex;
        if (index < 0 || index >= windowBlocks.length) {
            return;
        }
        maxTimestampMs = Math.max(maxTimestampMs, RequestId.getTimestampMs(requestIdHigh));
        ByteWriter block = windowBlocks[index];
        boolean hasPartition = block.getLength() == 0 || partitionHash != lastPartitionHashes[index];
        block.writeVarLong(2L * length + (hasPartition ? 1 : 0));
        if (hasPartition) {
            lastPartitionHashes[index] = partitionHash;
            block.writeLong(partitionHash);
        }
        block.writeVarLong(requestIdHigh - ResultFileFormat.getBaseRequestIdHigh(minTimestampMs));
        block.writeLong(requestIdLow);
        block.writeBytes(result, offset, length);
    }

    void finishWindow(FileSystem files) throws IOException {
        for (ByteWriter block : windowBlocks) {
            long salt = ResultFileFormat.getBlockSalt(hashSeed, windowStartIndex++);
            blockOffsets.writeInt(getFileOffset());
            output.writeInt(BlockChecksum.compute(salt, block.getArray(), 0, block.getLength()));
            output.writeBytes(block.getArray(), 0, block.getLength());
            block.clear();
            if (output.getLength() >= APPEND_BYTES) {
                appendOutput(files);
            }
        }
    }

    ResultFileDescriptor finishFile(FileSystem files) throws IOException {
        blockOffsets.writeInt(getFileOffset());
        output.writeBytes(blockOffsets.getArray(), 0, blockOffsets.getLength());
        appendOutput(files);
        buffers.releaseBuffers();
        return new ResultFileDescriptor(appender.getDigest(), minTimestampMs, maxTimestampMs, hashSeed, blockCount);
    }

    private int getFileOffset() {
        return Math.toIntExact(appender.getSizeBytes() + output.getLength());
    }

    private void appendOutput(FileSystem files) throws IOException {
        appender.append(files, output.getArray(), output.getLength());
        output.clear();
    }
}
