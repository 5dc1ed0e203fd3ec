package io.hotshard.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.hotshard.protocol.StreamStatus;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The unsent calls of one priority to one shard. Those that a burst leaves behind for lack of credit are the backlog,
 * in which partitions take turns, so that an overloaded one delays only its own calls.
 *
 * <p>A backlog is served, however large, unless it is still growing when its calls have waited MAX_WAIT_NS. That is
 * overload, and calls then wait only OVERLOAD_WAIT_NS, until none has been refused for MAX_WAIT_NS. An outage counts toward neither.
 */
final class CallQueue {
    private static final long MAX_WAIT_NS = MILLISECONDS.toNanos(1_000);
    /** The usual cause of a small backlog is uncompiled code, after which it is cleared at once. */
    private static final long SMALL_BACKLOG_MAX_WAIT_NS = MILLISECONDS.toNanos(5_000);

    /** A large backlog that still grows at this age is overload even if it grows slowly. */
    private static final long LASTING_BACKLOG_NS = MILLISECONDS.toNanos(3_000);

    /** Replaces MAX_WAIT_NS in a lasting backlog, and for a call that is near its timeout. */
    private static final long MIN_DETECTION_WAIT_NS = MILLISECONDS.toNanos(200);

    private static final long OVERLOAD_WAIT_NS = MILLISECONDS.toNanos(100);
    /** A call in the backlog is sent only if enough time remains for its reply. This much is always enough. */
    private static final long MAX_REPLY_ALLOWANCE_NS = MILLISECONDS.toNanos(500);

    /** Empty while there is a backlog. */
    private final Queue<PendingCall<?>> newCalls = new ArrayDeque<>();

    private final Map<Long, Queue<PendingCall<?>>> backlogsByPartition = new HashMap<>();
    private final Queue<Queue<PendingCall<?>>> turnOrder = new ArrayDeque<>();
    private int callCount;
    private int peakCallCount;
    private long backlogStartNs;
    private boolean growing;
    private long detectionWaitNs;
    private long overloadEndNs = Long.MIN_VALUE;
    /** A moving average of the time from sending a call to its reply. */
    private long replyTimeNs;

    private long serviceDurationNs;

    int getCallCount() {
        return callCount;
    }

    void addCall(PendingCall<?> call, long nowNs) {
        call.queuedNs = nowNs;
        if (callCount++ == 0) {
            backlogStartNs = nowNs;
        }
        if (turnOrder.isEmpty()) {
            newCalls.add(call);
        } else {
            addToBacklog(call);
        }
    }

    /** Reports that status has credit for a burst. */
    void beginBurst(StreamStatus status, long nowNs) {
        serviceDurationNs = MILLISECONDS.toNanos(status.serviceDurationMs());
        boolean lasting = Math.min(nowNs - backlogStartNs, serviceDurationNs) > LASTING_BACKLOG_NS;
        long largeBacklogMaxWaitNs = lasting ? MIN_DETECTION_WAIT_NS : MAX_WAIT_NS;
        detectionWaitNs = status.largeBacklog() ? largeBacklogMaxWaitNs : SMALL_BACKLOG_MAX_WAIT_NS;
        growing = callCount > peakCallCount;
        peakCallCount = Math.max(peakCallCount, callCount);
    }

    /** Returns the next call to send, after moving any that have waited too long to refusedCalls. */
    @Nullable
    PendingCall<?> findNextCall(long nowNs, Queue<PendingCall<?>> refusedCalls) {
        while (!turnOrder.isEmpty()) {
            PendingCall<?> call = turnOrder.element().element();
            if (!shouldRefuse(call, nowNs)) {
                return call;
            }
            refusedCalls.add(removeFromBacklog());
        }
        return newCalls.peek();
    }

    /** Removes the call that {@link #findNextCall} returned. */
    void removeNextCall() {
        Queue<PendingCall<?>> backlog = turnOrder.peek();
        if (backlog == null) {
            callCount--;
            newCalls.remove();
        } else {
            removeFromBacklog();
            if (!backlog.isEmpty()) {
                turnOrder.add(turnOrder.remove());
            }
        }
    }

    void endBurst() {
        while (!newCalls.isEmpty()) {
            addToBacklog(newCalls.remove());
        }
        if (callCount == 0) {
            peakCallCount = 0;
        }
    }

    /** Treats a backlog as overload, unless an outage is its cause. */
    void markOverloaded(StreamStatus status, long nowNs) {
        if (!turnOrder.isEmpty() && MILLISECONDS.toNanos(status.serviceDurationMs()) > OVERLOAD_WAIT_NS) {
            overloadEndNs = nowNs + MAX_WAIT_NS;
        }
    }

    void recordReplyTime(long durationNs) {
        replyTimeNs += (durationNs - replyTimeNs) / 8;
    }

    /** Moves the calls that match filter to removedCalls. */
    void removeCalls(Predicate<PendingCall<?>> filter, List<PendingCall<?>> removedCalls) {
        int initialSize = removedCalls.size();
        Predicate<PendingCall<?>> remover = call -> filter.test(call) && removedCalls.add(call);
        newCalls.removeIf(remover);
        turnOrder.forEach(backlog -> backlog.removeIf(remover));
        turnOrder.removeIf(Queue::isEmpty);
        backlogsByPartition.values().removeIf(Queue::isEmpty);
        callCount -= removedCalls.size() - initialSize;
    }

    /** Decides about a call in the backlog, and starts or extends an overload if its refusal shows one. */
    private boolean shouldRefuse(PendingCall<?> call, long nowNs) {
        long waitNs = Math.min(nowNs - call.queuedNs, serviceDurationNs);
        long allowanceNs = Math.min(Math.max(2 * waitNs, replyTimeNs * 3 / 2), serviceDurationNs);
        boolean tooLate = call.deadlineNs - nowNs < Math.min(allowanceNs, MAX_REPLY_ALLOWANCE_NS);
        boolean excess = nowNs < overloadEndNs
                ? waitNs > OVERLOAD_WAIT_NS
                : growing && waitNs > (tooLate ? MIN_DETECTION_WAIT_NS : detectionWaitNs);
        if (excess) {
            overloadEndNs = nowNs + MAX_WAIT_NS;
        }
        return excess || tooLate;
    }

    private void addToBacklog(PendingCall<?> call) {
        Queue<PendingCall<?>> backlog =
                backlogsByPartition.computeIfAbsent(call.getPartitionHash(), hash -> new ArrayDeque<>(2));
        if (backlog.isEmpty()) {
            turnOrder.add(backlog);
        }
        backlog.add(call);
    }

    private PendingCall<?> removeFromBacklog() {
        callCount--;
        PendingCall<?> call = turnOrder.element().remove();
        if (turnOrder.element().isEmpty()) {
            turnOrder.remove();
            backlogsByPartition.remove(call.getPartitionHash());
        }
        return call;
    }
}
