package io.hotshard.engine.scheduling;

import io.hotshard.api.ScheduledCall;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Has a {@link DueCallQueue} for each partition whose due calls wait, and decides which queue is next. No memory is kept per
 * call. See journal/design/scheduled-calls.md.
 */
final class DueCallQueues {
    /** Each queue skips the rows of the others. Further partitions share one queue. */
    private static final int MAX_PARTITION_QUEUE_COUNT = 256;

    /** A queue is new until it has started this many paced calls. */
    private static final int MAX_NEW_QUEUE_START_COUNT = 4;

    private static final long QUANTUM_NS = 5_000_000;

    private final Long2ObjectHashMap<DueCallQueue> queuesByPartitionHash = new Long2ObjectHashMap<>();
    private final PartitionFilter sharingPartitions = new PartitionFilter();

    /** All queues but the suspended ones, in round-robin order. */
    private final SequencedSet<DueCallQueue> activeQueues = new LinkedHashSet<>();

    private final SequencedSet<DueCallQueue> newQueues = new LinkedHashSet<>();
    /** The queues whose first call may have a permit. */
    private final SequencedSet<DueCallQueue> permitCandidates = new LinkedHashSet<>();

    private final Set<DueCallQueue> suspendedQueues = new LinkedHashSet<>();
    private @Nullable DueCallQueue sharedQueue;

    @Nullable
    DueCallQueue findQueue(long partitionHash) {
        DueCallQueue queue = queuesByPartitionHash.get(partitionHash);
        return queue == null && sharingPartitions.containsPartition(partitionHash) ? sharedQueue : queue;
    }

    boolean canAddPartitionQueue() {
        return queuesByPartitionHash.size() < MAX_PARTITION_QUEUE_COUNT;
    }

    boolean isShared(DueCallQueue queue) {
        return queue == sharedQueue;
    }

    /** Returns whether {@link #addCall} would put a call of partitionHash in the queue that partitions share. */
    boolean needsSharedQueue(long partitionHash) {
        DueCallQueue queue = findQueue(partitionHash);
        return queue == null ? !canAddPartitionQueue() : isShared(queue);
    }

    /** Returns the queue that now has the call. See {@link DueCallQueue#addCall}. */
    DueCallQueue addCall(ScheduledCall key, long partitionHash, boolean isOrdered) {
        DueCallQueue queue = findQueue(partitionHash);
        if (queue == null) {
            queue = canAddPartitionQueue()
                    ? addPartitionQueue(key, partitionHash)
                    : joinSharedQueue(key, partitionHash);
        }
        queue.addCall(key, isOrdered);
        return queue;
    }

    /** Adds a queue that belongs to no partition. */
    void addQueue(DueCallQueue queue) {
        activeQueues.add(queue);
    }

    void removeQueue(DueCallQueue queue) {
        deactivateQueue(queue);
        if (queue == sharedQueue) {
            sharedQueue = null;
            sharingPartitions.clear();
        } else if (queuesByPartitionHash.get(queue.partitionHash) == queue) {
            queuesByPartitionHash.remove(queue.partitionHash);
        }
    }

    void suspendQueue(DueCallQueue queue) {
        deactivateQueue(queue);
        suspendedQueues.add(queue);
    }

    boolean isSuspended(DueCallQueue queue) {
        return suspendedQueues.contains(queue);
    }

    /** Ends the wait for the partition lock at timeMs. */
    void resumeQueues(long timeMs) {
        suspendedQueues.forEach(queue -> queue.lockExemptTimeMs = timeMs);
        activeQueues.addAll(suspendedQueues);
        permitCandidates.addAll(suspendedQueues);
        suspendedQueues.clear();
    }

    void addPermitCandidate(DueCallQueue queue) {
        if (activeQueues.contains(queue)) {
            permitCandidates.add(queue);
        }
    }

    boolean hasPermitCandidate() {
        return !permitCandidates.isEmpty();
    }

    boolean hasNewQueue() {
        return !newQueues.isEmpty();
    }

    boolean hasActiveQueue() {
        return !activeQueues.isEmpty();
    }

    DueCallQueue takePermitCandidate() {
        return permitCandidates.removeFirst();
    }

    DueCallQueue selectNewQueue() {
        return rotateQueues(newQueues);
    }

    /** Gives all queues equal time. */
    DueCallQueue selectActiveQueue() {
        while (activeQueues.getFirst().creditNs <= 0) {
            rotateQueues(activeQueues).creditNs += QUANTUM_NS;
        }
        return activeQueues.getFirst();
    }

    void countPacedStart(DueCallQueue queue) {
        if (++queue.pacedStartCount == MAX_NEW_QUEUE_START_COUNT) {
            newQueues.remove(queue);
        }
    }

    private DueCallQueue addPartitionQueue(ScheduledCall key, long partitionHash) {
        DueCallQueue queue = new DueCallQueue(partitionHash, key, key, (_, homeHash) -> homeHash == partitionHash);
        queuesByPartitionHash.put(partitionHash, queue);
        activeQueues.add(queue);
        newQueues.add(queue);
        return queue;
    }

    private DueCallQueue joinSharedQueue(ScheduledCall key, long partitionHash) {
        sharingPartitions.addPartition(partitionHash);
        if (sharedQueue == null) {
            sharedQueue = new DueCallQueue(0, key, key, (_, homeHash) -> findQueue(homeHash) == sharedQueue);
            activeQueues.add(sharedQueue);
        }
        return sharedQueue;
    }

    private void deactivateQueue(DueCallQueue queue) {
        activeQueues.remove(queue);
        newQueues.remove(queue);
        permitCandidates.remove(queue);
    }

    /** Moves the first queue to the end, and returns it. */
    private static DueCallQueue rotateQueues(SequencedSet<DueCallQueue> queues) {
        DueCallQueue queue = queues.getFirst();
        queues.addLast(queue);
        return queue;
    }
}
