package io.hotshard.engine.move;

import io.hotshard.protocol.ShardRange;
import java.util.List;

/**
 * A shard's part in a restore.
 *
 * @param backupId the backup of a LOADING or RESTORED shard, or else 0
 */
public record RestoreStatus(Phase phase, long backupId, List<ShardRange> ownedRanges) {
    public enum Phase {
        EMPTY,
        HAS_DATA,
        /** The shard serves nothing, and its ranges do not move. */
        LOADING,
        RESTORED
    }
}
