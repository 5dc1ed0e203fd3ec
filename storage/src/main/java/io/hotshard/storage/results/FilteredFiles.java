package io.hotshard.storage.results;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.OptionalReads;
import java.io.IOException;

/** A {@link KeyFilter}, and the background tasks that add the keys of result files to it. Shard thread only. */
final class FilteredFiles {
    private final Disk disk;
    private final long hashSeed;
    private final KeyFilter filter;
    private final Runnable onIdle;
    private long keyCount;
    private long blockCount;
    private boolean busy = true;

    /** onIdle runs after each successful task. */
    FilteredFiles(Disk disk, long hashSeed, long memoryBytes, Runnable onIdle) {
        this.disk = disk;
        this.hashSeed = hashSeed;
        this.filter = new KeyFilter(memoryBytes);
        this.onIdle = onIdle;
        disk.submit(
                Disk.Queue.BACKGROUND,
                _ -> {
                    filter.clear();
                    return 0L;
                },
                this::finishTask);
    }

    KeyFilter getFilter() {
        return filter;
    }

    /** While this is true, no file can be added, and the filter must not be freed. */
    boolean isBusy() {
        return busy;
    }

    boolean isSaturated() {
        return keyCount > filter.getMaxKeyCount();
    }

    long getBlockCount() {
        return blockCount;
    }

    /** file must be written. After a read error it stays unfiltered, and onIdle does not run, which would retry at once. */
    void addFile(ResultFile file) {
        busy = true;
        OptionalReads.submitRead(
                disk,
                Disk.Queue.BACKGROUND,
                files -> addKeys(files, file),
                addedKeyCount -> {
                    file.setFilter(filter);
                    blockCount += file.getDescriptor().blockCount();
                    finishTask(addedKeyCount);
                },
                () -> {
                    busy = false;
                    return true;
                });
    }

    private void finishTask(long addedKeyCount) {
        keyCount += addedKeyCount;
        busy = false;
        onIdle.run();
    }

    private long addKeys(FileSystem files, ResultFile file) throws IOException {
        long[] addedKeyCount = {0};
        ResultBlock.visitFile(files, file, (partitionHash, requestIdHigh, requestIdLow, _, _, _) -> {
            filter.addKey(KeyHash.compute(hashSeed, partitionHash, requestIdHigh, requestIdLow));
            addedKeyCount[0]++;
        });
        return addedKeyCount[0];
    }
}
