package io.hotshard.cluster.recovery;

import java.util.List;

/**
 * One command of a recovery, for the replica of shardId on nodeId.
 *
 * @param waivedNodeIds empty unless action waives nodes
 */
public record RecoveryStep(int shardId, int nodeId, Action action, List<Integer> waivedNodeIds) {
    public enum Action {
        /** Reopens the replica empty, and keeps its files under other names. */
        ABANDON_REPLICA,
        CANCEL_FORCED_VERIFICATION,
        FORCE_VERIFICATION,
        /** Forces the replica among the directory's voters. */
        ADOPT_VOTERS,
        WAIVE_VOTERS,
        WAIVE_WITNESSES
    }
}
