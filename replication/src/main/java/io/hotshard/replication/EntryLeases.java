package io.hotshard.replication;

import io.hotshard.protocol.MemoryLease;

/**
 * The memory for large entries that a replica shares with the others of its node. No holder of one waits for another.
 *
 * @param received for a follower's frames, from their first fragment until they are durable
 * @param sent for the entries that a leader reads from disk for a follower
 * @param applied for the entries that a replica reads from disk to apply them
 */
public record EntryLeases(MemoryLease received, MemoryLease sent, MemoryLease applied) {
    static final EntryLeases UNLIMITED =
            new EntryLeases(MemoryLease.UNLIMITED, MemoryLease.UNLIMITED, MemoryLease.UNLIMITED);
}
