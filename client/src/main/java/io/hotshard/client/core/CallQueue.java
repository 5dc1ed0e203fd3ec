package io.hotshard.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.protocol.StreamStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The unsent calls of one priority to one shard. Those that a burst leaves behind for lack of credit are the backlog,
 * which serves partitions round-robin. While a few partitions make up the backlog, the calls of all others overtake it.
 * A client of a large crowd has too short a backlog to show that, so calls also overtake those of a {@link DominantPartition}.
 *
 * <p>A backlog is served in order, however large, unless it gains calls while the shard reports overload. The newest calls are
 * then sent first, since they have the most time left, and any that has waited OVERLOAD_WAIT_NS is refused. That lasts
 * until the backlog is empty or the shard's overload ends. An outage does not count as waiting.
 */
final class CallQueue {
    private static final long OVERLOAD_WAIT_NS = MILLISECONDS.toNanos(100);

    /** NORMAL calls are the usual cause of a shard's overload, so HIGH calls must show their own by waiting longer. */
    private static final long HIGH_PRIORITY_DETECTION_WAIT_NS = MILLISECONDS.toNanos(1_000);
    /** A backlog that still grows at this wait is shed even if it is too small for the shard to report overload. */
    private static final long MAX_DETECTION_WAIT_NS = MILLISECONDS.toNanos(5_000);
    /** A call in the backlog is sent only if enough time remains for its reply. This much is always enough. */
    private static final long MAX_REPLY_ALLOWANCE_NS = MILLISECONDS.toNanos(500);
    /** In a thinner backlog no partition is hot, and overtaking would starve it. */
    private static final int MIN_CALLS_PER_HOT_PARTITION = 4;

    /** More than this are a backlog of their own, which must be shed. */
    private static final int MAX_QUIET_CALL_COUNT = 4;

    private final long overloadDetectionWaitNs;
    /** Calls whose attempt was lost, as in a failover. They have waited longest, so they precede all others. */
    private final Queue<PendingCall<?>> lostCalls = new ArrayDeque<>(0);
    /** The calls that overtake those of the dominant partition. They never join the backlog. */
    private final Queue<PendingCall<?>> quietCalls = new ArrayDeque<>(0);
    /** The other calls since the last burst, except those that joined the backlog. */
    private final Queue<PendingCall<?>> newCalls = new ArrayDeque<>();

    private final Map<Long, Deque<PendingCall<?>>> backlogsByPartition = new HashMap<>();
    private final Queue<Deque<PendingCall<?>>> serviceOrder = new ArrayDeque<>();
    private final DominantPartition dominantPartition = new DominantPartition();
    private int callCount;
    private int peakCallCount;
    private int unreportedRefusalCount;
    private boolean hasGainedCalls;
    /** The wait that starts shedding during this burst. */
    private long detectionWaitNs;

    private boolean shardOverloaded;
    private boolean shedding;
    /** A moving average of the time from sending a call to its reply. */
    private long replyTimeNs;

    private long serviceDurationNs;

    CallQueue(Priority priority) {
        overloadDetectionWaitNs = priority == Priority.HIGH ? HIGH_PRIORITY_DETECTION_WAIT_NS : OVERLOAD_WAIT_NS;
    }

    int getCallCount() {
        return callCount;
    }

    /** Returns how many of the next calls overtake a backlog, and so may use the reserve credit. */
    int countOvertakingCalls() {
        return quietCalls.size() + (serviceOrder.isEmpty() ? 0 : newCalls.size());
    }

    /** Returns the number of calls refused since the last call of this method. */
    int takeRefusalCount() {
        int refusalCount = unreportedRefusalCount;
        unreportedRefusalCount = 0;
        return refusalCount;
    }

    void addCall(PendingCall<?> call, long nowNs) {
        call.queuedNs = nowNs;
        if (callCount == 0) {
            peakCallCount = 0;
            shedding = false;
        }
        if (call.outcome == Outcome.UNKNOWN) {
            lostCalls.add(call);
        } else if (dominantPartition.recordCall(call.getPartitionHash()) && canOvertakeDominantPartition(call)) {
            quietCalls.add(call);
        } else if (serviceOrder.isEmpty() || canOvertakeBacklog(call)) {
            newCalls.add(call);
        } else {
            addToBacklog(call);
        }
        callCount++;
        hasGainedCalls = true;
    }

    /** Reports that status has credit for a burst. */
    void beginBurst(StreamStatus status) {
        serviceDurationNs = MILLISECONDS.toNanos(status.serviceDurationMs());
        if (shardOverloaded && !status.overloaded()) {
            shedding = false;
        }
        shardOverloaded = status.overloaded();
        if (shardOverloaded && hasGainedCalls) {
            detectionWaitNs = overloadDetectionWaitNs;
        } else {
            detectionWaitNs = callCount > peakCallCount ? MAX_DETECTION_WAIT_NS : Long.MAX_VALUE;
        }
        hasGainedCalls = false;
        peakCallCount = Math.max(peakCallCount, callCount);
    }

    /** Returns the next call to send, after moving any that have waited too long to refusedCalls. */
    @Nullable
    PendingCall<?> findNextCall(long nowNs, Queue<PendingCall<?>> refusedCalls) {
        if (!lostCalls.isEmpty()) {
            return lostCalls.peek();
        }
        if (!quietCalls.isEmpty()) {
            return quietCalls.peek();
        }
        while (newCalls.isEmpty() && !serviceOrder.isEmpty()) {
            Deque<PendingCall<?>> backlog = serviceOrder.element();
            if (!shouldRefuse(backlog.getFirst(), nowNs)) {
                return shedding ? backlog.getLast() : backlog.getFirst();
            }
            unreportedRefusalCount++;
            refusedCalls.add(backlog.getFirst());
            removeFromBacklog(backlog.getFirst());
        }
        return newCalls.peek();
    }

    /** Removes the call that {@link #findNextCall} returned. */
    void removeNextCall(PendingCall<?> call) {
        if (lostCalls.poll() != null || quietCalls.poll() != null || newCalls.poll() != null) {
            callCount--;
        } else if (removeFromBacklog(call)) {
            serviceOrder.add(serviceOrder.remove());
        }
    }

    /** Removes call if it is queued after a lost attempt. Returns whether it was. */
    boolean removeLostCall(PendingCall<?> call) {
        boolean isRemoved = lostCalls.remove(call);
        callCount -= isRemoved ? 1 : 0;
        return isRemoved;
    }

    void endBurst() {
        while (!newCalls.isEmpty()) {
            addToBacklog(newCalls.remove());
        }
    }

    /** Starts to shed a backlog, unless an outage is its cause. */
    void markOverloaded(StreamStatus status) {
        shedding |= !serviceOrder.isEmpty() && MILLISECONDS.toNanos(status.serviceDurationMs()) > OVERLOAD_WAIT_NS;
    }

    void recordReplyTime(long durationNs) {
        replyTimeNs += (durationNs - replyTimeNs) / 8;
    }

    /** Returns how long a call may wait in queues, so that its reply is likely to arrive within timeoutNs. */
    long computeQueueTimeoutNs(long timeoutNs) {
        return timeoutNs - Math.min(estimateSlowReplyTimeNs(), timeoutNs);
    }

    /** Moves the calls that match filter to removedCalls. */
    void removeCalls(Predicate<PendingCall<?>> filter, List<PendingCall<?>> removedCalls) {
        int initialSize = removedCalls.size();
        Predicate<PendingCall<?>> remover = call -> filter.test(call) && removedCalls.add(call);
        lostCalls.removeIf(remover);
        quietCalls.removeIf(remover);
        newCalls.removeIf(remover);
        serviceOrder.forEach(backlog -> backlog.removeIf(remover));
        serviceOrder.removeIf(Queue::isEmpty);
        backlogsByPartition.values().removeIf(Queue::isEmpty);
        callCount -= removedCalls.size() - initialSize;
    }

    private long estimateSlowReplyTimeNs() {
        return replyTimeNs * 3 / 2;
    }

    private boolean canOvertakeDominantPartition(PendingCall<?> call) {
        return (shardOverloaded || !serviceOrder.isEmpty())
                && quietCalls.size() < MAX_QUIET_CALL_COUNT
                && !backlogsByPartition.containsKey(call.getPartitionHash());
    }

    private boolean canOvertakeBacklog(PendingCall<?> call) {
        return callCount - lostCalls.size() - quietCalls.size() - newCalls.size()
                        >= MIN_CALLS_PER_HOT_PARTITION * serviceOrder.size()
                && !backlogsByPartition.containsKey(call.getPartitionHash());
    }

    /** Decides about a partition's oldest call, and starts shedding if its wait shows overload. */
    private boolean shouldRefuse(PendingCall<?> call, long nowNs) {
        long waitNs = Math.min(nowNs - call.queuedNs, serviceDurationNs);
        long allowanceNs = Math.min(Math.max(2 * waitNs, estimateSlowReplyTimeNs()), serviceDurationNs);
        boolean tooLate = call.deadlineNs - nowNs < Math.min(allowanceNs, MAX_REPLY_ALLOWANCE_NS);
        boolean excess = waitNs > (shedding ? OVERLOAD_WAIT_NS : detectionWaitNs);
        shedding |= excess || (tooLate && shardOverloaded);
        return excess || tooLate;
    }

    private void addToBacklog(PendingCall<?> call) {
        Deque<PendingCall<?>> backlog =
                backlogsByPartition.computeIfAbsent(call.getPartitionHash(), hash -> new ArrayDeque<>(2));
        if (backlog.isEmpty()) {
            serviceOrder.add(backlog);
        }
        backlog.add(call);
    }

    /** Removes the oldest or the newest call of the next partition to be served. Returns whether that has more. */
    private boolean removeFromBacklog(PendingCall<?> call) {
        callCount--;
        Deque<PendingCall<?>> backlog = serviceOrder.element();
        if (call == backlog.getFirst()) {
            backlog.removeFirst();
        } else {
            backlog.removeLast();
        }
        if (backlog.isEmpty()) {
            serviceOrder.remove();
            backlogsByPartition.remove(call.getPartitionHash());
        }
        return !backlog.isEmpty();
    }
}
