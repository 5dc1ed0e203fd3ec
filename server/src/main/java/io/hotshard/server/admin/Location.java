package io.hotshard.server.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a partition lives. leaderNodeId is null while its shard has no leader. */
public record Location(int shardId, @Nullable Integer leaderNodeId, List<Integer> replicaNodeIds) {}
