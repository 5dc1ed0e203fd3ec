package io.hotshard.storage.checkpoint;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.OptionalReads;
import io.hotshard.storage.disk.UnreadableFileException;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.files.VerifyingReader;
import io.hotshard.storage.log.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Streams a checkpoint. No chunk spans two of the stream's parts:
 *
 * <pre>
 * stream: (int manifestLength, manifest), rows file, increment*, result file*
 * </pre>
 *
 * A file that does not match its digest counts as a read error, since another replica can send its checkpoint instead. If
 * that stops this replica, reopening it finds the damage. No callback runs after {@link #close}.
 */
final class CheckpointSource implements CheckpointTransfer.Source {
    private final Disk disk;
    private final Checkpoint checkpoint;
    private final int chunkBytes;
    private final BooleanSupplier onReadError;
    private boolean isClosed;

    // Used only by BACKGROUND tasks.
    private final ArrayDeque<VerifyingReader> unreadFiles = new ArrayDeque<>();
    private ByteBuffer unreadHeader = ByteBuffer.allocate(0);
    private boolean isStarted;

    CheckpointSource(Disk disk, Checkpoint checkpoint, int chunkBytes, BooleanSupplier onReadError) {
        this.disk = disk;
        this.checkpoint = checkpoint;
        this.chunkBytes = chunkBytes;
        this.onReadError = onReadError;
        checkpoint.retainFiles();
    }

    @Override
    public LogPosition getPosition() {
        return checkpoint.startPosition();
    }

    @Override
    public long getSizeBytes() {
        return checkpoint.computeSizeBytes();
    }

    @Override
    public void readChunk(Consumer<byte[]> onRead) {
        if (isClosed) {
            throw new IllegalStateException("the source at position=" + getPosition() + " is closed");
        }
        Consumer<byte[]> onCompleted = chunk -> {
            if (!isClosed) {
                onRead.accept(chunk);
            }
        };
        OptionalReads.submitRead(
                disk,
                Disk.Queue.BACKGROUND,
                this::readNextChunk,
                onCompleted,
                () -> isClosed || onReadError.getAsBoolean());
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            checkpoint.releaseFiles();
        }
    }

    private byte[] readNextChunk(FileSystem files) throws IOException {
        if (!isStarted) {
            startStream();
        }
        if (unreadHeader.hasRemaining()) {
            byte[] chunk = new byte[Math.min(chunkBytes, unreadHeader.remaining())];
            unreadHeader.get(chunk);
            return chunk;
        }
        VerifyingReader reader = unreadFiles.peekFirst();
        if (reader == null) {
            return new byte[0];
        }
        byte[] chunk = new byte[(int) Math.min(chunkBytes, reader.getRemainingBytes())];
        try {
            reader.read(files, chunk, chunk.length);
        } catch (DamagedFileException | UnreadableFileException e) {
            checkpoint.resultFiles().stream()
                    .filter(file -> file.getFile().getName().equals(reader.getFileName()))
                    .forEach(file -> file.setFailedRead(true));
            throw e;
        }
        if (reader.getRemainingBytes() == 0) {
            unreadFiles.removeFirst();
        }
        return chunk;
    }

    private void startStream() {
        Manifest manifest = checkpoint.createManifest();
        byte[] manifestBytes = manifest.encode();
        ByteWriter header = new ByteWriter();
        header.writeInt(manifestBytes.length);
        header.writeBytes(manifestBytes);
        unreadHeader = ByteBuffer.wrap(header.toByteArray());
        manifest.listFiles().forEach(entry -> unreadFiles.add(new VerifyingReader(entry.fileName(), entry.digest())));
        isStarted = true;
    }
}
