package io.hotshard.storage.disk;

/** Repeats {@link OptionalReads} that have failed. Shard thread only. */
@FunctionalInterface
public interface ReadRetrier {
    ReadRetrier NONE = _ -> false;

    /** Returns whether retry will run later. Otherwise the replica must stop. */
    boolean scheduleRetry(Runnable retry);
}
