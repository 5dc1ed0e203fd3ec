package io.hotshard.client.core;

import java.util.List;

/**
 * A shard whose requests have failed for longer than an election.
 *
 * @param sourceNodeIds its replicas, except those that have reported that they lack the next changes
 * @param hasWithheldChanges whether the consumer withholds changes of any shard for an overdue loan. Another node would
 *     have to find them in a log that keeps growing, and can expire.
 */
public record UnreadableShard(int shardId, List<Integer> sourceNodeIds, boolean hasWithheldChanges) {}
