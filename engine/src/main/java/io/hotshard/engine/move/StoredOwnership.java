package io.hotshard.engine.move;

import io.hotshard.engine.move.MoveTable.Claims;
import io.hotshard.engine.move.MoveTable.Handoff;
import io.hotshard.engine.move.MoveTable.Ranges;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.rows.RowStore;
import java.util.stream.Stream;

/** Reads from the rows of any replica what {@link Ownership} knows on a leader. */
public final class StoredOwnership {
    private StoredOwnership() {}

    /** Returns whether rows assign any hash to shardId, or have a handoff that its destination has not confirmed. */
    public static boolean ownsAnyRange(RowStore rows, int shardId, Directory initialDirectory) {
        Claims claims = MoveTable.readRecord(rows, Claims.class, 0);
        Ranges legacyRanges = MoveTable.readRecord(rows, Ranges.class, 0);
        Stream<ShardRange> ranges;
        if (claims != null) {
            ranges = claims.claims().stream().map(Claim::range);
        } else if (legacyRanges != null) {
            ranges = legacyRanges.ranges().stream();
        } else {
            ranges = initialDirectory.getRangeMap().getRangesOfShard(shardId).stream();
        }
        return ranges.anyMatch(range -> range.shardId() == shardId)
                || MoveTable.readRecord(rows, Handoff.class, 0) != null;
    }
}
