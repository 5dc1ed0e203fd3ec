package io.hotshard.storage.checkpoint;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.UnreadableFileException;
import io.hotshard.storage.log.LogListing;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the checkpoint and the log before a replica gives up the rows in its memory to replay them. Shard thread only. */
final class ReplayInputVerifier {
    private static final int READ_BYTES = 256 * 1024;

    /** A verification can read gigabytes, so one that has failed is repeated only after about a minute. */
    private static final int POLLS_PER_RETRY = 60;

    private final Disk disk;
    private boolean isReading;
    private boolean isReadable;
    private int remainingPollCount;

    ReplayInputVerifier(Disk disk) {
        this.disk = disk;
    }

    /** Returns whether a verification has succeeded since the last call, and otherwise starts one if it is due. */
    boolean pollVerification(@Nullable Checkpoint checkpoint) {
        if (isReadable) {
            isReadable = false;
            return true;
        }
        if (!isReading && --remainingPollCount < 0) {
            isReading = true;
            disk.submit(Disk.Queue.BACKGROUND, files -> readInputs(files, checkpoint), hasSucceeded -> {
                isReading = false;
                isReadable = hasSucceeded;
                remainingPollCount = hasSucceeded ? 0 : POLLS_PER_RETRY;
            });
        }
        return false;
    }

    private static boolean readInputs(FileSystem files, @Nullable Checkpoint checkpoint) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
        try {
            if (checkpoint != null) {
                readFile(files, Manifest.FILE_NAME, buffer);
                for (Manifest.FileEntry entry : checkpoint.createManifest().listFiles()) {
                    readFile(files, entry.fileName(), buffer);
                }
            }
            List<String> segmentNames = LogListing.listSegmentNames(files);
            for (String name : segmentNames) {
                readFile(files, name, buffer);
            }
            return !segmentNames.isEmpty();
        } catch (UnreadableFileException | NoSuchFileException | EOFException _) {
            // The log can delete or truncate a segment meanwhile.
            return false;
        }
    }

    private static void readFile(FileSystem files, String name, ByteBuffer buffer) throws IOException {
        try (FileSystem.OpenFile file = files.openFile(name)) {
            long sizeBytes = file.getSize();
            for (long position = 0; position < sizeBytes; position += READ_BYTES) {
                file.read(position, buffer.clear().limit((int) Math.min(READ_BYTES, sizeBytes - position)));
            }
        }
    }
}
