package io.hotshard.cluster.archive;

import io.hotshard.cluster.backup.BackupManifest.FileEntry;
import io.hotshard.storage.files.FileDigest;
import java.io.IOException;
import java.util.zip.CRC32C;

/** Reads and verifies the batches that a {@link BaseOutput} has written. One thread at a time. */
final class BaseFileReader {
    private final ArchiveObjects objects;
    private final FileEntry file;
    private final CRC32C checksum = new CRC32C();
    private int objectNumber;
    private long sizeBytes;

    BaseFileReader(ArchiveObjects objects, FileEntry file) {
        this.objects = objects;
        this.file = file;
    }

    boolean hasNextBatch() {
        return sizeBytes < file.digest().sizeBytes();
    }

    byte[] readNextBatch() throws IOException {
        String objectName = BaseOutput.getObjectName(file.name(), objectNumber++);
        byte[] batch = objects.readContent(objectName);
        checksum.update(batch);
        sizeBytes += batch.length;
        if (!hasNextBatch() && !file.digest().equals(new FileDigest(sizeBytes, (int) checksum.getValue()))) {
            throw objects.createDamageError(objectName, "it and its predecessors do not have " + file.digest());
        }
        return batch;
    }
}
