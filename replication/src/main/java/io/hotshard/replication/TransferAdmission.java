package io.hotshard.replication;

/** Decides whether a follower has the disk space to receive a checkpoint. */
@FunctionalInterface
public interface TransferAdmission {
    /**
     * If this returns true, the transfer starts at once.
     *
     * @param optional whether replication to the follower is paused, so that the transfer is of use only if it frees space
     */
    boolean admitTransfer(long sizeBytes, boolean optional);
}
