package io.hotshard.replication;

/** How much disk space a replica has. */
public enum DiskState {
    AVAILABLE,

    /** Only the reserve is left, or too little for a checkpoint. Entries still fit. */
    FULL,

    /** Further entries would soon make a write fail. */
    EXHAUSTED
}
