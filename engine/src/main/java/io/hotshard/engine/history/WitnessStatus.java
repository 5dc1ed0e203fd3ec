package io.hotshard.engine.history;

import java.util.List;

/**
 * The progress of a leader's {@link WitnessCheck}.
 *
 * @param awaitedNodeIds in AWAITING_WITNESSES, the witnesses that have neither answered nor been declared destroyed
 * @param awaitedShardIds in AWAITING_WITNESSES, the shards to which the directory assigns a range of this one, and that
 *     have not answered
 * @param conflictingNodeIds the witnesses that know a committed position which the shard lacks
 */
public record WitnessStatus(
        WitnessCheckState state,
        List<Integer> awaitedNodeIds,
        List<Integer> awaitedShardIds,
        List<Integer> conflictingNodeIds) {
    public static final WitnessStatus NONE =
            new WitnessStatus(WitnessCheckState.CHECKED, List.of(), List.of(), List.of());

    /** Returns whether the shard serves nothing. */
    public boolean suspended() {
        return state != WitnessCheckState.CHECKED;
    }
}
