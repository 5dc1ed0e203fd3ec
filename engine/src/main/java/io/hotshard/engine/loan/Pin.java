package io.hotshard.engine.loan;

import io.hotshard.engine.batch.RowKey;

/** Keeps rows on this shard for a parked call. Any number of calls can share it, since they execute one at a time. */
interface Pin {
    boolean coversKey(RowKey key);

    RowKey getHighestKey();

    /** Drops one call's hold. */
    void release();
}
