package io.hotshard.storage.checkpoint;

import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.DamagedFileException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The log index and the metadata with which the latest checkpoint of a closed store was started. */
public record CheckpointStart(long index, byte @Nullable [] metadata) {
    private static final CheckpointStart NONE = new CheckpointStart(0, null);

    /** Reads only the manifest. A damaged one counts as absent, as it does when the store opens. Blocks. */
    public static CheckpointStart readFrom(FileSystem files) throws IOException {
        if (!files.listFiles().contains(Manifest.FILE_NAME)) {
            return NONE;
        }
        try {
            Manifest manifest = Manifest.read(files);
            return new CheckpointStart(manifest.startPosition().index(), manifest.metadata());
        } catch (DamagedFileException _) {
            return NONE;
        }
    }
}
