package io.hotshard.engine.history;

/**
 * Lost transactions on which another shard has acted, so that they can be applied there only.
 *
 * @param recoveryEpoch that of the leader that found the loss
 * @param firstId at most the first lost transaction ID
 * @param lastId the last one that peerShardId has seen committed
 */
public record AcceptedLoss(int peerShardId, long recoveryEpoch, long firstId, long lastId) {}
