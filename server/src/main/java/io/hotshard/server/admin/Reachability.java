package io.hotshard.server.admin;

import java.util.Set;

/** The data shards that serve and the nodes that answer, according to a recent survey that one node has made. */
public record Reachability(Set<Integer> servingShardIds, Set<Integer> reachableNodeIds) {}
