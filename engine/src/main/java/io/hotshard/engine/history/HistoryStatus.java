package io.hotshard.engine.history;

import java.util.List;

/**
 * How a leader's history compares with those of the shards with which its shard has exchanged frames, and with its
 * witnesses' records.
 *
 * @param conflictingShardIds the shards that depend on history that this one has lost
 * @param uncheckedShardIds the shards for which this leader has no result yet
 * @param lacksClientPosition whether a client has recently claimed to have seen a commit that the shard lacks
 * @param acceptedLosses the latest one for each shard, of any recovery
 * @param peerRecoveries the recent recoveries of other shards that this leader has seen
 */
public record HistoryStatus(
        List<Integer> conflictingShardIds,
        List<Integer> uncheckedShardIds,
        WitnessStatus witnesses,
        boolean lacksClientPosition,
        List<AcceptedLoss> acceptedLosses,
        List<PeerRecovery> peerRecoveries) {
    /** The status of a replica that is not serving. */
    public static final HistoryStatus NONE =
            new HistoryStatus(List.of(), List.of(), WitnessStatus.NONE, false, List.of(), List.of());
}
