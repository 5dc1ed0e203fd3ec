package io.hotshard.engine.scheduling;

import io.hotshard.api.ScheduledCall;
import io.hotshard.engine.call.DueCall;
import io.hotshard.engine.call.DueCall.Admission;
import io.hotshard.engine.scheduling.DueCallCursor.Row;
import io.hotshard.engine.scheduling.DueCallCursor.RowFilter;
import io.hotshard.storage.rows.RowStore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the due call that starts next. One cursor reads each row when it is due, whatever the pace. A call with a reserved
 * permit then starts, and any other joins its partition's queue, so a backlog delays only its own partition.
 */
final class DueCallDispatcher {
    /** Once the cursor is this late, it queues a partition's consecutive calls, to reach those of the others. */
    private static final long MAX_CURSOR_LAG_MS = 50;

    /** Stands for a call's work outside its execution: the log, the followers and the deletion of its row. */
    private static final long CALL_COST_NS = 4_000;
    /** A loan costs two commits on the lender's replicas. */
    private static final long LOAN_COST_NS = 36_000;

    private static final long SKIPPED_ROW_COST_NS = 100;

    /** Bounds how long slow calls can delay a new queue. */
    private static final long MAX_NEW_QUEUE_DELAY_NS = 500_000_000;

    private final Supplier<RowStore> rows;
    private final ReservedPermits reservedPermits;
    private final RowFilter startFilter;

    /** Is charged for all calls without a permit. */
    private final DueCallPacer pacer = new DueCallPacer();
    /** Lets new queues use half of the pace in advance, so that they do not wait for the debt of a backlog. */
    private final DueCallPacer newQueuePacer = new DueCallPacer();
    /** Limits the loans of calls with reserved permits. */
    private final DueCallPacer reservedLoanPacer = new DueCallPacer();

    private DueCallCursor cursor = new DueCallCursor(DueCallCursor.FIRST_KEY);
    private DueCallQueues queues = new DueCallQueues();
    private RetrySchedule retries = new RetrySchedule();
    private @Nullable DueCallQueue retryQueue;
    private long previousHomeHash;
    private boolean prefersCursor;
    private boolean allowsOvertaking = true;

    /** No row starts unless startFilter accepts it. */
    DueCallDispatcher(Supplier<RowStore> rows, ReservedPermits reservedPermits, RowFilter startFilter) {
        this.rows = rows;
        this.reservedPermits = reservedPermits;
        this.startFilter = startFilter;
    }

    RetrySchedule getRetries() {
        return retries;
    }

    void setOvertakingAllowed(boolean isAllowed) {
        allowsOvertaking = isAllowed;
    }

    void rewind() {
        cursor = new DueCallCursor(DueCallCursor.FIRST_KEY);
        queues = new DueCallQueues();
        retries = new RetrySchedule();
        retryQueue = null;
    }

    void includeKey(ScheduledCall key) {
        cursor.includeKey(key);
    }

    /** Lets one more of the partition's queued calls start, so that no rate of clients' calls outruns the pace. */
    void addPermit(long partitionHash) {
        DueCallQueue queue = queues.findQueue(partitionHash);
        if (queue != null) {
            queue.addPermit();
            queues.addPermitCandidate(queue);
        }
    }

    /** Returns the monotonic time from which {@link #takeCall} has work, or Long.MAX_VALUE if nothing is due at timeMs. */
    long getNextStartNs(long timeMs) {
        if (cursor.getNextDueMs() <= timeMs || retries.getNextPassMs() <= timeMs || queues.hasPermitCandidate()) {
            return Long.MIN_VALUE;
        }
        return Math.min(
                queues.hasNewQueue() ? newQueuePacer.getNextStartNs() : Long.MAX_VALUE,
                queues.hasActiveQueue() ? pacer.getNextStartNs() : Long.MAX_VALUE);
    }

    /** Returns the next call, or null after a bounded search. */
    @Nullable
    DueCall takeCall(long timeMs, long nowNs) {
        if (retries.getNextPassMs() <= timeMs) {
            startRetryPass();
        }
        boolean isCursorDue = cursor.getNextDueMs() <= timeMs;
        prefersCursor = !prefersCursor;
        if (isCursorDue && prefersCursor) {
            return takeUnreadCall(timeMs);
        }
        if (queues.hasNewQueue() && newQueuePacer.getNextStartNs() <= nowNs) {
            return takePacedCall(queues.selectNewQueue(), Admission.NEW_QUEUE_PACE, nowNs);
        }
        if (queues.hasActiveQueue() && pacer.getNextStartNs() <= nowNs) {
            return takePacedCall(queues.selectActiveQueue(), Admission.PACE, nowNs);
        }
        if (queues.hasPermitCandidate()) {
            return takePermittedCall(queues.takePermitCandidate(), timeMs);
        }
        return isCursorDue ? takeUnreadCall(timeMs) : null;
    }

    void chargeExecution(DueCall call, long startNs, long endNs) {
        if (!call.admission.hasPermit()) {
            long costNs = DueCallPacer.computeExecutionCostNs(endNs - startNs) + (call.isParked() ? LOAN_COST_NS : 0);
            chargeCost(
                    call.isRetry ? retryQueue : queues.findQueue(call.partitionHash), call.admission, costNs, startNs);
        }
    }

    /** Returns false, and queues call for a paced start, if its permit does not cover the loan that it needs. */
    boolean tryAdmitLoan(DueCall call, long nowNs) {
        if (call.admission != Admission.RESERVED_PERMIT || call.isParked()) {
            return true;
        }
        if (reservedLoanPacer.getNextStartNs() <= nowNs) {
            reservedLoanPacer.chargeCost(CALL_COST_NS + LOAN_COST_NS, nowNs);
            return true;
        }
        requeueCall(call).requiresPace = true;
        return false;
    }

    /** Starts call again before the later calls of its partition. */
    DueCallQueue requeueCall(DueCall call) {
        return queues.addCall(call.key, call.partitionHash, true);
    }

    /** Keeps call and the later calls of its partition until {@link #resumeQueues}. */
    void suspendPartition(DueCall call) {
        DueCallQueue queue = requeueCall(call);
        if (call.admission.hasPermit()) {
            queue.addPermit();
        }
        queues.suspendQueue(queue);
    }

    void resumeQueues(long timeMs) {
        queues.resumeQueues(timeMs);
    }

    /** The pass covers the rows that have had their first attempt. */
    private void startRetryPass() {
        retries.startPass();
        retryQueue = new DueCallQueue(0, DueCallCursor.FIRST_KEY, cursor.getPosition(), (key, homeHash) -> {
            DueCallQueue queue = queues.findQueue(homeHash);
            return (queue == null || !queue.coversKey(key)) && DueCallCursor.isBefore(key, cursor.getPosition());
        });
        queues.addQueue(retryQueue);
    }

    private @Nullable DueCall takeUnreadCall(long timeMs) {
        Row row = cursor.findRow(
                rows.get(),
                new ScheduledCall(timeMs + 1, Long.MIN_VALUE),
                (key, homeHash) -> startFilter.acceptsRow(key, homeHash) && admitOrQueueCall(key, homeHash, timeMs));
        if (row == null) {
            return null;
        }
        cursor.advancePast(row.key());
        previousHomeHash = row.homeHash();
        DueCall call = new DueCall(row.key(), Admission.RESERVED_PERMIT, row.homeHash());
        call.isLockExempt = queues.needsSharedQueue(row.homeHash());
        return call;
    }

    /** Returns true if the call has taken a reserved permit, and false if it was queued. */
    private boolean admitOrQueueCall(ScheduledCall key, long homeHash, long timeMs) {
        DueCallQueue queue = queues.findQueue(homeHash);
        boolean canStart = queue == null
                ? homeHash != previousHomeHash
                        || timeMs - key.timeMs() <= MAX_CURSOR_LAG_MS
                        || !queues.canAddPartitionQueue()
                : allowsOvertaking && queue.canBeOvertaken(key.timeMs()) && !queues.isSuspended(queue);
        if (canStart && reservedPermits.tryTakePermit(key, homeHash, timeMs)) {
            return true;
        }
        boolean mayBeClientCall = reservedPermits.mayBeClientCall(key, homeHash, timeMs);
        queue = queues.addCall(key, homeHash, mayBeClientCall);
        if (mayBeClientCall && !ReservedPermits.isLate(key, timeMs)) {
            queues.addPermitCandidate(queue);
        }
        return false;
    }

    private @Nullable DueCall takePermittedCall(DueCallQueue queue, long timeMs) {
        if (queue.permitCount == 0
                && (queue.requiresPace || ReservedPermits.isLate(queue.cursor.getPosition(), timeMs))) {
            return null;
        }
        Row row = findFirstRow(queue);
        if (row == null) {
            queues.addPermitCandidate(queue);
            return null;
        }
        if (queue.permitCount > 0) {
            queue.permitCount--;
            return startCall(queue, row, Admission.CLIENT_PERMIT);
        }
        return reservedPermits.tryTakePermit(row.key(), row.homeHash(), timeMs)
                ? startCall(queue, row, Admission.RESERVED_PERMIT)
                : null;
    }

    private @Nullable DueCall takePacedCall(DueCallQueue queue, Admission admission, long nowNs) {
        Row row = findFirstRow(queue);
        chargeCost(queue, admission, CALL_COST_NS + queue.cursor.getSkippedRowCount() * SKIPPED_ROW_COST_NS, nowNs);
        if (row == null) {
            return null;
        }
        queues.countPacedStart(queue);
        return startCall(queue, row, admission);
    }

    /** Removes queue if it has no row left. */
    private @Nullable Row findFirstRow(DueCallQueue queue) {
        Row row = queue.cursor.findRow(
                rows.get(),
                queue.endKey,
                (key, homeHash) -> queue.filter.acceptsRow(key, homeHash) && startFilter.acceptsRow(key, homeHash));
        if (queue.cursor.hasReachedEnd()) {
            removeQueue(queue);
        }
        return row;
    }

    private DueCall startCall(DueCallQueue queue, Row row, Admission admission) {
        DueCall call = new DueCall(row.key(), admission, row.homeHash());
        call.isRetry = queue == retryQueue;
        call.isLockExempt = row.key().timeMs() <= queue.lockExemptTimeMs || queues.isShared(queue);
        queue.callCount--;
        queue.requiresPace = false;
        queue.cursor.advancePast(row.key());
        if (call.isRetry) {
            // The pass ends at its next turn, so that it includes the failure of this call.
            return call;
        }
        if (queue.isEmpty()) {
            removeQueue(queue);
            call.isLockExempt |= queues.needsSharedQueue(row.homeHash());
        } else {
            queues.addPermitCandidate(queue);
        }
        return call;
    }

    private void removeQueue(DueCallQueue queue) {
        queues.removeQueue(queue);
        if (queue == retryQueue) {
            retryQueue = null;
            retries.endPass();
        }
    }

    private void chargeCost(@Nullable DueCallQueue queue, Admission admission, long costNs, long nowNs) {
        pacer.chargeCost(costNs, nowNs);
        if (admission == Admission.NEW_QUEUE_PACE) {
            newQueuePacer.chargeCost(2 * costNs, nowNs);
            newQueuePacer.limitNextStart(nowNs + MAX_NEW_QUEUE_DELAY_NS);
        }
        if (queue != null) {
            queue.creditNs -= costNs;
        }
    }
}
