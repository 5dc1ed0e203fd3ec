package io.hotshard.replication;

/** How much disk space a replica has. */
public enum DiskState {
    AVAILABLE,

    /** Only the reserve and the space for the next checkpoint are left. Entries still fit. */
    FULL,

    /** Further entries would soon take the reserve, or the space for the next checkpoint. Deletions still fit. */
    EXHAUSTED,

    /** Further data would soon make a write fail. */
    UNWRITABLE;

    public boolean isExhausted() {
        return this == EXHAUSTED || this == UNWRITABLE;
    }
}
