package io.hotshard.replication;

import io.hotshard.storage.log.LogPosition;

/** The state that a {@link Replica} replicates. Callbacks must not call the replica's mutating methods. */
public interface StateMachine {
    /**
     * Applies a committed batch, in index order. Not called for the batches that this replica appends and commits as
     * leader, which the state machine has already executed.
     */
    void applyBatch(LogPosition position, byte[] batch);

    /** Returns whether {@link #applyBatch} must wait for disk tasks that are already submitted. */
    boolean isBacklogged();

    /** This replica leads, has committed an entry of term, and has applied all earlier batches. */
    void startLeading(long term);

    /**
     * Ends the leadership that {@link #startLeading} began. The state machine keeps its batches through commitIndex
     * and undoes the later ones; those that commit after all arrive through {@link #applyBatch}.
     */
    void stopLeading(long commitIndex);

    /** The store now holds a received checkpoint; batches follow from position. */
    void restoreCheckpoint(LogPosition position);
}
