package io.hotshard.client.core;

import io.hotshard.protocol.ShardRange;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link ChangeConsumer} reads.
 *
 * @param slice null for that of the cursor, or else for all hashes
 * @param snapshot ignored if there is a cursor
 * @param bufferBytes the size of the unread changes from which no more are requested
 */
public record Subscription(
        BitSet tableIds,
        @Nullable ShardRange slice,
        @Nullable String cursor,
        boolean snapshot,
        boolean reset,
        boolean exitWhenIdle,
        int bufferBytes) {}
