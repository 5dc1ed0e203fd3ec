package io.hotshard.storage.results;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * The disk task that writes the results of several files with one hash seed as one file. Their blocks are in the same
 * hash order, so it needs only the memory of one source.
 */
record ResultFileMerge(String fileName, List<ResultFile> sources) implements Disk.Task<ResultFileDescriptor> {
    @Override
    public ResultFileDescriptor run(FileSystem files) throws IOException {
        int windowCount = sources.size();
        int windowBlockCount = (int)
                Math.ceilDiv(streamValues(ResultFileDescriptor::blockCount).sum(), windowCount);
        ResultFileEncoder encoder = new ResultFileEncoder(
                fileName,
                sources.getFirst().getDescriptor().hashSeed(),
                windowCount * windowBlockCount,
                windowBlockCount,
                streamValues(ResultFileDescriptor::minTimestampMs).min().orElseThrow());
        for (int window = 0; window < windowCount; window++) {
            for (ResultFile source : sources) {
                int blockCount = source.getDescriptor().blockCount();
                int firstIndex = window * blockCount / windowCount;
                int endIndex = Math.ceilDiv((window + 1) * blockCount, windowCount);
                for (ResultBlock block : ResultBlock.readBlocks(files, source, firstIndex, endIndex)) {
                    block.visitResults(encoder::addResult);
                }
            }
            encoder.finishWindow(files);
        }
        return encoder.finishFile(
                files, streamValues(ResultFileDescriptor::maxTimestampMs).max().orElseThrow());
    }

    private LongStream streamValues(ToLongFunction<ResultFileDescriptor> property) {
        return sources.stream().map(ResultFile::getDescriptor).mapToLong(property);
    }
}
