package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.engine.call.CallState;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.DueCall;
import io.hotshard.engine.call.ExecutorCall;
import io.hotshard.engine.call.ExportPageCall;
import io.hotshard.engine.call.TransactionCall;
import io.hotshard.engine.loan.CallGate;
import io.hotshard.engine.loan.LoanManager;
import io.hotshard.engine.loan.RowWaiters;
import io.hotshard.engine.move.Ownership;
import io.hotshard.engine.scheduling.Scheduler;

/** Continues the calls whose rows have arrived, and starts scheduled calls. */
final class CallResumer {
    private final LoanManager loans;
    private final Ownership ownership;
    private final ParkedCalls parkedCalls;
    private final CallPrefetcher prefetcher;
    private final CallAdmission admission;
    private final ClientCallParker parker;
    private final Scheduler scheduler;
    private final DueCallExecutor dueCalls;
    private final ExportExecutor exports;
    private final RowWaiters waiters;

    CallResumer(
            LoanManager loans,
            Ownership ownership,
            ParkedCalls parkedCalls,
            CallPrefetcher prefetcher,
            CallAdmission admission,
            ClientCallParker parker,
            Scheduler scheduler,
            DueCallExecutor dueCalls,
            ExportExecutor exports) {
        this.loans = loans;
        this.ownership = ownership;
        this.parkedCalls = parkedCalls;
        this.prefetcher = prefetcher;
        this.admission = admission;
        this.parker = parker;
        this.scheduler = scheduler;
        this.dueCalls = dueCalls;
        this.exports = exports;
        this.waiters = loans.getWaiters();
    }

    boolean hasAwakenedCalls() {
        return waiters.getAwakenedCallCount() > 0;
    }

    void startDueCall(Catalog catalog, long nowNs) {
        DueCall call = scheduler.takeDueCall(nowNs);
        if (call != null) {
            call.ownershipEpoch = ownership.getEpoch();
            call.transitionTo(CallState.RUNNING);
            executeDueCall(call, catalog);
        }
    }

    /**
     * Prefetches the next callCount awakened calls. It also groups them by function, since the code of two functions
     * exceeds the instruction cache.
     */
    void prepareAwakenedCalls(int callCount) {
        if (waiters.getAwakenedCallCount() == 0) {
            return;
        }
        prefetcher.prefetchAwakenedCalls(waiters, callCount);
        if (waiters.getAwakenedCall(0) instanceof ClientCall first) {
            waiters.partitionAwakenedCalls(
                    callCount, waiter -> waiter instanceof ClientCall call && call.function == first.function);
        }
    }

    void resumeNextCall(Catalog catalog, long nowNs) {
        ExecutorCall call = (ExecutorCall) waiters.takeAwakenedCall();
        if (call instanceof ClientCall clientCall) {
            resumeClientCall(clientCall, nowNs);
        } else if (call instanceof DueCall dueCall) {
            if (tryEndWait(dueCall)) {
                executeDueCall(dueCall, catalog);
            }
        } else if (tryEndWait(call)) {
            exports.resumeCall((ExportPageCall) call);
        }
    }

    private void resumeClientCall(ClientCall call, long nowNs) {
        if (call.getState() == CallState.ENDED_AFTER_WAIT) {
            // A cancellation ended the call during its wait, when its rows could not be released.
            parkedCalls.removeCall(call);
            return;
        }
        if (admission.readmitIfStale(call)) {
            return;
        }
        if (call.isAbandoned(nowNs) && (loans.needsLoan(call) || IdReservations.findClosedGate(call) != null)) {
            // Its further loans, or a commit before the turn of its ID, would delay the calls behind it, although
            // nobody waits for its result.
            parker.refuseCall(call, "the call timed out while it waited for rows of other shards");
        } else if (tryAcquireRows(call)) {
            admission.continueCall(call);
        }
    }

    private void executeDueCall(DueCall call, Catalog catalog) {
        scheduler.executePaced(call, due -> dueCalls.executeCall(due, catalog));
    }

    /** Returns true if a woken call without a request ID should execute, and otherwise continues its wait. */
    private boolean tryEndWait(ExecutorCall call) {
        if (call.ownershipEpoch == ownership.getEpoch()) {
            return tryAcquireRows(call);
        }
        // A range has moved meanwhile, so the call's claims on rows may be void.
        parkedCalls.removeCall(call);
        call.ownershipEpoch = ownership.getEpoch();
        call.transitionTo(CallState.RESUMED);
        return true;
    }

    private boolean tryAcquireRows(ExecutorCall call) {
        if (!loans.acquireRows(call)) {
            return false;
        }
        CallGate idGate = call instanceof TransactionCall waiter ? IdReservations.findClosedGate(waiter) : null;
        if (idGate != null) {
            // The call has waited for another gate, such as that of its planned time.
            loans.waitForGate(call, idGate);
            return false;
        }
        call.transitionTo(
                call.getState() == CallState.AWAITING_LOCK ? CallState.RESUMED_AFTER_LOCK : CallState.RESUMED);
        return true;
    }
}
