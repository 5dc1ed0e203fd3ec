package io.hotshard.engine.move;

import io.hotshard.protocol.ShardRange;
import java.util.List;

/**
 * A shard's part in a restore.
 *
 * @param backupId the backup of a LOADING or RESTORED shard, or else 0
 * @param hasChunks whether the shard has pinned its ranges or loaded any data, after which none of them moves
 * @param isMoving whether the shard is giving a range away, or receiving one
 * @param completedSourceShardIds see {@link ShardRestore#completeSource}
 */
public record RestoreStatus(
        Phase phase,
        long backupId,
        boolean hasChunks,
        boolean isMoving,
        List<ShardRange> ownedRanges,
        List<Integer> completedSourceShardIds) {
    public enum Phase {
        EMPTY,
        HAS_DATA,
        /** The shard serves nothing, and only the restore moves its ranges. */
        LOADING,
        RESTORED
    }
}
