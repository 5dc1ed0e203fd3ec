package io.hotshard.cluster.backup;

import io.hotshard.cluster.backup.BackupManifest.FileEntry;
import io.hotshard.engine.batch.EffectSink;
import java.io.IOException;

/** Receives effects, and stores them in batches. */
public interface BatchOutput {
    @FunctionalInterface
    interface Factory {
        BatchOutput createOutput(String name);
    }

    EffectSink getSink();

    long getSizeBytes();

    void flushIfFull() throws IOException;

    /** Stores the remaining effects durably. */
    FileEntry finishFile() throws IOException;
}
