package io.hotshard.api;

/** The order in which a shard with a backlog serves functions. */
public enum Priority {
    /** Completes work that a user has started, such as a checkout. */
    HIGH,
    NORMAL
}
