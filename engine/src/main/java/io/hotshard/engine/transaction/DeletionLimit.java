package io.hotshard.engine.transaction;

import io.hotshard.api.Limits;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.EntryLimits;

/** Refuses a write set whose deletions, which log the rows' original keys, would exceed the {@link EntryLimits}. */
public record DeletionLimit(EntryLimits entryLimits, EffectWriter effects) {
    /** An effect's partition, header, keys and length. */
    private static final int MAX_EFFECT_OVERHEAD_BYTES = 32;

    /** Exceeds a partition ID and two keys with their lengths. */
    private static final int MAX_ORIGINAL_KEY_BYTES = 4 * Limits.MAX_KEY_BYTES;

    static final int MAX_DELETION_BYTES = MAX_EFFECT_OVERHEAD_BYTES + MAX_ORIGINAL_KEY_BYTES;

    private static final int MAX_UNCHECKED_ACCESS_COUNT =
            (EntryLimits.MAX_V2_CALL_BYTES - Limits.MAX_WRITE_SET_BYTES) / MAX_DELETION_BYTES;

    /** Throws TOO_LARGE if the writes of accessSet do not fit in a log entry of the active cluster version. */
    void checkWrites(AccessSet accessSet) {
        if (accessSet.getAccessCount() <= MAX_UNCHECKED_ACCESS_COUNT
                || !accessSet.hasDeletion()
                || !entryLimits.limitsCallBytes()) {
            return;
        }
        long loggedBytes = measureLoggedBytes(accessSet);
        if (loggedBytes > EntryLimits.MAX_V2_CALL_BYTES) {
            throw AccessSet.createLimitError("the write set has " + loggedBytes + " bytes with the keys of its deleted"
                    + " rows; the limit is " + EntryLimits.MAX_V2_CALL_BYTES + " until the upgrade is finalized");
        }
    }

    /** Returns at least the bytes that the writes of accessSet add to a batch. */
    long measureLoggedBytes(AccessSet accessSet) {
        long loggedBytes = 0;
        for (int index = 0; index < accessSet.getAccessCount(); index++) {
            RowAccess access = accessSet.getAccess(index);
            if (access.isWritten()) {
                loggedBytes += MAX_EFFECT_OVERHEAD_BYTES
                        + (access.type == RowAccess.DELETE ? effects.measureOriginalKeys(access) : access.length);
            }
        }
        return loggedBytes;
    }
}
