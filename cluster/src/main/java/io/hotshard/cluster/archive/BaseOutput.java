package io.hotshard.cluster.archive;

import io.hotshard.cluster.backup.BackupManifest.FileEntry;
import io.hotshard.cluster.backup.BatchOutput;
import io.hotshard.cluster.backup.TaskRunner;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.engine.request.ResultVersionDetector;
import io.hotshard.storage.files.FileDigest;
import java.io.IOException;
import java.util.Optional;
import java.util.zip.CRC32C;

/** Writes and reads a file of a base as numbered objects of one batch each. */
final class BaseOutput implements BatchOutput {
    /** A copy has failed in the store, and not in the cluster. */
    static final class StoreException extends IOException {
        StoreException(IOException cause) {
            super(cause.getMessage(), cause);
        }
    }

    private final ArchiveObjects objects;
    private final String name;
    private final int fullBatchBytes;
    private final BatchFormat effects = new BatchFormat();
    private final CRC32C checksum = new CRC32C();
    private int objectCount;
    private long sizeBytes;

    BaseOutput(ArchiveObjects objects, String name, int fullBatchBytes) {
        this.objects = objects;
        this.name = name;
        this.fullBatchBytes = fullBatchBytes;
    }

    /** Passes each batch of file to consumer, after verifying it. */
    static void readBatches(ArchiveObjects objects, FileEntry file, TaskRunner.Task<byte[]> consumer)
            throws IOException {
        for (BaseFileReader reader = new BaseFileReader(objects, file); reader.hasNextBatch(); ) {
            consumer.run(reader.readNextBatch());
        }
    }

    static String getObjectName(String fileName, int objectNumber) {
        return fileName + "-" + objectNumber;
    }

    /** Returns nothing unless the file has several objects. */
    Optional<String> findLastObjectName() {
        return objectCount > 1 ? Optional.of(getObjectName(name, objectCount - 1)) : Optional.empty();
    }

    @Override
    public EffectSink getSink() {
        return effects;
    }

    @Override
    public long getSizeBytes() {
        return sizeBytes + effects.getLength();
    }

    @Override
    public void flushIfFull() throws IOException {
        if (effects.getLength() >= fullBatchBytes) {
            flushBatch();
        }
    }

    @Override
    public FileEntry finishFile() throws IOException {
        if (!effects.isEmpty()) {
            flushBatch();
        }
        return new FileEntry(name, new FileDigest(sizeBytes, (int) checksum.getValue()));
    }

    private void flushBatch() throws IOException {
        byte[] batch = effects.takeBatch();
        try {
            objects.writeContent(getObjectName(name, objectCount++), batch, ResultVersionDetector.detectVersion(batch));
        } catch (IOException e) {
            throw new StoreException(e);
        }
        checksum.update(batch);
        sizeBytes += batch.length;
    }
}
