package io.hotshard.storage.files;

import java.util.ArrayList;
import java.util.List;

/** Counts the disk space of files that their owner has released, until they are deleted. Shard thread only. */
public final class ObsoleteFiles {
    private record Entry(SharedFile file, long sizeBytes) {}

    private final List<Entry> entries = new ArrayList<>();

    /** file must exist. */
    public void addFile(SharedFile file, long sizeBytes) {
        entries.removeIf(entry -> entry.file().isDeleted());
        entries.add(new Entry(file, sizeBytes));
    }

    /** Returns the bytes that running deletions have yet to free. */
    public long getDeletingBytes() {
        return sumBytes(false);
    }

    /** Returns the bytes of the files that a reader still references. */
    public long getReferencedBytes() {
        return sumBytes(true);
    }

    private long sumBytes(boolean isReferenced) {
        long byteCount = 0;
        for (Entry entry : entries) {
            SharedFile file = entry.file();
            if (!file.isDeleted() && file.isReferenced() == isReferenced) {
                byteCount += Math.max(0, entry.sizeBytes() - file.getTruncatedBytes());
            }
        }
        return byteCount;
    }
}
