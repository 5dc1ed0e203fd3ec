package io.hotshard.storage.checkpoint;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.storage.NativeAllocator;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.files.FileAllocator;
import io.hotshard.storage.files.FileAppender;
import io.hotshard.storage.files.FileDigest;
import io.hotshard.storage.files.FileKind;
import io.hotshard.storage.files.SharedFile;
import io.hotshard.storage.results.ResultFile;
import io.hotshard.storage.results.ResultFileFormat;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the stream of a {@link CheckpointSource} under new file names. An invalid stream makes {@link #finish} report
 * false and changes nothing. No callback runs after {@link #abort}.
 *
 * <p>The READ queue decodes the rows while the BACKGROUND queue writes them, so little remains after the last chunk.
 * That takes the memory of both the old and the new rows. So unless the old ones are few, it only verifies the blocks, and
 * loads the files once they are durable and the old rows are freed.
 */
final class CheckpointSink implements CheckpointTransfer.Sink {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointSink.class);

    private static final String ROWS_FILE_NAME = "the received rows file";
    private static final int MIN_STREAMED_BYTES_PER_OLD_BYTE = 8;

    /** The store that the sink was opened on. */
    interface Owner {
        /** Takes over rows and the references of checkpoint, which is durable. */
        void installCheckpoint(Checkpoint checkpoint, RowStore rows);

        /** Frees the rows that a durable checkpoint replaces. The replica fails unless installCheckpoint follows. */
        void freeReplacedRows();

        void onSinkClosed();
    }

    private enum State {
        RECEIVING,
        /** The stream is invalid, and later chunks are ignored. */
        REJECTED,
        FINISHING,
        ABORTED
    }

    private static final class IncomingFile {
        final SharedFile file;
        final FileAppender appender;
        final FileDigest expectedDigest;
        final FileKind kind;
        long remainingBytes;

        IncomingFile(SharedFile file, FileKind kind, FileDigest expectedDigest) {
            this.kind = kind;
            this.file = file;
            this.appender = new FileAppender(file.getName());
            this.expectedDigest = expectedDigest;
            this.remainingBytes = expectedDigest.sizeBytes();
        }

        void verifyDigest() throws DamagedFileException {
            if (!appender.getDigest().equals(expectedDigest)) {
                throw new DamagedFileException(file.getName(), appender.getDigest() + ", expected " + expectedDigest);
            }
        }
    }

    private final Disk disk;
    private final FileAllocator allocator;
    private final Owner owner;
    private final ByteWriter header = new ByteWriter();
    private final long oldRowBytes;
    /** The rows file is the first. */
    private final List<IncomingFile> incomingFiles = new ArrayList<>();

    private final ArrayDeque<IncomingFile> incompleteFiles = new ArrayDeque<>();
    private State state = State.RECEIVING;
    private RowsFileDecoder decoder = new RowsFileDecoder(ROWS_FILE_NAME, false);
    private boolean decoderStoresRows;
    private long writtenBytes;
    /** Null until the manifest has arrived. */
    private @Nullable Checkpoint checkpoint;

    CheckpointSink(Disk disk, FileAllocator allocator, long oldRowBytes, Owner owner) {
        this.oldRowBytes = oldRowBytes;
        this.disk = disk;
        this.allocator = allocator;
        this.owner = owner;
    }

    @Override
    public void writeChunk(byte[] chunk, Runnable onWritten) {
        checkOpen();
        Consumer<Boolean> onCompleted = ignored -> {
            if (state != State.ABORTED) {
                onWritten.run();
            }
        };
        IncomingFile target = incompleteFiles.peekFirst();
        if (state == State.RECEIVING && target != null && chunk.length <= target.remainingBytes) {
            appendChunk(target, chunk, onCompleted);
            return;
        }
        if (state == State.RECEIVING && checkpoint == null) {
            receiveHeader(chunk);
        } else if (state == State.RECEIVING && chunk.length > 0) {
            reject("a chunk of length=" + chunk.length + " exceeds its file");
        }
        disk.submit(Disk.Queue.BACKGROUND, files -> true, onCompleted);
    }

    @Override
    public void finish(Consumer<Boolean> onFinished) {
        checkOpen();
        Checkpoint received = state == State.RECEIVING && incompleteFiles.isEmpty() ? checkpoint : null;
        state = State.FINISHING;
        Disk.Task<Boolean> publication = files -> received != null && verifyAndPublish(files, received);
        Consumer<Boolean> onPublished = isPublished -> {
            if (received == null || !isPublished) {
                discardReceivedData();
                owner.onSinkClosed();
                onFinished.accept(false);
            } else if (decoderStoresRows) {
                installCheckpoint(received, onFinished);
            } else {
                loadRows(received, onFinished);
            }
        };
        // The empty task completes once all chunks are decoded.
        disk.submit(Disk.Queue.READ, _ -> true, _ -> disk.submit(Disk.Queue.BACKGROUND, publication, onPublished));
    }

    @Override
    public void abort() {
        if (state != State.ABORTED) {
            checkOpen();
            state = State.ABORTED;
            discardReceivedData();
            owner.onSinkClosed();
        }
    }

    long getWrittenBytes() {
        return writtenBytes;
    }

    void freeDecodedRows() {
        decoder.close();
    }

    private void loadRows(Checkpoint received, Consumer<Boolean> onFinished) {
        owner.freeReplacedRows();
        startStoringRows();
        Manifest manifest = received.createManifest();
        Disk.Task<Boolean> loading = files -> {
            NativeAllocator.trimFreeMemory();
            CheckpointLoader.decodeRows(files, manifest, decoder);
            return true;
        };
        disk.submit(Disk.Queue.READ, loading, _ -> installCheckpoint(received, onFinished));
    }

    private void installCheckpoint(Checkpoint received, Consumer<Boolean> onFinished) {
        owner.installCheckpoint(received, decoder.takeRows());
        owner.onSinkClosed();
        onFinished.accept(true);
    }

    /** No disk task may be using the decoder. */
    private void startStoringRows() {
        decoder.close();
        decoder = new RowsFileDecoder(ROWS_FILE_NAME, true);
        decoderStoresRows = true;
    }

    private void appendChunk(IncomingFile target, byte[] chunk, Consumer<Boolean> onCompleted) {
        boolean startsFile = chunk.length > 0 && target.remainingBytes == target.expectedDigest.sizeBytes();
        if (startsFile && target.kind == FileKind.ROWS && target != incomingFiles.getFirst()) {
            Disk.Task<Boolean> start = _ -> {
                decoder.startIncrement("a received increment");
                return true;
            };
            disk.submit(Disk.Queue.READ, start, _ -> {});
        }
        target.remainingBytes -= chunk.length;
        if (target.remainingBytes == 0) {
            incompleteFiles.removeFirst();
        }
        Consumer<Boolean> onWritten = target.kind == FileKind.ROWS ? startDecoding(chunk, onCompleted) : onCompleted;
        target.file.submitWrite(
                files -> {
                    target.appender.append(files, chunk, chunk.length);
                    return true;
                },
                result -> {
                    writtenBytes += chunk.length;
                    onWritten.accept(result);
                });
    }

    /** Returns the callback for the chunk's write. onCompleted runs after both that and the decoding. */
    private Consumer<Boolean> startDecoding(byte[] chunk, Consumer<Boolean> onCompleted) {
        int[] pendingTaskCount = {2};
        Consumer<Boolean> onTaskCompleted = result -> {
            if (--pendingTaskCount[0] == 0) {
                onCompleted.accept(result);
            }
        };
        Disk.Task<Boolean> decoding = _ -> {
            decoder.decodeBytes(chunk, chunk.length);
            return true;
        };
        disk.submit(Disk.Queue.READ, decoding, onTaskCompleted);
        return onTaskCompleted;
    }

    private void receiveHeader(byte[] chunk) {
        header.writeBytes(chunk);
        if (header.getLength() < Integer.BYTES) {
            return;
        }
        ByteReader input = new ByteReader(header.getArray(), 0, header.getLength());
        int manifestLength = input.readInt();
        if (manifestLength < input.getRemainingBytes() || manifestLength > Manifest.MAX_BYTES) {
            reject("manifestLength=" + manifestLength + " with " + input.getRemainingBytes() + " bytes received");
        } else if (manifestLength == input.getRemainingBytes()) {
            try {
                allocateFiles(Manifest.decode(input.readBytes(manifestLength)));
            } catch (IOException | MalformedDataException failure) {
                reject(failure.toString());
            }
        }
    }

    private void allocateFiles(Manifest manifest) {
        List<SharedFile> files = new ArrayList<>();
        for (Manifest.FileEntry entry : manifest.listFiles()) {
            FileKind kind = files.size() < manifest.rowsEntries().size() ? FileKind.ROWS : FileKind.RESULTS;
            SharedFile file = allocator.allocateFile(kind);
            files.add(file);
            incomingFiles.add(new IncomingFile(file, kind, entry.digest()));
        }
        incompleteFiles.addAll(incomingFiles);
        checkpoint = Checkpoint.create(manifest, files);
        if (checkpoint.computeRowsFileBytes() / MIN_STREAMED_BYTES_PER_OLD_BYTE >= oldRowBytes) {
            startStoringRows();
        }
    }

    private boolean verifyAndPublish(FileSystem files, Checkpoint received) throws IOException {
        try {
            for (IncomingFile file : incomingFiles) {
                file.verifyDigest();
            }
            decoder.verifyBlocks();
            for (ResultFile file : received.resultFiles()) {
                ResultFileFormat.checkVersion(files, file.getFile().getName());
            }
        } catch (DamagedFileException | UnsupportedFormatException failure) {
            LOGGER.warn("Discarding a received checkpoint: {}", failure.getMessage());
            return false;
        }
        received.createManifest().publish(files);
        return true;
    }

    private void reject(String reason) {
        LOGGER.warn("Rejecting a checkpoint stream: {}", reason);
        state = State.REJECTED;
    }

    private void discardReceivedData() {
        decoder.close();
        if (checkpoint != null) {
            checkpoint.releaseFiles();
        }
    }

    private void checkOpen() {
        if (state != State.RECEIVING && state != State.REJECTED) {
            throw new IllegalStateException("the sink is used in state=" + state);
        }
    }
}
