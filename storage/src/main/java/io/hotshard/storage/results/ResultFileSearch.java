package io.hotshard.storage.results;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.BlockChecksum;
import io.hotshard.storage.files.DamagedFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The disk task that searches written files for one key. It returns an empty array if none holds it. */
record ResultFileSearch(List<ResultFile> candidates, long partitionHash, long requestIdHigh, long requestIdLow)
        implements Disk.Task<byte[]> {
    private static final byte[] NOT_FOUND = {};

    @Override
    public byte[] run(FileSystem files) throws IOException {
        for (ResultFile candidate : candidates) {
            ResultFileDescriptor descriptor = candidate.getDescriptor();
            ByteReader records = readBlock(files, candidate.getFile().getName(), descriptor);
            byte[] result = searchBlock(records, descriptor);
            if (result.length > 0) {
                return result;
            }
        }
        return NOT_FOUND;
    }

    /** Returns the verified records of the block that the key belongs to. */
    private ByteReader readBlock(FileSystem files, String name, ResultFileDescriptor descriptor) throws IOException {
        long keyHash = KeyHash.compute(descriptor.hashSeed(), partitionHash, requestIdHigh, requestIdLow);
        int blockIndex = ResultFileFormat.getBlockIndex(keyHash, descriptor.blockCount());
        long offsetsPosition = descriptor.digest().sizeBytes() - (descriptor.blockCount() + 1L) * Integer.BYTES;
        try (FileSystem.OpenFile file = files.openFile(name)) {
            ByteReader offsets =
                    readBytes(file, offsetsPosition + (long) blockIndex * Integer.BYTES, 2 * Integer.BYTES);
            int start = offsets.readInt();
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
            return block;
        }
    }

    private byte[] searchBlock(ByteReader records, ResultFileDescriptor descriptor) {
        long expectedHighDelta = requestIdHigh - ResultFileFormat.getBaseRequestIdHigh(descriptor.minTimestampMs());
        long recordPartitionHash = 0;
        while (records.hasRemaining()) {
            int header = records.readVarInt();
            if (header % 2 == 1) {
                recordPartitionHash = records.readLong();
            }
            long highDelta = records.readVarLong();
            long recordRequestIdLow = records.readLong();
            if (recordRequestIdLow == requestIdLow
                    && highDelta == expectedHighDelta
                    && recordPartitionHash == partitionHash) {
                return records.readBytes(header / 2);
            }
            records.skipBytes(header / 2);
        }
        return NOT_FOUND;
    }

    private static ByteReader readBytes(FileSystem.OpenFile file, long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        file.read(position, ByteBuffer.wrap(bytes));
        return new ByteReader(bytes);
    }
}
