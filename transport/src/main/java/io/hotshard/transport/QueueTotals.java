package io.hotshard.transport;

/** The state that all queues of one receiver share. */
final class QueueTotals {
    final AnswerScheduler answers;
    long maxQueuedBytes;
    long queuedBytes;
    int queuedCallCount;
    long refusedCallCount;

    QueueTotals(long maxQueuedBytes, AnswerScheduler answers) {
        this.maxQueuedBytes = maxQueuedBytes;
        this.answers = answers;
    }
}
