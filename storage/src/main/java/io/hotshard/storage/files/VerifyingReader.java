package io.hotshard.storage.files;

import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Reads a file sequentially, from the tasks of one disk queue. The read that reaches the end throws {@link
 * DamagedFileException} unless the file matches its digest. The file is open only during a read.
 */
public final class VerifyingReader {
    private final String name;
    private final FileDigest expectedDigest;
    private final CRC32C checksum = new CRC32C();
    private long position;

    public VerifyingReader(String name, FileDigest expectedDigest) {
        this.name = name;
        this.expectedDigest = expectedDigest;
    }

    public String getFileName() {
        return name;
    }

    public long getRemainingBytes() {
        return expectedDigest.sizeBytes() - position;
    }

    /** Reads the next length bytes into the start of destination. */
    public void read(FileSystem files, byte[] destination, int length) throws IOException {
        if (length > getRemainingBytes()) {
            throw new DamagedFileException(name, "length=" + length + " at position=" + position + " exceeds its size");
        }
        try (FileSystem.OpenFile file = files.openFile(name)) {
            if (file.getSize() != expectedDigest.sizeBytes()) {
                throw new DamagedFileException(
                        name, "sizeBytes=" + file.getSize() + ", expected " + expectedDigest.sizeBytes());
            }
            file.read(position, ByteBuffer.wrap(destination, 0, length));
        }
        checksum.update(destination, 0, length);
        position += length;
        if (getRemainingBytes() == 0 && (int) checksum.getValue() != expectedDigest.checksum()) {
            throw new DamagedFileException(
                    name, "checksum=" + (int) checksum.getValue() + ", expected " + expectedDigest.checksum());
        }
    }
}
