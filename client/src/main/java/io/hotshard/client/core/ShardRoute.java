package io.hotshard.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.PositionRuns;
import io.hotshard.protocol.StreamStatus;
import io.hotshard.transport.StreamSender;
import io.hotshard.transport.read.ReadBudget;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Queues one shard's calls and sends them to its leader in bursts of frames, as its {@link StreamSender} permits. A burst
 * to a leader that is not busy leaves at once if the shard has no unanswered calls or a frame is full.
 */
final class ShardRoute {
    /** An attempt that is unanswered for this long is assumed lost. */
    static final long ATTEMPT_TIMEOUT_NS = MILLISECONDS.toNanos(3_000);
    /** Below ATTEMPT_TIMEOUT_NS, so that a backlogged shard refuses an attempt before the client repeats it. */
    private static final int MAX_QUEUE_TIMEOUT_MS = 2_000;
    /** With one more call of the largest size, a frame is still below Frames.MAX_CLIENT_FRAME_BYTES. */
    private static final int TARGET_FRAME_BYTES = 64 * 1024;

    private static final Priority[] PRIORITIES = Priority.values();
    private static final long UNWRITABLE_DELAY_NS = MILLISECONDS.toNanos(1);

    private final int shardId;
    private final int maxCallsPerFrame;
    private final long batchIntervalNs;
    private final ByteWriter frameWriter;
    private final Queue<PendingCall<?>> refusedCalls;
    private final PositionRuns positions = new PositionRuns();
    private final StreamSender stream = new StreamSender();
    private final ReadBudget<FunctionCall<?>> readBudget =
            new ReadBudget<>(() -> stream.getStatus().readLimits(), 0);
    private final List<CallQueue> queuesByPriority =
            Arrays.stream(PRIORITIES).map(CallQueue::new).toList();
    /** Separate, so that purchases do not use up the retries of refunds. */
    private final List<RetryBudget> retryBudgetsByPriority = List.of(new RetryBudget(), new RetryBudget());
    /** Unanswered calls to send again under the same ID, so that the reply to either attempt completes them. */
    private final Queue<FunctionCall<?>> overdueCalls = new ArrayDeque<>();

    private final DestinationTracker tracker;
    private int inFlightCount;
    private long lastBurstTimeNs;
    private long lastReplyTimeNs;
    private long lastAnswerTimeNs = Long.MIN_VALUE;
    private boolean awaitsSharedBurst;
    private @Nullable NodeConnection lastDestination;
    /** When to take back the calls that former leaders have not answered. */
    private long reclaimTimeNs = Long.MAX_VALUE;
    /** Whether {@link RoutingTable} polls this route. */
    boolean active;

    /** The result of the last {@link #poll}. */
    long wakeTimeNs;

    /** Until this time a poll has no effect, unless the route gets an input. */
    long nextPollTimeNs = Long.MIN_VALUE;

    /** Routes share frameWriter, which holds nothing between calls, and refusedCalls, which gets the calls that they shed. */
    ShardRoute(
            int shardId,
            DestinationTracker tracker,
            ClientOptions options,
            ByteWriter frameWriter,
            Queue<PendingCall<?>> refusedCalls) {
        this.shardId = shardId;
        this.tracker = tracker;
        this.maxCallsPerFrame = options.maxCallsPerFrame();
        this.batchIntervalNs = options.batchInterval().toNanos();
        this.frameWriter = frameWriter;
        this.refusedCalls = refusedCalls;
    }

    DestinationTracker getTracker() {
        return tracker;
    }

    ReadBudget<FunctionCall<?>> getReadBudget() {
        return readBudget;
    }

    RetryBudget getRetryBudget(PendingCall<?> call) {
        return retryBudgetsByPriority.get(call.getPriority().ordinal());
    }

    /** Returns whether the replies of any shard on the same connection can make a burst due earlier. */
    boolean awaitsSharedBurst() {
        return awaitsSharedBurst;
    }

    boolean hasCalls() {
        return inFlightCount > 0 || countQueuedCalls() > 0;
    }

    void enqueueCall(PendingCall<?> call, long nowNs) {
        call.shardId = shardId;
        if (call.requiresAdminToken()) {
            tracker.avoidFanInRelays(nowNs);
        }
        getQueue(call.getPriority()).addCall(call, nowNs);
    }

    /** Moves the queued calls that match filter to removedCalls. */
    void removeQueuedCalls(Predicate<PendingCall<?>> filter, List<PendingCall<?>> removedCalls) {
        queuesByPriority.forEach(queue -> queue.removeCalls(filter, removedCalls));
    }

    void markOverloaded() {
        getQueue(Priority.NORMAL).markOverloaded(stream.getStatus());
    }

    void receiveStatus(NodeConnection node, StreamStatus status, long nowNs) {
        if (node == lastDestination) {
            stream.receiveStatus(status, nowNs);
        }
    }

    void handleDisconnect(NodeConnection node, long nowNs) {
        tracker.handleDisconnect(node, nowNs);
        if (node == lastDestination) {
            stream.reset();
        }
    }

    /** Reports a frame without replies, which still shows that node serves the shard. */
    void recordAcknowledgement(NodeConnection node, long nowNs) {
        if (node == tracker.getDestination()) {
            tracker.recordAnswer(nowNs);
            lastAnswerTimeNs = nowNs;
        }
    }

    boolean hasAnswerAfter(long timeNs) {
        return lastAnswerTimeNs > timeNs;
    }

    void recordReply(PendingCall<?> call, NodeConnection node, long nowNs) {
        getQueue(call.getPriority()).recordReplyTime(nowNs - (call.retryTimeNs - ATTEMPT_TIMEOUT_NS));
        inFlightCount--;
        lastReplyTimeNs = nowNs;
        recordAcknowledgement(node, nowNs);
    }

    /** Sends call, which node has not answered, to node again. Returns false if it must be routed anew instead. */
    boolean repeatAttempt(PendingCall<?> call, NodeConnection node) {
        if (node != tracker.getDestination() || !(call instanceof FunctionCall<?> functionCall)) {
            return false;
        }
        call.outcome = Outcome.UNKNOWN;
        overdueCalls.add(functionCall);
        return true;
    }

    /** Stops waiting for the reply to call, which has been removed from its connection. It may still execute. */
    void abandonAttempt(PendingCall<?> call) {
        inFlightCount--;
        call.outcome = Outcome.UNKNOWN;
    }

    /** Removes call, whose superseded attempt has a result. Returns false if it is neither in flight nor queued. */
    boolean withdrawCall(PendingCall<?> call) {
        for (NodeConnection node : tracker.getNodes()) {
            if (node.getCalls().containsCall(call)) {
                node.getCalls().removeCall(call.callId);
                inFlightCount--;
                return true;
            }
        }
        return getQueue(call.getPriority()).removeLostCall(call);
    }

    /** Sends what is due. Returns when to call it again. */
    long poll(long nowNs, int searchCount) {
        long wakeTimeNs = tracker.poll(nowNs, searchCount);
        NodeConnection leader = tracker.getDestination();
        if (leader == null || !leader.isReady()) {
            return wakeTimeNs;
        }
        reclaimCalls(leader, nowNs);
        if (tracker.getDestination() != leader) {
            // A reclaimed export or bulk call has ended the use of a relay.
            return nowNs;
        }
        if (Math.max(getBurstTimeNs(), getSharedBurstTimeNs(leader, nowNs)) <= nowNs) {
            if (leader.getCalls().isExhausted()) {
                leader.closeConnection("the call IDs are exhausted");
                return nowNs;
            }
            sendBurst(leader, nowNs);
        }
        long ownBurstTimeNs = getBurstTimeNs();
        long burstTimeNs = Math.max(ownBurstTimeNs, getSharedBurstTimeNs(leader, nowNs));
        awaitsSharedBurst = burstTimeNs > ownBurstTimeNs;
        wakeTimeNs = Math.min(wakeTimeNs, burstTimeNs > nowNs ? burstTimeNs : nowNs + UNWRITABLE_DELAY_NS);
        return Math.min(wakeTimeNs, reclaimTimeNs);
    }

    /** A former leader that still replies gets time to refuse its calls, which keeps their outcomes definite. */
    private void reclaimCalls(NodeConnection leader, long nowNs) {
        if (leader != lastDestination) {
            lastDestination = leader;
            stream.reset();
            reclaimTimeNs = Math.min(reclaimTimeNs, lastReplyTimeNs + tracker.getDrainTimeoutNs(nowNs));
        }
        if (nowNs < reclaimTimeNs) {
            return;
        }
        reclaimTimeNs = Long.MAX_VALUE;
        for (NodeConnection node : tracker.getNodes()) {
            if (node != leader) {
                for (PendingCall<?> call : node.getCalls().removeCalls(candidate -> candidate.shardId == shardId)) {
                    node.getCalls().addSupersededCall(call);
                    abandonAttempt(call);
                    enqueueCall(call, nowNs);
                }
            }
        }
    }

    private long getSharedBurstTimeNs(NodeConnection node, long nowNs) {
        return tracker.isRelayed()
                ? node.sharedBursts.getBurstTimeNs(stream.getStatus().intervalUs() * 1000L, nowNs)
                : Long.MIN_VALUE;
    }

    private long getBurstTimeNs() {
        int sendableCount =
                countSendableCalls(Priority.HIGH) + countSendableCalls(Priority.NORMAL) + overdueCalls.size();
        if (sendableCount == 0) {
            return countQueuedCalls() == 0 ? Long.MAX_VALUE : stream.getProbeTimeNs();
        }
        // Frames of one call are always full. Their bursts double in size until the receiver answers.
        int fullBurstCount = Math.max(maxCallsPerFrame, stream.countUnackedFrames());
        if (!stream.isReceiverBusy() && (inFlightCount == 0 || sendableCount >= fullBurstCount)) {
            return Long.MIN_VALUE;
        }
        long sendTimeNs =
                countSendableCalls(Priority.HIGH) > 0 ? stream.getHighPrioritySendTimeNs() : stream.getSendTimeNs();
        return Math.max(sendTimeNs, lastBurstTimeNs + batchIntervalNs);
    }

    private void sendBurst(NodeConnection leader, long nowNs) {
        if (!leader.isWritable()) {
            return;
        }
        lastBurstTimeNs = nowNs;
        if (tracker.isRelayed()) {
            leader.sharedBursts.recordBurst(shardId, nowNs);
        }
        stream.beginBurst(nowNs);
        sendOverdueCalls(leader, nowNs);
        for (Priority priority : PRIORITIES) {
            if (countSendableCalls(priority) > 0) {
                getQueue(priority).beginBurst(stream.getStatus());
            }
        }
        PendingCall<?> call = selectNextCall(nowNs);
        if (call == null && countQueuedCalls() > 0) {
            beginFrame(Priority.NORMAL);
            finishFrame(Priority.NORMAL, 0, 0);
        }
        for (; call != null && leader.isWritable(); call = selectNextCall(nowNs)) {
            if (call instanceof ExportCall export) {
                startAttempt(export, leader, nowNs);
                tracker.sendExport(export.encodeAttempt());
            } else {
                sendFrame(leader, call.getPriority(), nowNs);
            }
        }
        queuesByPriority.forEach(CallQueue::endBurst);
    }

    /** They need no credit, since the retry budget limits them. */
    private void sendOverdueCalls(NodeConnection leader, long nowNs) {
        for (FunctionCall<?> call; (call = overdueCalls.poll()) != null; ) {
            if (call.shardId == shardId && leader.getCalls().containsCall(call)) {
                beginFrame(call.getPriority());
                writeAttempt(call);
                finishFrame(call.getPriority(), 1, call.deadlineNs - nowNs);
            }
        }
    }

    /**
     * A lost attempt keeps its precedence over later calls. Otherwise a new leader would serve no purchase before all
     * refunds.
     */
    private @Nullable PendingCall<?> selectNextCall(long nowNs) {
        PendingCall<?> highCall = findSendableCall(Priority.HIGH, nowNs);
        PendingCall<?> normalCall = findSendableCall(Priority.NORMAL, nowNs);
        if (highCall == null || normalCall == null) {
            return highCall == null ? normalCall : highCall;
        }
        boolean hasPrecedence = normalCall.outcome == Outcome.UNKNOWN && normalCall.deadlineNs < highCall.deadlineNs;
        return hasPrecedence ? normalCall : highCall;
    }

    private @Nullable PendingCall<?> findSendableCall(Priority priority, long nowNs) {
        return countSendableCalls(priority) > 0 ? getQueue(priority).findNextCall(nowNs, refusedCalls) : null;
    }

    private int countSendableCalls(Priority priority) {
        CallQueue queue = getQueue(priority);
        return Math.max(
                Math.min(queue.getCallCount(), stream.getCredit(priority)),
                Math.min(queue.countOvertakingCalls(), stream.getCreditWithReserve(priority)));
    }

    private int countQueuedCalls() {
        return getQueue(Priority.HIGH).getCallCount()
                + getQueue(Priority.NORMAL).getCallCount();
    }

    private CallQueue getQueue(Priority priority) {
        return queuesByPriority.get(priority.ordinal());
    }

    private void sendFrame(NodeConnection leader, Priority priority, long nowNs) {
        beginFrame(priority);
        CallQueue queue = getQueue(priority);
        int maxCallCount = Math.min(maxCallsPerFrame, countSendableCalls(priority));
        int callCount = 0;
        long latestDeadlineNs = nowNs;
        while (callCount < maxCallCount
                && frameWriter.getLength() < TARGET_FRAME_BYTES
                && queue.findNextCall(nowNs, refusedCalls) instanceof FunctionCall<?> call) {
            startAttempt(call, leader, nowNs);
            writeAttempt(call);
            latestDeadlineNs = Math.max(latestDeadlineNs, call.deadlineNs);
            callCount++;
        }
        finishFrame(priority, callCount, queue.computeQueueTimeoutNs(latestDeadlineNs - nowNs));
    }

    private void beginFrame(Priority priority) {
        frameWriter.clear();
        CallFrame.writeHeader(frameWriter, shardId, priority, 0);
    }

    private void writeAttempt(FunctionCall<?> call) {
        call.writeAttempt(frameWriter);
        positions.addCall(call.getSeenPosition());
    }

    private void finishFrame(Priority priority, int callCount, long timeoutNs) {
        positions.finishFrame(frameWriter);
        byte[] frame = frameWriter.toByteArray();
        CallFrame.setTimeoutMs(
                frame, (int) Math.max(1, Math.min(MAX_QUEUE_TIMEOUT_MS, NANOSECONDS.toMillis(timeoutNs))));
        CallFrame.setLargeReplyBytes(frame, readBudget.takeLargeReplyBytes());
        stream.stampFrame(
                frame,
                priority,
                callCount,
                countQueuedCalls(),
                getQueue(priority).takeRefusalCount());
        tracker.sendCalls(frame, lastBurstTimeNs);
    }

    private void startAttempt(PendingCall<?> call, NodeConnection leader, long nowNs) {
        getQueue(call.getPriority()).removeNextCall(call);
        inFlightCount++;
        call.retryTimeNs = nowNs + ATTEMPT_TIMEOUT_NS;
        call.lastSentNs = nowNs;
        if (call.carriedGroup != null) {
            call.carriedGroup.markSent(nowNs);
        }
        leader.getCalls().addCall(call);
    }
}
