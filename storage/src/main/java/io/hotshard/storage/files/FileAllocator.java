package io.hotshard.storage.files;

import io.hotshard.storage.disk.Disk;

/** Assigns file names that were never used by a durable checkpoint. Shard thread only. */
public final class FileAllocator {
    private final Disk disk;
    private long nextNumber;

    public FileAllocator(Disk disk, long firstNumber) {
        this.disk = disk;
        this.nextNumber = firstNumber;
    }

    /** Returns a file that does not exist yet. The caller owns its only reference. */
    public SharedFile allocateFile(FileKind kind) {
        return new SharedFile(disk, kind.formatName(nextNumber++), false);
    }
}
