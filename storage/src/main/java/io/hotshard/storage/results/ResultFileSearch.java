package io.hotshard.storage.results;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.util.List;

/** The disk task that searches written files for one key. It returns an empty array if none holds it. */
record ResultFileSearch(List<ResultFile> candidates, long partitionHash, long requestIdHigh, long requestIdLow)
        implements Disk.Task<byte[]> {
    @Override
    public byte[] run(FileSystem files) throws IOException {
        ByteWriter found = new ByteWriter();
        for (int index = 0; index < candidates.size() && found.getLength() == 0; index++) {
            ResultFileDescriptor descriptor = candidates.get(index).getDescriptor();
            long keyHash = KeyHash.compute(descriptor.hashSeed(), partitionHash, requestIdHigh, requestIdLow);
            int blockIndex = ResultFileFormat.getBlockIndex(keyHash, descriptor.blockCount());
            ResultBlock.readBlocks(files, candidates.get(index), blockIndex, blockIndex + 1)
                    .getFirst()
                    .visitResults((hash, high, low, result, offset, length) -> {
                        if (low == requestIdLow && high == requestIdHigh && hash == partitionHash) {
                            found.clear();
                            found.writeBytes(result, offset, length);
                        }
                    });
        }
        return found.toByteArray();
    }
}
