package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.call.DueCall;
import io.hotshard.engine.loan.CallGate;
import io.hotshard.engine.move.Ownership;
import io.hotshard.engine.request.RequestDeduplicator;
import io.hotshard.engine.scheduling.Scheduler;
import io.hotshard.engine.statistics.CallStatistics;
import io.hotshard.engine.transaction.DeletionAdmission;
import io.hotshard.engine.transaction.FunctionRunner.Status;
import io.hotshard.engine.transaction.Transaction;
import io.hotshard.engine.transaction.WriteApplier;
import io.hotshard.protocol.CallError;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs scheduled calls. One that fails stays pending. */
final class DueCallExecutor {
    /** What the row of a scheduled call takes besides the arguments: its key, the home partition and the function ID. */
    private static final int ROW_OVERHEAD_BYTES = 3 * Long.BYTES + Integer.BYTES;

    /** Lets a call change a number in a row of a full owner. A new row takes more. */
    private static final int MAX_OWNER_GROWTH_BYTES = 15;

    /** Allows for a scan, which waits for one lent row at a time. */
    private static final int MAX_DISCARDED_EXECUTION_COUNT = 1000;

    private final IdDependentKeys idDependentKeys;
    private final Transaction transaction;
    private final WriteApplier writeApplier;
    private final DeletionAdmission deletions;
    private final Scheduler scheduler;
    private final Ownership ownership;
    private final ParkedCalls parkedCalls;
    private final StarvingCalls starvingCalls;
    private final Predicate<DueCall> argumentDecoder;
    private final CallStatistics statistics;
    private final ByteWriter result = new ByteWriter();
    private @Nullable String diskRefusal;
    private boolean hasDeferredDeletion;
    /** Opens when the partition lock for which due calls wait is released. */
    private @Nullable CallGate lockGate;

    DueCallExecutor(
            IdDependentKeys idDependentKeys,
            Transaction transaction,
            WriteApplier writeApplier,
            DeletionAdmission deletions,
            Scheduler scheduler,
            Ownership ownership,
            ParkedCalls parkedCalls,
            StarvingCalls starvingCalls,
            CallStatistics statistics) {
        this.argumentDecoder = call -> scheduler.tryDecodeCall(call, call.catalog);
        this.idDependentKeys = idDependentKeys;
        this.starvingCalls = starvingCalls;
        this.transaction = transaction;
        this.writeApplier = writeApplier;
        this.deletions = deletions;
        this.scheduler = scheduler;
        this.ownership = ownership;
        this.parkedCalls = parkedCalls;
        this.statistics = statistics;
    }

    /**
     * While there is a refusal, a call stays pending unless it shrinks the rows, its own included. The later calls of its
     * partition then stay pending too.
     */
    void setDiskRefusal(@Nullable String refusal) {
        if (diskRefusal != null && refusal == null) {
            scheduler.resumeDeferredCalls();
        }
        diskRefusal = refusal;
        scheduler.setOvertakingAllowed(refusal == null);
    }

    /** Repeats the calls that have ended because of the partition lock or of a full share, once they can continue. */
    void resumeWaitingCalls() {
        if (lockGate != null && lockGate.isOpen()) {
            lockGate = null;
            scheduler.resumeLockedPartitions();
        }
        if (parkedCalls.pollDrainedShare()) {
            scheduler.retryFailedCalls();
        }
    }

    /** Repeats the calls that {@link DeletionAdmission} has refused, once one of them fits. */
    void resumeDeletions(long nowNs) {
        deletions.releaseExpiredReservation(nowNs);
        if (hasDeferredDeletion && deletions.tryReserveBytes(nowNs)) {
            hasDeferredDeletion = false;
            scheduler.resumeDeferredCalls();
        }
    }

    void executeCall(DueCall call, Catalog catalog) {
        if ((diskRefusal != null || hasDeferredDeletion) && scheduler.hasDeferredCall(call.partitionHash)) {
            scheduler.deferCall(call, Objects.requireNonNullElse(diskRefusal, DeletionAdmission.REFUSAL));
        } else if (!scheduler.isWithdrawn(call)
                && scheduler.tryDecodeCall(call, catalog)
                && ownership.isServed(call.partitionHash)) {
            RequestDeduplicator.clearResult(result);
            Status status = idDependentKeys.runFunction(call, argumentDecoder, result);
            call.arguments = null;
            if (transaction.getLendableAccesses().hasMissingRows()) {
                parkCall(call);
                return;
            }
            if (status == Status.INTERRUPTED) {
                scheduler.repeatCall(call);
                endCall(call);
                return;
            }
            if (status == Status.OK && tryWaitForLock(call)) {
                return;
            }
            if (diskRefusal != null
                    && status == Status.OK
                    && writeApplier.measureLocalGrowthBytes() >= ROW_OVERHEAD_BYTES + call.argumentBytes) {
                scheduler.deferCall(call, diskRefusal);
                endCall(call);
                return;
            }
            String ownerRefusal = status == Status.OK ? writeApplier.findOwnerRefusal(MAX_OWNER_GROWTH_BYTES) : null;
            if (ownerRefusal != null) {
                scheduler.recordFailure(call.key, ownerRefusal);
                endCall(call);
                return;
            }
            if (status == Status.OK && !deletions.tryAdmitWrites()) {
                hasDeferredDeletion = true;
                scheduler.deferCall(call, DeletionAdmission.REFUSAL);
                endCall(call);
                return;
            }
            if (status == Status.FAILED || status == Status.REFUSED) {
                ByteReader error = new ByteReader(result.getArray(), 1, result.getLength() - 1);
                scheduler.recordFailure(call.key, CallError.decode(error).message());
            } else {
                if (status == Status.OK) {
                    writeApplier.applyWrites();
                }
                scheduler.completeCall(call.key);
            }
            statistics.countScheduledResult(call.function, result.getArray(), result.getLength());
        }
        endCall(call);
    }

    void trimBuffer(int maxBytes) {
        result.clearAndTrim(maxBytes);
    }

    /** Returns whether call, whose execution has just succeeded, must wait because another call holds the partition lock. */
    private boolean tryWaitForLock(DueCall call) {
        CallGate gate = call.isLockExempt && !call.hasWaited() ? null : starvingCalls.findLockGate(call);
        if (gate == null) {
            return false;
        }
        if (call.isParked()) {
            starvingCalls.parkForLock(call, gate);
            return true;
        }
        if (call.isRetry) {
            // A retry has no position in its partition's order, so it can be parked.
            if (parkedCalls.tryAdmitDueCall(call, transaction.getLendableAccesses())) {
                starvingCalls.parkForLock(call, gate);
                return true;
            }
            scheduler.postponeCall(call);
        } else {
            resumeWaitingCalls();
            lockGate = gate;
            scheduler.suspendLockedPartition(call);
        }
        endCall(call);
        return true;
    }

    private void parkCall(DueCall call) {
        if (++call.discardedExecutionCount > MAX_DISCARDED_EXECUTION_COUNT) {
            failUnstableCall(call);
        } else if (!parkedCalls.tryAdmitDueCall(call, transaction.getLendableAccesses())) {
            scheduler.postponeCall(call);
            endCall(call);
        } else if (scheduler.tryAdmitLoan(call)) {
            starvingCalls.parkCall(call, argumentDecoder);
        } else {
            endCall(call);
        }
    }

    /** No client's timeout ends a call whose keys change in each execution, and it would keep its other rows for ever. */
    private void failUnstableCall(DueCall call) {
        scheduler.recordFailure(
                call.key,
                "function " + call.function + " still needs further lendable rows after "
                        + MAX_DISCARDED_EXECUTION_COUNT + " executions; their keys must not change between executions");
        endCall(call);
    }

    private void endCall(DueCall call) {
        call.markEnded();
        scheduler.endCall(call);
        parkedCalls.removeCall(call);
    }
}
