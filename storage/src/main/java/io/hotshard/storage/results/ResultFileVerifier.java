package io.hotshard.storage.results;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.UnreadableFileException;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.files.VerifyingReader;
import java.io.IOException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rereads the result files whose reads have failed, one at a time, to tell damage from a temporary fault. Shard thread only. */
public final class ResultFileVerifier {
    /** A file counts as damaged after this many successive read errors, or after one wrong checksum. */
    private static final int MAX_READ_ERROR_COUNT = 10;

    private static final int READ_BYTES = 256 * 1024;

    private enum Outcome {
        INTACT,
        UNREADABLE,
        DAMAGED
    }

    private final Disk disk;
    private @Nullable ResultFile failedFile;
    private int readErrorCount;
    private boolean isReading;

    public ResultFileVerifier(Disk disk) {
        this.disk = disk;
    }

    /** Returns the file that the last verification has found damaged, or null. */
    public @Nullable ResultFile findDamagedFile() {
        return readErrorCount >= MAX_READ_ERROR_COUNT ? failedFile : null;
    }

    /** Starts a verification unless one is running. The store must hold a reference to each of files. */
    public void verifyFailedFile(Stream<ResultFile> files) {
        if (isReading) {
            return;
        }
        ResultFile file = files.filter(ResultFile::hasFailedRead)
                .reduce((first, next) -> next == failedFile ? next : first)
                .orElse(null);
        if (file != failedFile) {
            failedFile = file;
            readErrorCount = 0;
        }
        if (file == null) {
            return;
        }
        isReading = true;
        VerifyingReader reader = new VerifyingReader(
                file.getFile().getName(), file.getDescriptor().digest());
        disk.submit(Disk.Queue.BACKGROUND, fileSystem -> readFile(fileSystem, reader), outcome -> {
            isReading = false;
            file.setFailedRead(outcome != Outcome.INTACT);
            readErrorCount = switch (outcome) {
                case INTACT -> 0;
                case UNREADABLE -> readErrorCount + 1;
                case DAMAGED -> MAX_READ_ERROR_COUNT;
            };
        });
    }

    private static Outcome readFile(FileSystem files, VerifyingReader reader) throws IOException {
        byte[] buffer = new byte[READ_BYTES];
        try {
            while (reader.getRemainingBytes() > 0) {
                reader.read(files, buffer, (int) Math.min(READ_BYTES, reader.getRemainingBytes()));
            }
            return Outcome.INTACT;
        } catch (UnreadableFileException _) {
            return Outcome.UNREADABLE;
        } catch (DamagedFileException _) {
            return Outcome.DAMAGED;
        }
    }
}
