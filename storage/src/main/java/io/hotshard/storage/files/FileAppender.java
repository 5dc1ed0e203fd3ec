package io.hotshard.storage.files;

import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Writes a new file sequentially, from the tasks of one disk queue.
 *
 * <p>Every append is synced, so an fsync of the log waits behind at most one append. The file is open only during an
 * append, so a replica that stops between two tasks leaks no descriptor.
 */
public final class FileAppender {
    private final String name;
    private final CRC32C checksum = new CRC32C();
    private long sizeBytes;

    public FileAppender(String name) {
        this.name = name;
    }

    /** Appends the first length bytes of source. The first call creates the file. */
    public void append(FileSystem files, byte[] source, int length) throws IOException {
        try (FileSystem.OpenFile file = sizeBytes == 0 ? files.createFile(name) : files.openFile(name)) {
            file.write(sizeBytes, ByteBuffer.wrap(source, 0, length));
            file.sync();
        }
        checksum.update(source, 0, length);
        sizeBytes += length;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    public FileDigest getDigest() {
        return new FileDigest(sizeBytes, (int) checksum.getValue());
    }
}
