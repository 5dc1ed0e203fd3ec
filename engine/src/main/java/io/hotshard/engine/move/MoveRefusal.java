package io.hotshard.engine.move;

import io.hotshard.protocol.ShardRange;

/**
 * A move that was aborted because its destination, range.shardId, had no space for it.
 *
 * @param isOrdered whether the directory's order for that move is still in effect
 */
public record MoveRefusal(long moveId, ShardRange range, String reason, boolean isOrdered) {}
