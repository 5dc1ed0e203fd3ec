package io.hotshard.cluster.backup;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.cluster.backup.BackupManifest.FileEntry;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.BlockChecksum;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.files.FileAppender;
import io.hotshard.storage.files.VerifyingReader;
import java.io.IOException;

/**
 * Writes and reads a file of effects, which apply in order.
 *
 * <pre>
 * { length:4 checksum:4 batch }+             the checksum is salted with the offset of its length
 * </pre>
 */
final class BatchFile implements BatchOutput {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    /** Each batch is synced. A log on the same disk waits behind one, as it does behind a checkpoint's block. */
    private static final int FULL_BATCH_BYTES = 512 * 1024;

    private final FileSystem files;
    private final String name;
    private final FileAppender appender;
    private final BatchFormat effects = new BatchFormat();

    /** The first write replaces any file of this name. */
    BatchFile(FileSystem files, String name) {
        this.files = files;
        this.name = name;
        this.appender = new FileAppender(name);
    }

    /** Passes each batch of a file to consumer, after verifying it. */
    static void readBatches(FileSystem files, FileEntry file, TaskRunner.Task<byte[]> consumer) throws IOException {
        VerifyingReader reader = new VerifyingReader(file.name(), file.digest());
        byte[] header = new byte[HEADER_BYTES];
        while (reader.getRemainingBytes() > 0) {
            long offset = file.digest().sizeBytes() - reader.getRemainingBytes();
            reader.read(files, header, HEADER_BYTES);
            ByteReader fields = new ByteReader(header);
            int length = fields.readInt();
            if (length <= 0 || length > reader.getRemainingBytes()) {
                throw new DamagedFileException(file.name(), "the batch at offset=" + offset + " has length=" + length);
            }
            byte[] batch = new byte[length];
            reader.read(files, batch, length);
            if (fields.readInt() != BlockChecksum.compute(offset, batch, 0, length)) {
                throw new DamagedFileException(file.name(), "checksum mismatch in the batch at offset=" + offset);
            }
            consumer.run(batch);
        }
    }

    @Override
    public EffectSink getSink() {
        return effects;
    }

    @Override
    public long getSizeBytes() {
        return appender.getSizeBytes() + effects.getLength();
    }

    @Override
    public void flushIfFull() throws IOException {
        if (effects.getLength() >= FULL_BATCH_BYTES) {
            flushBatch();
        }
    }

    @Override
    public FileEntry finishFile() throws IOException {
        flushBatch();
        return new FileEntry(name, appender.getDigest());
    }

    private void flushBatch() throws IOException {
        byte[] batch = effects.takeBatch();
        ByteWriter block = new ByteWriter(HEADER_BYTES + batch.length);
        block.writeInt(batch.length);
        block.writeInt(BlockChecksum.compute(appender.getSizeBytes(), batch, 0, batch.length));
        block.writeBytes(batch);
        appender.append(files, block.getArray(), block.getLength());
    }
}
