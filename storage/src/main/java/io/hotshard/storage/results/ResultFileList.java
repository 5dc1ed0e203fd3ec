package io.hotshard.storage.results;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/** Written files in ascending order of maxTimestampMs: recent IDs examine only the end, and expiry only the start. */
final class ResultFileList {
    private final List<ResultFile> files = new ArrayList<>();
    private long maxTimestampMs = Long.MIN_VALUE;

    void addFile(ResultFile file) {
        long fileMaxTimestampMs = file.getDescriptor().maxTimestampMs();
        files.add(findFirstIndexReaching(fileMaxTimestampMs + 1), file);
        maxTimestampMs = Math.max(maxTimestampMs, fileMaxTimestampMs);
    }

    List<ResultFile> getFiles() {
        return Collections.unmodifiableList(files);
    }

    long getMaxTimestampMs() {
        return maxTimestampMs;
    }

    boolean hasFileBefore(long timestampMs) {
        return !files.isEmpty() && files.getFirst().getDescriptor().maxTimestampMs() < timestampMs;
    }

    boolean coversTime(long timestampMs) {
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

    List<ResultFile> listFilesCovering(long timestampMs) {
        return files.subList(findFirstIndexReaching(timestampMs), files.size()).stream()
                .filter(file -> file.getDescriptor().minTimestampMs() <= timestampMs)
                .toList();
    }

    /** Returns the removed files. */
    List<ResultFile> removeFiles(Predicate<ResultFile> condition) {
        List<ResultFile> removedFiles = files.stream().filter(condition).toList();
        files.removeIf(condition);
        maxTimestampMs = files.isEmpty()
                ? Long.MIN_VALUE
                : files.getLast().getDescriptor().maxTimestampMs();
        return removedFiles;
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
}
