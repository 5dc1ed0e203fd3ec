package io.hotshard.cluster.recovery;

import java.util.List;

/**
 * One command of a recovery, for the replica of shardId on nodeId.
 *
 * @param nodeIds the nodes that action waives or adopts
 */
public record RecoveryStep(int shardId, int nodeId, Action action, List<Integer> nodeIds) {
    public enum Action {
        /** Reopens the replica empty, and keeps its files under other names. */
        ABANDON_REPLICA,
        CANCEL_FORCED_VERIFICATION,
        FORCE_VERIFICATION,
        /** Forces the replica among nodeIds or, if that is empty, among the directory's data replicas. */
        ADOPT_VOTERS,
        WAIVE_VOTERS,
        WAIVE_WITNESSES
    }
}
