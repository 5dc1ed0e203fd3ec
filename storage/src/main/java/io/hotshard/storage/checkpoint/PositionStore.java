package io.hotshard.storage.checkpoint;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.BlockChecksum;
import io.hotshard.storage.log.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An arbiter's checkpoints, each of which is one file with a position and its metadata. Shard thread only. */
public final class PositionStore implements CheckpointTransfer {
    private static final String FILE_NAME = "position";
    private static final String TEMPORARY_FILE_NAME = "position.tmp";
    private static final int FORMAT_VERSION = 1;

    private final Disk disk;
    private final boolean damaged;
    private LogPosition position = LogPosition.ORIGIN;
    private byte @Nullable [] metadata;
    private int pendingWriteCount;

    /** Loads the checkpoint, if there is one. Blocks, and submits no task. */
    public PositionStore(Disk disk) throws IOException {
        this.disk = disk;
        FileSystem files = disk.getFileSystem();
        damaged = files.listFiles().contains(FILE_NAME) && !tryLoadFile(files);
    }

    /** Returns the file's content, which is also the only chunk of a transfer. */
    public static byte[] encodeCheckpoint(LogPosition position, byte[] metadata) {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeLong(position.term());
        writer.writeLong(position.index());
        writer.writeSizedBytes(metadata);
        return appendChecksum(writer.toByteArray());
    }

    /** Returns whether the opening ignored a damaged checkpoint. */
    public boolean wasDamaged() {
        return damaged;
    }

    public boolean isWriting() {
        return pendingWriteCount > 0;
    }

    /** newPosition must be committed, and no write may be in progress. */
    public void saveCheckpoint(LogPosition newPosition, byte[] newMetadata) {
        writeFile(encodeCheckpoint(newPosition, newMetadata), () -> {});
    }

    @Override
    public LogPosition getCheckpointPosition() {
        return position;
    }

    @Override
    public byte @Nullable [] findCheckpointMetadata() {
        return metadata;
    }

    @Override
    public void discardCheckpoint(LogPosition newPosition, byte[] newMetadata) {
        throw new IllegalStateException("an arbiter requests no discard of its checkpoint at position=" + position);
    }

    @Override
    public boolean isCheckpointDiscarded() {
        return false;
    }

    @Override
    public Source openSource(BooleanSupplier onReadError) {
        throw new IllegalStateException("an arbiter does not lead, so it cannot send position=" + position);
    }

    @Override
    public Sink openSink() {
        return new PositionSink();
    }

    private boolean tryLoadFile(FileSystem files) throws IOException {
        try (FileSystem.OpenFile file = files.openFile(FILE_NAME)) {
            ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
            file.read(0, buffer);
            boolean isIntact = hasValidChecksum(buffer.array());
            if (isIntact) {
                adoptCheckpoint(buffer.array());
            }
            return isIntact;
        }
    }

    private void adoptCheckpoint(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        UnsupportedFormatException.checkVersion(FILE_NAME, reader.readByte(), FORMAT_VERSION, FORMAT_VERSION);
        position = new LogPosition(reader.readLong(), reader.readLong());
        metadata = reader.readSizedBytes();
    }

    private void writeFile(byte[] bytes, Runnable onDurable) {
        pendingWriteCount++;
        Disk.Task<byte[]> write = files -> {
            try (FileSystem.OpenFile file = files.createFile(TEMPORARY_FILE_NAME)) {
                file.write(0, ByteBuffer.wrap(bytes));
                file.sync();
            }
            files.renameFile(TEMPORARY_FILE_NAME, FILE_NAME);
            files.syncDirectory();
            return bytes;
        };
        disk.submit(Disk.Queue.BACKGROUND, write, writtenBytes -> {
            pendingWriteCount--;
            adoptCheckpoint(writtenBytes);
            onDurable.run();
        });
    }

    private static byte[] appendChecksum(byte[] content) {
        return ByteBuffer.allocate(content.length + Integer.BYTES)
                .put(content)
                .putInt(BlockChecksum.compute(0, content, 0, content.length))
                .array();
    }

    private static boolean hasValidChecksum(byte[] bytes) {
        return bytes.length > Integer.BYTES
                && Arrays.equals(bytes, appendChecksum(Arrays.copyOf(bytes, bytes.length - Integer.BYTES)));
    }

    private final class PositionSink implements Sink {
        private byte[] receivedBytes = {};

        @Override
        public void writeChunk(byte[] chunk, Runnable onWritten) {
            receivedBytes = chunk;
            onWritten.run();
        }

        @Override
        public void finish(Consumer<Boolean> onFinished) {
            if (hasValidChecksum(receivedBytes)) {
                writeFile(receivedBytes, () -> onFinished.accept(true));
            } else {
                onFinished.accept(false);
            }
        }

        @Override
        public void abort() {}
    }
}
