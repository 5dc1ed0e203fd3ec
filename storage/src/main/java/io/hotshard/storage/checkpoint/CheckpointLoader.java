package io.hotshard.storage.checkpoint;

import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.files.VerifyingReader;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/** Reads checkpoints into memory. Blocking. */
final class CheckpointLoader {
    private static final int READ_BYTES = 1 << 20;

    private CheckpointLoader() {}

    /** Verifies every byte of every file that manifest names, and returns the rows. */
    static RowStore loadRows(FileSystem files, Manifest manifest) throws IOException {
        checkFilesExist(files, manifest);
        verifyResultFiles(files, manifest);
        OffHeapRowStore rows = new OffHeapRowStore();
        try {
            RowBlock.loadFile(files, manifest.rowsFileName(), manifest.rowsDigest(), rows.startLoading());
            return rows;
        } catch (IOException | RuntimeException failure) {
            rows.close();
            throw failure;
        }
    }

    private static void checkFilesExist(FileSystem files, Manifest manifest) throws IOException {
        Set<String> existingNames = new HashSet<>(files.listFiles());
        for (Manifest.FileEntry entry : manifest.listFiles()) {
            if (!existingNames.contains(entry.fileName())) {
                throw new DamagedFileException(entry.fileName(), "it does not exist");
            }
        }
    }

    private static void verifyResultFiles(FileSystem files, Manifest manifest) throws IOException {
        byte[] buffer = {};
        for (Manifest.ResultEntry entry : manifest.resultEntries()) {
            VerifyingReader reader =
                    new VerifyingReader(entry.fileName(), entry.descriptor().digest());
            while (reader.getRemainingBytes() > 0) {
                int length = (int) Math.min(READ_BYTES, reader.getRemainingBytes());
                if (length > buffer.length) {
                    buffer = new byte[length];
                }
                reader.read(files, buffer, length);
            }
        }
    }
}
