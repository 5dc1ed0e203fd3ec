package io.hotshard.cluster.node;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.cluster.directory.ClusterState;

/**
 * The identity and the settings of one node.
 *
 * @param initialState the first version of the directory
 * @param relayFramesPerSecond the rate above which the frames of many senders are relayed
 * @param slowLeaderPercent how much faster a follower's CPU must be to get the leadership; 0 for never
 */
public record NodeOptions(
        int nodeId,
        ClusterState initialState,
        ShardOptions shardOptions,
        ControlOptions controlOptions,
        int relayFramesPerSecond,
        int slowLeaderPercent) {
    public static final int DEFAULT_SLOW_LEADER_PERCENT = 25;
}
