package io.hotshard.engine.context;

import org.jspecify.annotations.Nullable;

/** Reports the resources that a shard has run out of. A refusal is the reason for a client, or null. */
public interface WriteLimits {
    /** Returns why no write can be logged, apart from the deletions that {@link #acceptsDeletions} admits. */
    @Nullable
    String getLogRefusal();

    /** Returns whether the disk is full. Other reasons for a log refusal concern only calls that store a result. */
    boolean isDiskFull();

    /** Returns whether calls that shrink the rows can be logged in spite of a log refusal. They free a full disk. */
    boolean acceptsDeletions();

    /** Returns why the rows cannot grow. Calls that free at least as much as they add still run. */
    @Nullable
    String getGrowthRefusal();

    /**
     * Returns why no more rows can arrive from another shard. It keeps a margin to the limits of the nodes, and if
     * servesRanges, to that of the shard.
     */
    @Nullable
    String findMoveRefusal(boolean servesRanges);

    /**
     * Returns why no more rows can be loaded from a backup. A shard can exceed its own limit while its nodes have memory,
     * and the backup of a full cluster can exceed their limit a little, as that cluster did.
     */
    @Nullable
    String findRestoreRefusal();

    /** Returns how much disk space the shard can spend on data that it could do without. */
    long getOptionalDiskBytes();

    /** Returns how long the shard can keep an image of rows that it has handed off, which may since have been deleted. */
    long getMaxImageAgeMs();

    /** Returns by how much the rows can grow before there is a growth refusal. */
    long getSpareRowBytes();
}
