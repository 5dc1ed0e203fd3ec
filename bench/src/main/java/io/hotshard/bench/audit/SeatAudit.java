package io.hotshard.bench.audit;

import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.History;
import io.hotshard.bench.history.Status;
import io.hotshard.bench.history.Violations;
import io.hotshard.bench.history.Violations.Kind;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.Operation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replays one event's calls in time order.
 *
 * <p>A purchase or a hold claims its seats. The claim is <em>possible</em> from the send of that call to the reply of
 * the call that frees them, and <em>certain</em> from the reply of the first to the send of the second. Two certain
 * claims on one seat are a double sale. A rejection needs possible claims at some instant between its send and its
 * reply.
 */
final class SeatAudit {
    /** At equal times, this order gives the system the benefit of the doubt. */
    private enum Step {
        END_CERTAIN_CLAIM,
        START_POSSIBLE_CLAIM,
        START_CERTAIN_CLAIM,
        CHECK_REJECTION,
        END_POSSIBLE_CLAIM
    }

    private static final Step[] STEPS = Step.values();

    private final Ledger ledger;
    private final History history;
    private final Dataset dataset;
    private final Violations violations;
    private final int eventIndex;
    private final TimedSteps steps = new TimedSteps();
    private final int[] possibleClaimCounts;
    private final int[] certainClaimCounts;
    /** The time at which each seat's last possible claim ended, plus 1; or 0 if none has. */
    private final long[] possiblyTakenBeforeUs;

    private @Nullable FreeRuns freeRuns;

    SeatAudit(Ledger ledger, int eventIndex) {
        this.ledger = ledger;
        this.history = ledger.history;
        this.dataset = ledger.dataset;
        this.violations = ledger.violations;
        this.eventIndex = eventIndex;
        int seatCount = dataset.getSeatCount(eventIndex);
        possibleClaimCounts = new int[seatCount];
        certainClaimCounts = new int[seatCount];
        possiblyTakenBeforeUs = new long[seatCount];
    }

    void auditCalls(int[] callIndexes) {
        List<CallRecord> reads = new ArrayList<>();
        for (int callIndex : callIndexes) {
            CallRecord call = history.getCall(callIndex);
            if (call.operation == Operation.GET_AVAILABILITY || call.operation == Operation.GET_SEAT_MAP) {
                reads.add(call);
            } else if (call.operation.takesSeats() && call.isOk()) {
                addClaim(call, callIndex);
            } else if (call.status == Status.SEAT_UNAVAILABLE || call.status == Status.SOLD_OUT) {
                addStep(call.replyUs, Step.CHECK_REJECTION, callIndex);
                if (call.status == Status.SOLD_OUT && freeRuns == null) {
                    freeRuns = new FreeRuns(possibleClaimCounts, dataset.getSeatsPerRow(eventIndex));
                }
            }
        }
        steps.sortSteps();
        for (int index = 0; index < steps.getSize(); index++) {
            applyStep(STEPS[steps.getKind(index)], steps.getTimeUs(index), history.getCall(steps.getPayload(index)));
        }
        if (!reads.isEmpty()) {
            checkReads(callIndexes, reads);
        }
    }

    private void addClaim(CallRecord call, int callIndex) {
        Ledger.Interval end = ledger.findClaimEnd(callIndex);
        addStep(call.sendUs, Step.START_POSSIBLE_CLAIM, callIndex);
        if (end == null || end.fromUs() > call.replyUs) {
            addStep(call.replyUs, Step.START_CERTAIN_CLAIM, callIndex);
            if (end != null) {
                addStep(end.fromUs(), Step.END_CERTAIN_CLAIM, callIndex);
            }
        }
        if (end != null) {
            addStep(Math.max(end.toUs(), call.replyUs), Step.END_POSSIBLE_CLAIM, callIndex);
        }
    }

    private void addStep(long timeUs, Step step, int callIndex) {
        steps.addStep(timeUs, step.ordinal(), callIndex);
    }

    private void applyStep(Step step, long nowUs, CallRecord call) {
        if (step == Step.CHECK_REJECTION) {
            if (!isRejectionPossible(call)) {
                violations.addViolation(
                        Kind.UNJUSTIFIED_REJECTION, ledger.describeCall(call) + ", but the seats were free throughout");
            }
            return;
        }
        for (int seat = call.firstSeat; seat < call.firstSeat + call.quantity; seat++) {
            switch (step) {
                case START_POSSIBLE_CLAIM -> possibleClaimCounts[seat]++;
                case END_POSSIBLE_CLAIM -> {
                    possibleClaimCounts[seat]--;
                    possiblyTakenBeforeUs[seat] = nowUs + 1;
                }
                case START_CERTAIN_CLAIM -> {
                    if (++certainClaimCounts[seat] > 1) {
                        violations.addViolation(
                                Kind.SEAT_TAKEN_TWICE,
                                ledger.describeCall(call) + " got seat=" + seat + " of another live order or hold");
                    }
                }
                default -> certainClaimCounts[seat]--;
            }
        }
        if (freeRuns != null && (step == Step.START_POSSIBLE_CLAIM || step == Step.END_POSSIBLE_CLAIM)) {
            freeRuns.updateSeats(call.firstSeat, call.quantity, nowUs);
        }
    }

    private boolean isRejectionPossible(CallRecord call) {
        if (!call.namedSeats) {
            return call.status == Status.SOLD_OUT
                    && freeRuns != null
                    && freeRuns.canBeSoldOutSince(call.quantity, call.sendUs);
        }
        for (int seat = call.firstSeat; seat < call.firstSeat + call.quantity; seat++) {
            if (possibleClaimCounts[seat] > 0 || possiblyTakenBeforeUs[seat] > call.sendUs) {
                return call.status == Status.SEAT_UNAVAILABLE;
            }
        }
        return false;
    }

    private void checkReads(int[] callIndexes, List<CallRecord> reads) {
        Bounds takenInEvent = computeTakenSeatBounds(callIndexes, possibleClaimCounts.length);
        Bounds takenInFirstSection = computeTakenSeatBounds(callIndexes, dataset.getFirstSectionSeatCount(eventIndex));
        for (CallRecord read : reads) {
            Bounds taken = read.operation == Operation.GET_SEAT_MAP ? takenInFirstSection : takenInEvent;
            if (read.isOk() && !taken.canBeEqual(read.resultValue, read.sendUs, read.replyUs)) {
                violations.addViolation(
                        Kind.WRONG_READ, ledger.describeCall(read) + " shows an impossible number of taken seats");
            }
        }
    }

    private Bounds computeTakenSeatBounds(int[] callIndexes, int seatLimit) {
        Bounds bounds = new Bounds(0);
        for (int callIndex : callIndexes) {
            CallRecord call = history.getCall(callIndex);
            if (call.operation.takesSeats() && call.isOk() && call.firstSeat < seatLimit) {
                int seatCount = Math.min(call.quantity, seatLimit - call.firstSeat);
                bounds.addChange(seatCount, call.sendUs, call.replyUs);
                Ledger.Interval end = ledger.findClaimEnd(callIndex);
                if (end != null) {
                    bounds.addChange(-seatCount, end.fromUs(), end.toUs());
                }
            }
        }
        return bounds;
    }
}
