package io.hotshard.engine;

import io.hotshard.protocol.ShardRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of its shard's ranges, uncommitted changes included. A destination that lists a moved range as owned
 * will keep it, because it learns of the range only after the source's handoff has committed.
 *
 * @param outgoing the range being given away, with its destination
 * @param incoming the range being received, with its source
 * @param cleaning whether rows of ranges that the shard does not own are still being deleted
 */
public record RangeStatus(
        List<ShardRange> owned,
        @Nullable ShardRange outgoing,
        @Nullable ShardRange incoming,
        boolean cleaning) {}
