package io.hotshard.engine.admission;

import io.hotshard.api.Priority;
import io.hotshard.engine.ClientConnection;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import java.util.function.BiConsumer;

/**
 * The calls that wait for the executor, in undecoded frames. Turns are divided at three levels: between priorities
 * here, between partitions in {@link PriorityQueues}, and between connections in {@link FairQueue}. The total is
 * bounded in bytes, and an {@link OverloadDetector} bounds each queue's delay. See journal/admission.md.
 */
public final class AdmissionQueue {
    /** High priority gets most turns, but not all. */
    private static final int HIGH_PRIORITY_TURNS = 8;

    /**
     * A new leader ignores priorities for this long. The retries that it gets have already waited through an outage.
     */
    private static final long ARRIVAL_ORDER_PERIOD_NS = 500_000_000;

    private static final long GRACE_PERIOD_NS = 3_000_000_000L;
    private static final int MIN_BACKLOG_CALLS = 1000;

    /** Starts the current call of frame, and returns whether another may follow in this turn. */
    @FunctionalInterface
    public interface CallHandler {
        boolean startCall(ClientConnection connection, CallFrame frame, long arrivalNs);
    }

    private final QueueTotals totals;
    private final PriorityQueues highPriority;
    private final PriorityQueues normalPriority;
    private int consecutiveHighPriorityTurns;
    private long intervalStartNs;
    private int callCountAtIntervalStart;
    private long refusedCountAtIntervalStart;
    private long arrivalOrderEndNs = Long.MIN_VALUE;

    public AdmissionQueue(int shardId, long maxQueuedBytes, BiConsumer<ClientConnection, byte[]> refusalSender) {
        this.totals = new QueueTotals(shardId, maxQueuedBytes, refusalSender);
        this.highPriority = new PriorityQueues(totals);
        this.normalPriority = new PriorityQueues(totals);
    }

    public boolean isEmpty() {
        return totals.queuedCallCount == 0;
    }

    public int getQueuedCallCount() {
        return totals.queuedCallCount;
    }

    /** Returns whether a single partition has a large backlog. */
    public boolean hasHotBacklog() {
        return totals.queuedCallCount >= OverloadDetector.LARGE_BACKLOG_CALLS && normalPriority.hasHotBacklog();
    }

    public long getRefusedCallCount() {
        return totals.refusedCallCount;
    }

    /** Queues or refuses each call of frame. A malformed frame throws, and changes nothing. */
    public void offerFrame(ClientConnection connection, byte[] frame, long nowNs) {
        QueuedFrame queued = new QueuedFrame(frame, nowNs);
        if (queued.remainingCallCount > 0) {
            boolean isPreferred = queued.calls.getPriority() == Priority.HIGH && nowNs >= arrivalOrderEndNs;
            (isPreferred ? highPriority : normalPriority).offerFrame(connection, queued);
        }
    }

    /** Starts up to maxCallCount calls of one frame, or refuses the frame. Returns the number of calls. */
    public int serveTurn(int maxCallCount, long nowNs, CallHandler handler) {
        return selectPriority().serveTurn(maxCallCount, nowNs, handler);
    }

    /**
     * Serves the next 3 s of backlog instead of shedding it, unless calls come near their timeouts. A new leader's
     * first backlog consists of a failover's retries or the start of a sale, and meets cold caches and code, so the
     * rate at which it is first served is not the shard's capacity.
     */
    public void startTerm(long nowNs) {
        arrivalOrderEndNs = nowNs + ARRIVAL_ORDER_PERIOD_NS;
        totals.remainingGraceNs = GRACE_PERIOD_NS;
    }

    /** Looks for overload. Call it regularly, also while the queue is empty. */
    public void advanceTime(long nowNs) {
        long elapsedNs = nowNs - intervalStartNs;
        if (elapsedNs >= OverloadDetector.INTERVAL_NS) {
            intervalStartNs = nowNs;
            updateGrace(elapsedNs);
            highPriority.closeInterval(elapsedNs);
            normalPriority.closeInterval(elapsedNs);
        }
    }

    public void refuseAll(CallError error) {
        byte[] refusal = error.encodeReply();
        highPriority.refuseAll(refusal);
        normalPriority.refuseAll(refusal);
    }

    /**
     * Time without a growing backlog or a refusal restores the grace. A shard near its capacity falls behind whenever
     * its host slows down, and then catches up sooner than refused calls would return.
     */
    private void updateGrace(long elapsedNs) {
        boolean growing = totals.queuedCallCount >= Math.max(MIN_BACKLOG_CALLS, callCountAtIntervalStart);
        boolean spending = growing || totals.refusedCallCount > refusedCountAtIntervalStart;
        totals.remainingGraceNs =
                Math.clamp(totals.remainingGraceNs + (spending ? -elapsedNs : elapsedNs), 0, GRACE_PERIOD_NS);
        callCountAtIntervalStart = totals.queuedCallCount;
        refusedCountAtIntervalStart = totals.refusedCallCount;
    }

    private PriorityQueues selectPriority() {
        if (!highPriority.isEmpty()
                && (normalPriority.isEmpty() || consecutiveHighPriorityTurns++ < HIGH_PRIORITY_TURNS)) {
            return highPriority;
        }
        consecutiveHighPriorityTurns = 0;
        return normalPriority;
    }
}
