package io.hotshard.storage.results;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * The disk task that writes the results that filter keeps, of files with one hash seed, as one file. Their blocks are in the
 * same hash order, so it needs only the memory of one generation.
 */
record ResultFileMerge(String fileName, List<ResultFile> sources, ResultFilter filter)
        implements Disk.Task<ResultFileDescriptor> {
    private static final int MAX_WINDOW_BLOCK_COUNT =
            ResultFileWriter.countBlocks(GenerationAllocator.MAX_GENERATION_BYTES);

    @Override
    public ResultFileDescriptor run(FileSystem files) throws IOException {
        int totalBlockCount =
                (int) streamValues(ResultFileDescriptor::blockCount).sum();
        int windowCount = Math.max(sources.size(), Math.ceilDiv(totalBlockCount, MAX_WINDOW_BLOCK_COUNT));
        int windowBlockCount = Math.ceilDiv(totalBlockCount, windowCount);
        long minTimestampMs =
                streamValues(ResultFileDescriptor::minTimestampMs).min().orElseThrow();
        ResultFileEncoder encoder = new ResultFileEncoder(
                fileName,
                sources.getFirst().getDescriptor().hashSeed(),
                windowCount * windowBlockCount,
                windowBlockCount,
                Math.max(minTimestampMs, filter.floorMs()));
        ResultScan.ResultVisitor visitor = filter.createVisitor(encoder::addResult);
        for (int window = 0; window < windowCount; window++) {
            for (ResultFile source : sources) {
                int blockCount = source.getDescriptor().blockCount();
                int firstIndex = window * blockCount / windowCount;
                int endIndex = Math.ceilDiv((window + 1) * blockCount, windowCount);
                for (ResultBlock block : ResultBlock.readBlocks(files, source, firstIndex, endIndex)) {
                    block.visitResults(visitor);
                }
            }
            encoder.finishWindow(files);
        }
        return encoder.finishFile(files);
    }

    private LongStream streamValues(ToLongFunction<ResultFileDescriptor> property) {
        return sources.stream().map(ResultFile::getDescriptor).mapToLong(property);
    }
}
