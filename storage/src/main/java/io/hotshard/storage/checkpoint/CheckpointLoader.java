package io.hotshard.storage.checkpoint;

import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.files.FileDigest;
import io.hotshard.storage.files.VerifyingReader;
import io.hotshard.storage.results.ResultFileFormat;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.ObjIntConsumer;

/** Reads a checkpoint into memory. Blocking. */
final class CheckpointLoader {
    private static final int READ_BYTES = 1 << 20;

    private final FileSystem files;
    private byte[] buffer = {};

    private CheckpointLoader(FileSystem files) {
        this.files = files;
    }

    /** Verifies every byte of every file that manifest names, and returns the rows. */
    static RowStore loadRows(FileSystem files, Manifest manifest) throws IOException {
        CheckpointLoader loader = new CheckpointLoader(files);
        loader.checkFilesExist(manifest);
        for (Manifest.ResultEntry entry : manifest.resultEntries()) {
            loader.readFile(entry.fileName(), entry.descriptor().digest(), (_, _) -> {});
            ResultFileFormat.checkVersion(files, entry.fileName());
        }
        try (RowsFileDecoder decoder =
                new RowsFileDecoder(manifest.rowsEntries().getFirst().fileName(), true)) {
            decodeRows(files, manifest, decoder);
            return decoder.takeRows();
        }
    }

    /** Passes the rows files of manifest to a new decoder, and verifies them. */
    static void decodeRows(FileSystem files, Manifest manifest, RowsFileDecoder decoder) throws IOException {
        CheckpointLoader loader = new CheckpointLoader(files);
        for (Manifest.FileEntry entry : manifest.rowsEntries()) {
            if (!entry.equals(manifest.rowsEntries().getFirst())) {
                decoder.startIncrement(entry.fileName());
            }
            loader.readFile(entry.fileName(), entry.digest(), decoder::decodeBytes);
        }
        decoder.verifyBlocks();
    }

    private void checkFilesExist(Manifest manifest) throws IOException {
        Set<String> existingNames = new HashSet<>(files.listFiles());
        for (Manifest.FileEntry entry : manifest.listFiles()) {
            if (!existingNames.contains(entry.fileName())) {
                throw new DamagedFileException(entry.fileName(), "it does not exist");
            }
        }
    }

    /** Passes consumer an array and a length for each piece of the file. */
    private void readFile(String name, FileDigest digest, ObjIntConsumer<byte[]> consumer) throws IOException {
        VerifyingReader reader = new VerifyingReader(name, digest);
        while (reader.getRemainingBytes() > 0) {
            int length = (int) Math.min(READ_BYTES, reader.getRemainingBytes());
            if (length > buffer.length) {
                buffer = new byte[length];
            }
            reader.read(files, buffer, length);
            consumer.accept(buffer, length);
        }
    }
}
