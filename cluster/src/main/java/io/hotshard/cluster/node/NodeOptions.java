package io.hotshard.cluster.node;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.cluster.directory.ClusterState;

/**
 * The identity and the settings of one node.
 *
 * @param initialState the first version of the directory
 * @param relayFramesPerSecond the rate above which the frames of many senders are relayed
 */
public record NodeOptions(
        int nodeId,
        ClusterState initialState,
        ShardOptions shardOptions,
        ControlOptions controlOptions,
        int relayFramesPerSecond) {}
