package io.hotshard.testkit;

/** The faults that a simulation can inject. */
public enum Fault {
    /** A process is killed. Its connections close, and its unsynced writes stay in the page cache. */
    PROCESS_CRASH,
    /** A machine stops silently, and loses or tears its unsynced writes. */
    POWER_LOSS,
    /** All machines lose power at once. */
    CLUSTER_POWER_LOSS,
    /** A crash or power loss between two file operations of one disk task. */
    CRASH_IN_DISK_TASK,
    /** A node hands its leaderships over and restarts. */
    GRACEFUL_RESTART,
    PAUSE,
    EXECUTOR_STALL,
    CLOCK_JUMP,
    /** A node's monotonic clock runs slowly, so that its timeouts expire late. */
    SLOW_CLOCK,
    /** A node with a slow clock is cut off together with the first client. A leader goes on believing that it leads. */
    STALE_LEADER,
    /**
     * From its next early grant on, a leader's replication frames are lost while its other frames arrive. It may crash or
     * go on believing that it leads, and another shard's leader may crash too.
     */
    LOST_LOAN_RECORDS,
    /** Nodes and clients are divided into two sides. */
    PARTITION,
    /** One node can only send, or only receive. */
    ONE_WAY_PARTITION,
    /** A random set of one-way links fails. */
    LINK_FAILURES,
    /** Frames between nodes are lost, duplicated, delayed and reordered. */
    UNRELIABLE_FRAMES,
    /** The connections of a running node close. */
    DISCONNECT,
    SLOW_DISK,
    FULL_DISK,
    FSYNC_ERROR,
    BIT_FLIP,
    EMPTY_DISK,
    /** A node restarts with an earlier copy of a replica's directory. */
    ROLLED_BACK_DISK,
    /** A random part of a shard's hashes moves to another shard. The directory is not told. */
    RANGE_MOVE;

    /** Returns whether the fault destroys data that was synced. */
    boolean damagesDisk() {
        return this == BIT_FLIP || this == EMPTY_DISK || this == ROLLED_BACK_DISK;
    }
}
