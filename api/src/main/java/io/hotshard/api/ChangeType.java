package io.hotshard.api;

/** What one change of the change feed reports. Ordinals are wire values. */
public enum ChangeType {
    /** A row that exists at this point of the feed. An earlier PUT can have reported it too. */
    SNAPSHOT,
    /** A row was inserted or replaced. */
    PUT,
    /** A row no longer exists. The feed need not have reported it before. */
    DELETE,
    /** The consumer must discard its rows in a range of partition hashes. A snapshot of that range follows. */
    RESET
}
