package io.hotshard.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.CallFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Queues one shard's calls and sends them to its leader in batches. A batch leaves at once if the shard has no
 * unanswered calls or a frame is full, and otherwise once per interval of the shard, but at most once per
 * batchInterval. Sending never depends on a reply, because a parked call can stay unanswered for long.
 */
final class ShardRoute {
    /** An attempt that is unanswered for this long is assumed lost. */
    static final long ATTEMPT_TIMEOUT_NS = MILLISECONDS.toNanos(3_000);
    /** Below ATTEMPT_TIMEOUT_NS, so that a backlogged shard refuses an attempt before the client repeats it. */
    private static final int MAX_QUEUE_TIMEOUT_MS = 2_000;
    /** With one more call of the largest size, a frame is still below Frames.MAX_CLIENT_FRAME_BYTES. */
    private static final int TARGET_FRAME_BYTES = 64 * 1024;

    private static final long UNWRITABLE_DELAY_NS = MILLISECONDS.toNanos(1);

    private final int shardId;
    private final int maxCallsPerFrame;
    private final long batchIntervalNs;
    private final ByteWriter frameWriter;
    private final List<Queue<PendingCall<?>>> queuesByPriority = new ArrayList<>();
    private final RetryBudget retryBudget = new RetryBudget();
    private LeaderTracker tracker;
    private int queuedCount;
    private int inFlightCount;
    private long latestDeadlineNs;
    private long lastBatchTimeNs;
    /** As the shard last advertised it. */
    private long shardBatchIntervalNs;

    private long lastReplyTimeNs;
    private @Nullable NodeConnection lastKnownLeader;
    /** When to take back the calls that former leaders have not answered. */
    private long reclaimTimeNs = Long.MAX_VALUE;
    /** Whether {@link RoutingTable} polls this route. */
    boolean active;

    /** Routes share frameWriter, which holds nothing between calls. */
    ShardRoute(int shardId, LeaderTracker tracker, ClientOptions options, ByteWriter frameWriter) {
        this.shardId = shardId;
        this.tracker = tracker;
        this.maxCallsPerFrame = options.maxCallsPerFrame();
        this.batchIntervalNs = options.batchInterval().toNanos();
        this.frameWriter = frameWriter;
        while (queuesByPriority.size() < Priority.values().length) {
            queuesByPriority.add(new ArrayDeque<>());
        }
    }

    LeaderTracker getTracker() {
        return tracker;
    }

    void setTracker(LeaderTracker newTracker) {
        tracker = newTracker;
    }

    RetryBudget getRetryBudget() {
        return retryBudget;
    }

    void setShardBatchIntervalUs(int intervalUs) {
        shardBatchIntervalNs = intervalUs * 1000L;
    }

    boolean hasCalls() {
        return queuedCount > 0 || inFlightCount > 0;
    }

    void enqueueCall(PendingCall<?> call) {
        call.shardId = shardId;
        getQueue(call.getPriority()).add(call);
        queuedCount++;
        latestDeadlineNs = Math.max(latestDeadlineNs, call.deadlineNs);
    }

    /** Moves the queued calls that match filter to removedCalls. */
    void removeQueuedCalls(Predicate<PendingCall<?>> filter, List<PendingCall<?>> removedCalls) {
        int initialSize = removedCalls.size();
        for (Queue<PendingCall<?>> queue : queuesByPriority) {
            queue.removeIf(call -> filter.test(call) && removedCalls.add(call));
        }
        queuedCount -= removedCalls.size() - initialSize;
    }

    void recordReply(NodeConnection node, long nowNs) {
        inFlightCount--;
        lastReplyTimeNs = nowNs;
        if (node == tracker.getLeader()) {
            tracker.recordLeaderReply(nowNs);
        }
    }

    /** Stops waiting for the reply to call, which has been removed from its connection. It may still execute. */
    void abandonAttempt(PendingCall<?> call) {
        inFlightCount--;
        call.outcome = Outcome.UNKNOWN;
    }

    /** Sends what is due. Returns when to call it again. */
    long poll(long nowNs, int searchCount) {
        long wakeTimeNs = tracker.poll(nowNs, searchCount);
        NodeConnection leader = tracker.getLeader();
        if (leader == null || !leader.isReady()) {
            return wakeTimeNs;
        }
        reclaimCalls(leader, nowNs);
        if (queuedCount > 0) {
            wakeTimeNs = Math.min(wakeTimeNs, sendBatch(leader, nowNs));
        }
        return Math.min(wakeTimeNs, reclaimTimeNs);
    }

    /** A former leader that still replies gets time to refuse its calls, which keeps their outcomes definite. */
    private void reclaimCalls(NodeConnection leader, long nowNs) {
        if (leader != lastKnownLeader) {
            lastKnownLeader = leader;
            reclaimTimeNs = Math.min(reclaimTimeNs, lastReplyTimeNs + LeaderTracker.SILENCE_NS);
        }
        if (nowNs < reclaimTimeNs) {
            return;
        }
        reclaimTimeNs = Long.MAX_VALUE;
        for (NodeConnection node : tracker.getNodes()) {
            if (node != leader) {
                for (PendingCall<?> call : node.getCalls().removeCalls(candidate -> candidate.shardId == shardId)) {
                    abandonAttempt(call);
                    enqueueCall(call);
                }
            }
        }
    }

    private long sendBatch(NodeConnection leader, long nowNs) {
        if (inFlightCount > 0 && queuedCount < maxCallsPerFrame && nowNs < getNextBatchTimeNs()) {
            return getNextBatchTimeNs();
        }
        lastBatchTimeNs = nowNs;
        while (queuedCount > 0) {
            if (leader.getCalls().isExhausted()) {
                leader.closeConnection("the call IDs are exhausted");
                return nowNs;
            }
            if (!leader.isWritable()) {
                return nowNs + UNWRITABLE_DELAY_NS;
            }
            Priority priority = selectPriority();
            sendFrame(leader, priority, getQueue(priority), nowNs);
        }
        return Long.MAX_VALUE;
    }

    /**
     * A lost attempt keeps its precedence over later calls. Otherwise a new leader would serve no purchase before all
     * refunds.
     */
    private Priority selectPriority() {
        PendingCall<?> highCall = getQueue(Priority.HIGH).peek();
        PendingCall<?> normalCall = getQueue(Priority.NORMAL).peek();
        if (highCall == null || normalCall == null) {
            return highCall == null ? Priority.NORMAL : Priority.HIGH;
        }
        boolean hasPrecedence = normalCall.outcome == Outcome.UNKNOWN && normalCall.deadlineNs < highCall.deadlineNs;
        return hasPrecedence ? Priority.NORMAL : Priority.HIGH;
    }

    private Queue<PendingCall<?>> getQueue(Priority priority) {
        return queuesByPriority.get(priority.ordinal());
    }

    /**
     * A batch leaves when the shard's replies arrive, so it reaches the shard at the same point of each of its
     * intervals, and its packet carries the TCP acknowledgement. The timer is a little late, to let those replies come
     * first.
     */
    private long getNextBatchTimeNs() {
        boolean answered = lastReplyTimeNs >= lastBatchTimeNs + shardBatchIntervalNs / 2;
        return lastBatchTimeNs + Math.max(batchIntervalNs, answered ? 0 : shardBatchIntervalNs * 5 / 4);
    }

    private void sendFrame(NodeConnection leader, Priority priority, Queue<PendingCall<?>> queue, long nowNs) {
        if (queue.peek() instanceof ExportCall export) {
            startAttempt(queue.remove(), leader, nowNs);
            leader.sendFrame(export.encodeAttempt());
            return;
        }
        long timeoutMs = Math.min(MAX_QUEUE_TIMEOUT_MS, NANOSECONDS.toMillis(latestDeadlineNs - nowNs));
        frameWriter.clear();
        CallFrame.writeHeader(frameWriter, shardId, priority, (int) Math.max(1, timeoutMs));
        int callCount = 0;
        while (callCount++ < maxCallsPerFrame
                && frameWriter.getLength() < TARGET_FRAME_BYTES
                && queue.peek() instanceof FunctionCall<?> call) {
            startAttempt(queue.remove(), leader, nowNs);
            call.writeAttempt(frameWriter);
        }
        leader.sendFrame(frameWriter.toByteArray());
    }

    private void startAttempt(PendingCall<?> call, NodeConnection leader, long nowNs) {
        queuedCount--;
        inFlightCount++;
        call.retryTimeNs = nowNs + ATTEMPT_TIMEOUT_NS;
        leader.getCalls().addCall(call);
    }
}
