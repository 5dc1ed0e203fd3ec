package io.hotshard.bench.audit;

import static io.hotshard.bench.history.CallRecord.NONE;

import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.History;
import io.hotshard.bench.history.Status;
import io.hotshard.bench.history.Violations;
import io.hotshard.bench.history.Violations.Kind;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.Operation;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The life of every hold and order according to the acknowledged calls alone. A hold or an order is identified by
 * the index of the call that created it. Building the ledger checks each result against the calls that it refers to.
 */
final class Ledger {
    /** The period in which something happened. */
    record Interval(long fromUs, long toUs) {}

    /** Allows for the difference between the servers' and the coordinator's wall clocks. */
    private static final long MAX_CLOCK_SKEW_US = 100_000;
    /** Expiry is a transaction, so a failover or a backlog delays it. */
    static final long MAX_EXPIRY_DELAY_US = 10_000_000;

    final Dataset dataset;
    final AuditScope scope;
    final History history;
    final Violations violations;
    private final CallGroups callsByEvent;
    private final Long2LongHashMap[] ordersByEvent;
    private final Long2LongHashMap[] holdsByEvent;
    /** For an order, its refund; for a hold, its release or checkout. */
    private final int[] endCallIndexes;

    private final int[] ownerIndexes;

    Ledger(Dataset dataset, AuditScope scope, History history, Violations violations) {
        this.dataset = dataset;
        this.scope = scope;
        this.history = history;
        this.violations = violations;
        ordersByEvent = createMaps(dataset.getEventCount());
        holdsByEvent = createMaps(dataset.getEventCount());
        endCallIndexes = new int[history.getIndexLimit()];
        ownerIndexes = new int[history.getIndexLimit()];
        Arrays.fill(endCallIndexes, NONE);
        callsByEvent = new CallGroups(history, dataset.getEventCount(), (call, keys) -> {
            if (call.eventIndex != NONE) {
                keys.accept(call.eventIndex);
            }
        });
        IntStream.range(0, dataset.getEventCount()).parallel().forEach(this::addEventCalls);
    }

    /** Returns the events in scope. The ledger also has the other events' orders of the fans in scope. */
    IntStream streamEventIndexes() {
        return IntStream.range(0, dataset.getEventCount()).filter(scope::includesEvent);
    }

    IntStream streamFanIndexes() {
        return IntStream.range(0, dataset.getFanCount()).filter(scope::includesFan);
    }

    int[] getCallIndexes(int eventIndex) {
        return callsByEvent.getCallIndexes(eventIndex);
    }

    /** Returns the index of the call that created the order, or NONE. */
    int findOrder(int eventIndex, long orderId) {
        return (int) ordersByEvent[eventIndex].get(orderId);
    }

    /** Returns the index of the call that created the hold or order that call names, or NONE. */
    int findSubject(CallRecord call) {
        return (int) (call.operation.needsHold() ? holdsByEvent : ordersByEvent)[call.eventIndex].get(call.subjectId);
    }

    boolean hasEnded(int creationIndex) {
        return endCallIndexes[creationIndex] != NONE;
    }

    int getOwnerIndex(int orderIndex) {
        return ownerIndexes[orderIndex];
    }

    /** Returns when the seats of a purchase or a hold became free, or null if they are still taken. */
    @Nullable
    Interval findClaimEnd(int creationIndex) {
        int endIndex = endCallIndexes[creationIndex];
        if (endIndex != NONE) {
            CallRecord end = history.getCall(endIndex);
            return end.operation == Operation.CHECKOUT_HOLD
                    ? findClaimEnd(endIndex)
                    : new Interval(end.sendUs, end.replyUs);
        }
        CallRecord creation = history.getCall(creationIndex);
        if (creation.operation != Operation.HOLD_SEATS) {
            return null;
        }
        long earliestUs = Math.max(creation.sendUs, getEarliestExpiryUs(creation));
        return new Interval(earliestUs, Math.max(earliestUs, creation.replyUs) + MAX_EXPIRY_DELAY_US);
    }

    String describeCall(CallRecord call) {
        return call
                + (call.eventIndex == NONE ? "" : " on eventId=" + dataset.getEventId(call.eventIndex))
                + (call.fanIndex == NONE ? "" : " by fanId=" + dataset.getFanId(call.fanIndex));
    }

    private void addEventCalls(int eventIndex) {
        int[] callIndexes = getCallIndexes(eventIndex);
        Arrays.stream(callIndexes).forEach(this::registerCreation);
        Arrays.stream(callIndexes).forEach(this::applyToSubject);
        if (scope.includesEvent(eventIndex)) {
            Arrays.stream(callIndexes).mapToObj(history::getCall).forEach(this::checkRejection);
        }
    }

    private void registerCreation(int callIndex) {
        CallRecord call = history.getCall(callIndex);
        boolean isOrder = call.operation.createsOrder();
        if (!call.isOk() || !(isOrder || call.operation == Operation.HOLD_SEATS)) {
            return;
        }
        ownerIndexes[callIndex] = call.fanIndex;
        if ((isOrder ? ordersByEvent : holdsByEvent)[call.eventIndex].put(call.resultValue, callIndex) != NONE) {
            reportResult(call, "returned the ID of another request's order or hold");
        }
        long priceCents = dataset.computePriceCents(call.eventIndex, call.firstSeat, call.quantity);
        if (isOrder && call.amountCents != priceCents) {
            reportResult(call, "has a total other than its seats' priceCents=" + priceCents);
        }
    }

    private void applyToSubject(int callIndex) {
        CallRecord call = history.getCall(callIndex);
        Operation operation = call.operation;
        if (!call.isOk() || !(operation.needsHold() || operation.needsOrder())) {
            return;
        }
        int subjectIndex = findSubject(call);
        if (subjectIndex == NONE) {
            reportResult(call, "succeeded on a hold or order that was never acknowledged");
            return;
        }
        CallRecord subject = history.getCall(subjectIndex);
        if ((operation == Operation.CHECKOUT_HOLD || operation == Operation.GET_ORDER)
                && (call.firstSeat != subject.firstSeat || call.quantity != subject.quantity)) {
            reportResult(call, "has other seats than " + subject);
        }
        if ((operation == Operation.REFUND_ORDER || operation == Operation.GET_ORDER)
                && call.amountCents != subject.amountCents) {
            reportResult(call, "has another total than " + subject);
        }
        if (operation == Operation.TRANSFER_ORDER) {
            // The sum over a chain of transfers telescopes to its last recipient, in whatever order they are added.
            ownerIndexes[subjectIndex] += call.recipientIndex - call.fanIndex;
        } else if (operation.isWrite()) {
            if (hasEnded(subjectIndex)) {
                reportResult(call, "ended a hold or order that another request also ended");
            }
            endCallIndexes[subjectIndex] = callIndex;
        }
    }

    /** Checks the rejections that depend on neither seats nor money. */
    private void checkRejection(CallRecord call) {
        if (call.status == Status.HOLD_NOT_FOUND || call.status == Status.ORDER_NOT_FOUND) {
            int subjectIndex = findSubject(call);
            if (subjectIndex != NONE && !canHaveEnded(subjectIndex, call.replyUs)) {
                violations.addViolation(Kind.UNJUSTIFIED_REJECTION, describeCall(call) + ", but its subject existed");
            }
        }
    }

    private boolean canHaveEnded(int creationIndex, long timeUs) {
        CallRecord creation = history.getCall(creationIndex);
        return creation.operation == Operation.HOLD_SEATS && getEarliestExpiryUs(creation) <= timeUs;
    }

    private static long getEarliestExpiryUs(CallRecord hold) {
        return hold.expiresAtMs * 1_000L - MAX_CLOCK_SKEW_US;
    }

    /** Only the event's auditor has all the calls that a result can refer to. */
    private void reportResult(CallRecord call, String problem) {
        if (scope.includesEvent(call.eventIndex)) {
            violations.addViolation(Kind.WRONG_RESULT, describeCall(call) + " " + problem);
        }
    }

    private static Long2LongHashMap[] createMaps(int count) {
        Long2LongHashMap[] maps = new Long2LongHashMap[count];
        Arrays.setAll(maps, _ -> new Long2LongHashMap(NONE));
        return maps;
    }
}
