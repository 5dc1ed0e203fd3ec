package io.hotshard.bench.generator;

import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.CallSubmitter;
import io.hotshard.bench.history.History;
import io.hotshard.bench.history.Status;
import io.hotshard.bench.history.Violations;
import io.hotshard.bench.measurement.FaultPeriod;
import io.hotshard.bench.measurement.Measurements;
import io.hotshard.bench.workload.Operation;
import io.hotshard.client.core.CallException;
import io.hotshard.protocol.Directory;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Sends one thread's share of one class of traffic, and records the answers. Runs on its clients' event loop. */
final class TrafficSender {
    private static final long FAILED_CALL_RETRY_DELAY_US = 1_000_000;

    private final RunContext context;
    private final RunClock clock;
    private final boolean isHot;
    private final CallSubmitter[] clients;
    /** By client index; 0 before a client's first paid order. */
    private final long[] lastPaidTimesUs;

    private final Directory directory;
    private final int maxRequestIdAgeMs;
    private final ArrivalSchedule schedule;
    private final CallSampler sampler;
    private final Measurements measurements;
    private final History history;
    private final @Nullable RejectionFilter rejectionFilter;
    /** Not seeded, so that runs with one seed never share a request ID. */
    private final SplittableRandom requestIdRandom = new SplittableRandom(new SecureRandom().nextLong());

    private final PriorityQueue<PendingCall> delayedCalls =
            new PriorityQueue<>(Comparator.comparingLong(call -> call.scheduledUs));
    /** The hot writes that were sent during the stall before a fault. */
    private final List<PendingCall> stalledWrites = new ArrayList<>();

    private int nextClientIndex;
    private long outstandingCount;
    private long readCount;

    TrafficSender(
            RunContext context,
            boolean isHot,
            ClientGroup.Loop loop,
            ArrivalSchedule schedule,
            CallSampler sampler,
            Measurements measurements,
            History history) {
        this.context = context;
        this.clock = context.clock();
        this.isHot = isHot;
        this.maxRequestIdAgeMs =
                context.dataset().getWorkload().getTraffic(isHot).maxRequestIdAgeMs();
        this.clients = (isHot ? loop.hotClients() : loop.backgroundClients()).toArray(CallSubmitter[]::new);
        this.lastPaidTimesUs = new long[clients.length];
        this.directory = loop.directory();
        this.schedule = schedule;
        this.sampler = sampler;
        this.measurements = measurements;
        this.history = history;
        boolean canFreeSeats = context.dataset().getWorkload().getTraffic(isHot).canFreeSeats();
        rejectionFilter =
                canFreeSeats ? null : new RejectionFilter(context.dataset().getEventCount());
    }

    /** Sends up to maxCallCount calls that are due, and returns whether more are due. */
    boolean sendDueCalls(long nowUs, int maxCallCount, boolean isScheduleOpen) {
        for (int count = 0; count < maxCallCount; count++) {
            PendingCall delayedCall = delayedCalls.peek();
            long arrivalUs = isScheduleOpen ? schedule.getNextArrivalUs() : ArrivalSchedule.FINISHED;
            if (delayedCall != null && delayedCall.scheduledUs <= Math.min(nowUs, arrivalUs)) {
                sendCall(delayedCalls.remove(), nowUs);
            } else if (arrivalUs <= nowUs) {
                PendingCall call = sampler.drawCall(this, context.openings(), arrivalUs);
                schedule.advanceArrival();
                if (call != null) {
                    call.scheduledUs = arrivalUs;
                    sendCall(call, nowUs);
                }
            } else {
                return false;
            }
        }
        return true;
    }

    long getNextSendUs() {
        PendingCall delayedCall = delayedCalls.peek();
        return Math.min(schedule.getNextArrivalUs(), delayedCall == null ? Long.MAX_VALUE : delayedCall.scheduledUs);
    }

    long getOutstandingCount() {
        return outstandingCount;
    }

    long getIncompleteCount() {
        return outstandingCount + delayedCalls.size();
    }

    /** Returns the stalled writes that have no answer yet. Another process may apply them from now on. */
    List<PendingCall> shareStalledWrites() {
        List<PendingCall> calls = stalledWrites.stream()
                .filter(call -> call.status == Status.UNANSWERED)
                .toList();
        calls.forEach(call -> call.isShared = true);
        return calls;
    }

    boolean isHot() {
        return isHot;
    }

    private void sendCall(PendingCall call, long nowUs) {
        if (call.hasFailed) {
            submitCall(call);
            return;
        }
        measurements.recordSendLag(call.scheduledUs, nowUs);
        call.sendUs = Math.max(0, nowUs - clock.getUncertaintyUs(nowUs));
        if (call.operation.isWrite()) {
            int ageMs = requestIdRandom.nextInt(maxRequestIdAgeMs + 1);
            RequestId requestId = RequestId.create(clock.startWallMs() + nowUs / 1_000 - ageMs, requestIdRandom);
            call.requestIdHigh = requestId.highBits();
            call.requestIdLow = requestId.lowBits();
            if (isHot && context.faultPeriod().get().isImminent()) {
                stalledWrites.add(call);
            }
        }
        PendingCall duplicate = call.twin;
        if (duplicate != null) {
            duplicate.copyRequestFrom(call);
            submitCall(duplicate);
        }
        submitCall(call);
    }

    private void submitCall(PendingCall call) {
        outstandingCount++;
        nextClientIndex = nextClientIndex + 1 == clients.length ? 0 : nextClientIndex + 1;
        call.clientIndex = nextClientIndex;
        context.calls().submitCall(clients[nextClientIndex], call, call);
    }

    void handleResult(PendingCall call, Result<?> result) {
        outstandingCount--;
        long nowUs = clock.getNowUs();
        call.replyUs = nowUs + clock.getUncertaintyUs(nowUs);
        context.calls().recordResult(call, result);
        PendingCall twin = call.twin;
        if (twin != null && twin.status.isResult() && !twin.hasSameResult(call)) {
            context.violations().addViolation(Violations.Kind.CHANGED_RETRY_RESULT, call + " differs from " + twin);
        }
        if (call.isDuplicate) {
            return;
        }
        if (!call.hasFailed) {
            measureCall(call, nowUs);
        }
        if (shouldRecord(call)) {
            history.appendCall(call);
        }
        PendingCall followUp = call.isOk() ? sampler.drawFollowUp(call, nowUs) : null;
        if (followUp != null) {
            delayedCalls.add(followUp);
        }
    }

    void handleError(PendingCall call, CallException error) {
        outstandingCount--;
        if (!error.getErrorCode().isRetryable()) {
            context.violations()
                    .addViolation(
                            Violations.Kind.UNEXPECTED_ERROR,
                            call + " ended with " + error.getErrorCode() + ": " + error.getMessage());
        }
        if (call.isDuplicate) {
            return;
        }
        long nowUs = clock.getNowUs();
        boolean mayBeApplied =
                error.getOutcome() == Outcome.UNKNOWN || call.twin != null || call.isShared || call.hasFailed;
        if (!call.hasFailed) {
            call.status = error.getOutcome() == Outcome.UNKNOWN ? Status.UNANSWERED : Status.REFUSED;
            measurements.recordError(error);
            measureCall(call, nowUs);
        }
        // The audit needs the outcome of every write, and a follow-up that is dropped would leak its seats.
        if (error.getErrorCode().isRetryable() && call.operation.isWrite() && (mayBeApplied || call.isFollowUp)) {
            call.hasFailed = true;
            call.scheduledUs = nowUs + FAILED_CALL_RETRY_DELAY_US;
            delayedCalls.add(call);
        }
    }

    private boolean shouldRecord(PendingCall call) {
        if (!call.operation.isWrite()) {
            return readCount++ % context.dataset().getWorkload().recordedReadInterval() == 0;
        }
        return rejectionFilter == null
                || call.operation != Operation.PURCHASE_SEATS
                || !rejectionFilter.observeAndTestImplied(call);
    }

    private void measureCall(PendingCall call, long nowUs) {
        boolean isHotOrder = isHot && call.isPaidOrder();
        boolean isCrossShard = isHotOrder && context.calls().isCrossShard(call, directory);
        if (isHotOrder) {
            measureClientGap(call.clientIndex, nowUs);
        }
        if (isHot && call.eventIndex != CallRecord.NONE && call.fanIndex != CallRecord.NONE) {
            measurements.recordSale(
                    call,
                    context.calls().findWalletShardId(call, directory),
                    call.isFailedCheckout(),
                    call.scheduledUs,
                    nowUs);
        }
        FaultPeriod fault = context.faultPeriod().get();
        if (!fault.pausedShardIds().isEmpty() && isHot && call.operation == Operation.PURCHASE_SEATS) {
            measurePurchaseInPause(call, nowUs, fault);
        }
        if (!isHot && call.status.isResult()) {
            measurements
                    .getShardLatencies()
                    .recordLatency(context.calls().findHomeShardId(call, directory), nowUs - call.scheduledUs);
        }
        measurements.recordCall(call, isHot, isCrossShard, call.scheduledUs, nowUs, fault);
    }

    private void measureClientGap(int clientIndex, long nowUs) {
        if (lastPaidTimesUs[clientIndex] > 0) {
            measurements.recordClientGap(lastPaidTimesUs[clientIndex], nowUs);
        }
        lastPaidTimesUs[clientIndex] = nowUs;
    }

    private void measurePurchaseInPause(PendingCall call, long nowUs, FaultPeriod fault) {
        long pauseUs = context.dataset().getWorkload().fault().pauseMs() * 1_000L;
        if (call.scheduledUs >= fault.faultUs() && call.scheduledUs < fault.faultUs() + pauseUs) {
            boolean isWalletPaused =
                    fault.pausedShardIds().contains(context.calls().findWalletShardId(call, directory));
            measurements.recordPurchaseInPause(call, isWalletPaused, nowUs - call.scheduledUs);
        }
    }
}
