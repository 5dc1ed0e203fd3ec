package io.hotshard.engine.admission;

/** The state that all queues of one shard share. */
final class QueueTotals {
    final int shardId;
    final long maxQueuedBytes;
    long queuedBytes;
    int queuedCallCount;
    long refusedCallCount;

    QueueTotals(int shardId, long maxQueuedBytes) {
        this.shardId = shardId;
        this.maxQueuedBytes = maxQueuedBytes;
    }
}
