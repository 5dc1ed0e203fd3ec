package io.hotshard.engine.batch;

/**
 * The layout of a shard's IDs: {@code epoch << 53 | counter}. The counter follows the clocks. A recovery or a restore starts a
 * later epoch, whose IDs exceed those of the lost history whatever the clocks were.
 */
public final class IdEpochs {
    /** An outbox key is an ID plus 2^60, which must stay positive, also after a carry from the counter. */
    public static final int MAX_EPOCH = 894;

    /** A backup's cluster can have been recovered one time less after the backup. */
    static final int RESTORE_INCREMENT = 16;

    static final int COUNTER_BITS = 53;

    private IdEpochs() {}

    public static int getEpoch(long id) {
        return (int) (id >>> COUNTER_BITS);
    }

    /** Returns the part of id that orders two histories of a shard in time. */
    public static long getCounter(long id) {
        return id & ((1L << COUNTER_BITS) - 1);
    }

    /** Returns whether an epoch is left for the restore of a backup whose highest ID is lastId. */
    public static boolean canRestoreAfter(long lastId) {
        return getEpoch(lastId) + RESTORE_INCREMENT <= MAX_EPOCH;
    }

    static long createId(int epoch, long counter) {
        return (long) epoch << COUNTER_BITS | counter;
    }
}
