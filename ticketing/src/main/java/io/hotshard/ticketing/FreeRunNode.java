package io.hotshard.ticketing;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;

/** A node of {@link FreeRunTree}. maxRuns has the longest free run under each child; at level 0 a child is a block. */
public record FreeRunNode(
        @PartitionId long eventId, @Key int level, @Key int nodeIndex, int[] maxRuns) {}
