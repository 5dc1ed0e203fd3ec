package io.hotshard.storage.checkpoint;

import java.io.IOException;

/** Stores the fact that a replica's checkpoint was damaged, which the store itself reports only once. */
@FunctionalInterface
public interface DamageRecorder {
    /** Blocks until the record is durable. It runs before the damaged checkpoint is discarded. */
    void recordDamage() throws IOException;
}
