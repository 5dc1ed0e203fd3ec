package io.hotshard.replication;

/** Whether a follower needs the space of its checkpoint for another one. See {@link DiscardCoordinator}. */
enum DiscardState {
    NONE,
    REQUESTED,

    /** Only memory holds the follower's state. It acknowledges no entry, and does not stand for election. */
    DISCARDED,

    /** Another program has removed the follower's files. With a permit, it discards its memory too. */
    FILES_REMOVED;

    boolean needsPermit() {
        return this == REQUESTED || this == FILES_REMOVED;
    }

    boolean hasDurableState() {
        return this == NONE || this == REQUESTED;
    }
}
