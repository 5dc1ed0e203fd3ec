package io.hotshard.bench.generator;

import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.Operation;
import io.hotshard.bench.workload.Traffic;
import io.hotshard.bench.workload.Traffic.CallType;
import io.hotshard.bench.workload.Traffic.FollowUp;
import java.util.ArrayDeque;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.jspecify.annotations.Nullable;

/**
 * Draws the calls of one class of traffic for one thread.
 *
 * <p>A hold or an order has at most one write outstanding: it is either with its follow-up, in a pool, or with the
 * call that took it from the pool. The audit relies on this to know which results are possible.
 */
final class CallSampler {
    private static final int MAX_POOL_SIZE = 4_096;
    /** Bounds the table of a skewed choice of seats in an enlarged event. */
    private static final int MAX_SKEWED_SEAT_COUNT = 1 << 20;

    private record TypeSamplers(CallType type, DiscreteSampler fans, DiscreteSampler seats) {}

    private final Dataset dataset;
    private final RandomGenerator random;
    private final int firstEventIndex;
    private final DiscreteSampler eventSampler;
    private final DiscreteSampler typeSampler;
    private final TypeSamplers[] types;
    private final RecentFans recentFans;
    private final ArrayDeque<CallRecord> holdPool = new ArrayDeque<>();
    private final ArrayDeque<CallRecord> orderPool = new ArrayDeque<>();

    CallSampler(Dataset dataset, boolean isHot, double rateShare, Distributions distributions, RandomGenerator random) {
        this.dataset = dataset;
        this.random = random;
        Traffic traffic = dataset.getWorkload().getTraffic(isHot);
        firstEventIndex = isHot ? 0 : dataset.getHotEventCount();
        eventSampler = distributions.createZipfSampler(
                traffic.events().count(), traffic.events().skew(), random);
        typeSampler = Distributions.createWeightedSampler(
                traffic.calls().stream().mapToDouble(CallType::weight).toArray(), random);
        recentFans = new RecentFans(traffic.repeatedFans(), traffic.rate() * rateShare, random);
        int seatCount = dataset.getSeatCount(firstEventIndex);
        types = traffic.calls().stream()
                .map(type -> new TypeSamplers(
                        type,
                        distributions.createZipfSampler(limitFanCount(type.fanCount()), type.fanSkew(), random),
                        distributions.createZipfSampler(
                                type.seatSkew() == 0 ? seatCount : Math.min(seatCount, MAX_SKEWED_SEAT_COUNT),
                                type.seatSkew(),
                                random)))
                .toArray(TypeSamplers[]::new);
    }

    /** Returns the call of timeUs, or null if its event has not opened. */
    @Nullable
    PendingCall drawCall(TrafficSender sender, EventOpenings openings, long timeUs) {
        TypeSamplers samplers = types[typeSampler.sample()];
        CallType type = samplers.type();
        Operation operation = type.function();
        int eventIndex = firstEventIndex + eventSampler.sample();
        int fanIndex = recentFans.drawFanIndex(samplers.fans());
        if (!openings.isOpen(eventIndex, timeUs)) {
            return null;
        }
        PendingCall call = new PendingCall(operation, sender, type.followUps());
        call.eventIndex = eventIndex;
        call.fanIndex = fanIndex;
        switch (operation) {
            case PURCHASE_SEATS, HOLD_SEATS -> drawSeats(call, samplers);
            case RELEASE_HOLD, CHECKOUT_HOLD -> setSubject(call, holdPool.pollFirst());
            case REFUND_ORDER, TRANSFER_ORDER -> setSubject(call, orderPool.pollFirst());
            case GET_ORDER -> setSubject(call, orderPool.peekLast());
            case DEPOSIT_FUNDS, TRANSFER_FUNDS -> {
                call.eventIndex = CallRecord.NONE;
                call.amountCents = type.amountCents();
            }
            case GET_WALLET, LIST_ORDERS -> call.eventIndex = CallRecord.NONE;
            case GET_AVAILABILITY, GET_SEAT_MAP -> call.fanIndex = CallRecord.NONE;
        }
        drawRecipient(call, limitFanCount(type.recipientCount()));
        if (type.duplicateFraction() > 0 && random.nextDouble() < type.duplicateFraction()) {
            PendingCall duplicate = new PendingCall(operation, sender, List.of());
            duplicate.isDuplicate = true;
            duplicate.twin = call;
            call.twin = duplicate;
        }
        return call;
    }

    /** Returns the follow-up of an OK call, or else makes its hold or order available to later calls. */
    @Nullable
    PendingCall drawFollowUp(PendingCall call, long nowUs) {
        double draw = call.followUps.isEmpty() ? 1 : random.nextDouble();
        for (FollowUp followUp : call.followUps) {
            draw -= followUp.probability();
            if (draw < 0) {
                PendingCall next = new PendingCall(followUp.function(), call.sender, followUp.followUps());
                next.isFollowUp = true;
                next.scheduledUs =
                        nowUs + random.nextLong(followUp.minDelayMs() * 1_000L, followUp.maxDelayMs() * 1_000L + 1);
                setSubject(next, call);
                drawRecipient(next, dataset.getFanCount());
                return next;
            }
        }
        if (call.operation == Operation.HOLD_SEATS) {
            addToPool(holdPool, call);
        } else if (call.operation.createsOrder() || call.operation == Operation.TRANSFER_ORDER) {
            addToPool(orderPool, call);
        }
        return null;
    }

    private void drawSeats(CallRecord call, TypeSamplers samplers) {
        call.quantity =
                random.nextInt(samplers.type().minQuantity(), samplers.type().maxQuantity() + 1);
        call.namedSeats = samplers.type().namedSeats();
        if (call.namedSeats) {
            int seatCount = dataset.getSeatCount(call.eventIndex);
            call.firstSeat = Math.min(samplers.seats().sample() % seatCount, seatCount - call.quantity);
        }
    }

    private void drawRecipient(CallRecord call, int recipientCount) {
        if (call.operation == Operation.TRANSFER_FUNDS || call.operation == Operation.TRANSFER_ORDER) {
            call.recipientIndex = random.nextInt(recipientCount);
            if (call.recipientIndex == call.fanIndex) {
                if (recipientCount == 1 && call.operation == Operation.TRANSFER_FUNDS) {
                    call.fanIndex = 1;
                } else {
                    call.recipientIndex = (call.fanIndex + 1) % Math.max(2, recipientCount);
                }
            }
        }
    }

    /** Without a predecessor, the call names no hold or order, and must be rejected. */
    private static void setSubject(PendingCall call, @Nullable CallRecord predecessor) {
        if (predecessor != null) {
            boolean isTransfer = predecessor.operation == Operation.TRANSFER_ORDER;
            call.eventIndex = predecessor.eventIndex;
            call.holdExpiresAtUs = predecessor.expiresAtMs * 1_000L;
            call.subjectId = isTransfer ? predecessor.subjectId : predecessor.resultValue;
            call.fanIndex = isTransfer ? predecessor.recipientIndex : predecessor.fanIndex;
        }
    }

    private static void addToPool(ArrayDeque<CallRecord> pool, CallRecord call) {
        if (pool.size() == MAX_POOL_SIZE) {
            pool.removeFirst();
        }
        pool.addLast(call);
    }

    private int limitFanCount(int fanCount) {
        return fanCount == 0 ? dataset.getFanCount() : Math.min(fanCount, dataset.getFanCount());
    }
}
