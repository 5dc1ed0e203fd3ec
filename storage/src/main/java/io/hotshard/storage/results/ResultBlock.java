package io.hotshard.storage.results;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.BlockChecksum;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.results.ResultScan.ResultVisitor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The verified records of one block of a result file. */
record ResultBlock(ByteReader records, long baseRequestIdHigh) {
    private static final int BLOCKS_PER_READ = 64;

    /** Visits all results of a written file. */
    static void visitFile(FileSystem files, ResultFile file, ResultVisitor visitor) throws IOException {
        int blockCount = file.getDescriptor().blockCount();
        for (int firstIndex = 0; firstIndex < blockCount; firstIndex += BLOCKS_PER_READ) {
            int endIndex = Math.min(firstIndex + BLOCKS_PER_READ, blockCount);
            readBlocks(files, file, firstIndex, endIndex).forEach(block -> block.visitResults(visitor));
        }
    }

    /** Reads the blocks from firstIndex up to endIndex of a written file. {@link ResultFileVerifier} examines a failure. */
    static List<ResultBlock> readBlocks(FileSystem files, ResultFile resultFile, int firstIndex, int endIndex)
            throws IOException {
        try {
            return readVerifiedBlocks(files, resultFile, firstIndex, endIndex);
        } catch (IOException error) {
            resultFile.setFailedRead(true);
            throw error;
        }
    }

    private static List<ResultBlock> readVerifiedBlocks(
            FileSystem files, ResultFile resultFile, int firstIndex, int endIndex) throws IOException {
        String name = resultFile.getFile().getName();
        ResultFileDescriptor descriptor = resultFile.getDescriptor();
        long offsetsPosition = descriptor.digest().sizeBytes() - (descriptor.blockCount() + 1L) * Integer.BYTES;
        List<ResultBlock> blocks = new ArrayList<>();
        try (FileSystem.OpenFile file = files.openFile(name)) {
            ByteReader offsets = readBytes(
                    file,
                    offsetsPosition + (long) firstIndex * Integer.BYTES,
                    (endIndex - firstIndex + 1) * Integer.BYTES);
            int start = offsets.readInt();
            for (int blockIndex = firstIndex; blockIndex < endIndex; blockIndex++) {
                int end = offsets.readInt();
                if (start < 0 || end > offsetsPosition || (long) end - start < Integer.BYTES) {
                    throw new DamagedFileException(
                            name, "blockIndex=" + blockIndex + " has start=" + start + ", end=" + end);
                }
                ByteReader block = readBytes(file, start, end - start);
                int expectedChecksum = block.readInt();
                long salt = ResultFileFormat.getBlockSalt(descriptor.hashSeed(), blockIndex);
                if (BlockChecksum.compute(salt, block.getArray(), block.getPosition(), block.getRemainingBytes())
                        != expectedChecksum) {
                    throw new DamagedFileException(name, "checksum mismatch in blockIndex=" + blockIndex);
                }
                blocks.add(new ResultBlock(block, ResultFileFormat.getBaseRequestIdHigh(descriptor.minTimestampMs())));
                start = end;
            }
        }
        return blocks;
    }

    int getByteCount() {
        return records.getRemainingBytes();
    }

    /** Consumes the records. */
    void visitResults(ResultVisitor visitor) {
        long partitionHash = 0;
        while (records.hasRemaining()) {
            int header = records.readVarInt();
            if (header % 2 == 1) {
                partitionHash = records.readLong();
            }
            long requestIdHigh = baseRequestIdHigh + records.readVarLong();
            long requestIdLow = records.readLong();
            int length = header / 2;
            visitor.visitResult(
                    partitionHash, requestIdHigh, requestIdLow, records.getArray(), records.skipBytes(length), length);
        }
    }

    private static ByteReader readBytes(FileSystem.OpenFile file, long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        file.read(position, ByteBuffer.wrap(bytes));
        return new ByteReader(bytes);
    }
}
