package io.hotshard.storage.results;

import io.hotshard.api.RequestId;
import io.hotshard.storage.disk.Disk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** The files whose results are no longer in memory. Holds one reference to each. Shard thread only. */
final class EvictedResults {
    private final Disk disk;
    /** In ascending order of maxTimestampMs: recent IDs examine only the end, and expiry only the start. */
    private final List<ResultFile> files = new ArrayList<>();

    private long maxTimestampMs = Long.MIN_VALUE;

    EvictedResults(Disk disk) {
        this.disk = disk;
    }

    /** Takes over the caller's reference to file, which must be written. */
    void addFile(ResultFile file) {
        long fileMaxTimestampMs = file.getDescriptor().maxTimestampMs();
        files.add(findFirstIndexReaching(fileMaxTimestampMs), file);
        maxTimestampMs = Math.max(maxTimestampMs, fileMaxTimestampMs);
    }

    List<ResultFile> getFiles() {
        return Collections.unmodifiableList(files);
    }

    long getMaxTimestampMs() {
        return maxTimestampMs;
    }

    boolean mayContain(long timestampMs) {
        if (timestampMs > maxTimestampMs) {
            return false;
        }
        for (int index = findFirstIndexReaching(timestampMs); index < files.size(); index++) {
            if (files.get(index).getDescriptor().minTimestampMs() <= timestampMs) {
                return true;
            }
        }
        return false;
    }

    void find(long partitionHash, long requestIdHigh, long requestIdLow, Consumer<byte[]> onCompleted) {
        long timestampMs = RequestId.getTimestampMs(requestIdHigh);
        List<ResultFile> candidates = new ArrayList<>();
        for (ResultFile file : files.subList(findFirstIndexReaching(timestampMs), files.size())) {
            if (file.getDescriptor().minTimestampMs() <= timestampMs) {
                file.getFile().retain();
                candidates.add(file);
            }
        }
        disk.submit(
                Disk.Queue.READ,
                new ResultFileSearch(candidates, partitionHash, requestIdHigh, requestIdLow),
                result -> {
                    releaseFiles(candidates);
                    onCompleted.accept(result);
                });
    }

    void expireBefore(long floorMs) {
        if (!files.isEmpty() && files.getFirst().getDescriptor().maxTimestampMs() < floorMs) {
            List<ResultFile> expiredFiles = files.subList(0, findFirstIndexReaching(floorMs));
            releaseFiles(expiredFiles);
            expiredFiles.clear();
        }
    }

    void clear() {
        releaseFiles(files);
        files.clear();
        maxTimestampMs = Long.MIN_VALUE;
    }

    /** Returns the index of the first file with maxTimestampMs >= timestampMs, or the file count. */
    private int findFirstIndexReaching(long timestampMs) {
        int low = 0;
        int high = files.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (files.get(middle).getDescriptor().maxTimestampMs() < timestampMs) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static void releaseFiles(List<ResultFile> releasedFiles) {
        releasedFiles.forEach(file -> file.getFile().release());
    }
}
