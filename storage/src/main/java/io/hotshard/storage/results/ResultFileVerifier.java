package io.hotshard.storage.results;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.UnreadableFileException;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.files.VerifyingReader;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Rereads the result files whose reads have failed, one at a time, to tell damage from a temporary fault. Shard thread only. */
public final class ResultFileVerifier {
    private static final int READ_BYTES = 256 * 1024;

    enum Outcome {
        INTACT,
        UNREADABLE,
        DAMAGED
    }

    private final Disk disk;
    private int verificationCount;
    private boolean isReading;

    public ResultFileVerifier(Disk disk) {
        this.disk = disk;
    }

    /** Starts a verification unless one is running. The store must hold a reference to each of files. */
    public void verifyFailedFile(Stream<ResultFile> files) {
        if (isReading) {
            return;
        }
        List<ResultFile> failedFiles =
                files.filter(ResultFile::hasFailedRead).distinct().toList();
        if (failedFiles.isEmpty()) {
            return;
        }
        // Damaged files are reread in turn, since even a long fault can end.
        ResultFile file = failedFiles.stream()
                .filter(candidate -> !candidate.isDamaged())
                .findFirst()
                .orElse(failedFiles.get(Math.floorMod(verificationCount++, failedFiles.size())));
        isReading = true;
        VerifyingReader reader = new VerifyingReader(
                file.getFile().getName(), file.getDescriptor().digest());
        disk.submit(Disk.Queue.BACKGROUND, fileSystem -> readFile(fileSystem, reader), outcome -> {
            isReading = false;
            file.recordVerification(outcome);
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
