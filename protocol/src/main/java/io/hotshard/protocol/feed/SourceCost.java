package io.hotshard.protocol.feed;

/** How much serving a consumer on a replica can delay commits, in ascending order. */
public enum SourceCost {
    FOLLOWER,
    LEADER,
    /** Any replica on the node of a hot leader. */
    HOT_NODE
}
