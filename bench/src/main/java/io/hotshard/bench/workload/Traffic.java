package io.hotshard.bench.workload;

import static io.hotshard.bench.workload.Ranges.requireRange;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.hotshard.ticketing.TicketingLimits;
import java.util.List;
import java.util.Optional;

/** One class of traffic, hot or background: its events, its rate of scheduled calls per second, and its mix. */
public record Traffic(
        double rate,
        int connections,
        int maxRequestIdAgeMs,
        Events events,
        RepeatedFans repeatedFans,
        List<CallType> calls) {
    public static final int MAX_QUANTITY = 16;

    private static final double MAX_START_FRACTION = 0.99;

    public Traffic {
        requireRange("rate", rate, 0, 1e9);
        requireRange("connections", connections, 1, 50_000);
        requireRange("maxRequestIdAgeMs", maxRequestIdAgeMs, 0, 12 * 3_600_000);
        if (rate > 0) {
            requireRange("events.count", events.count(), 1, Integer.MAX_VALUE);
            requireRange("number of calls", calls.size(), 1, 1_000);
        }
        for (CallType call : calls) {
            requireRange("calls[].maxQuantity", call.maxQuantity(), 1, events.seatsPerRow());
        }
    }

    /** Returns whether a seat that has been taken can become free again. */
    public boolean canFreeSeats() {
        return calls.stream().anyMatch(call -> freesSeats(call.function(), call.followUps()));
    }

    /** Returns the share of the scheduled calls that are of type call. */
    public double getShare(CallType call) {
        return call.weight() / calls.stream().mapToDouble(CallType::weight).sum();
    }

    private static boolean freesSeats(Operation function, List<FollowUp> followUps) {
        return function == Operation.HOLD_SEATS
                || function == Operation.REFUND_ORDER
                || followUps.stream().anyMatch(followUp -> freesSeats(followUp.function(), followUp.followUps()));
    }

    /**
     * Events chosen with Zipf exponent skew. A seatCount of 0 sizes each event so that it cannot sell out.
     *
     * @param waveStartFractions the fractions of the run's duration at which the events open, in rotation by rank
     */
    public record Events(
            int count,
            double skew,
            int seatCount,
            int seatsPerRow,
            long priceCents,
            int holdTimeoutMs,
            List<Double> waveStartFractions,
            List<AddedEvent> addedEvents) {
        /** The seats of an added event fit in one createEvent call. */
        private static final int MAX_ADDED_SEAT_COUNT = 1_000_000;

        public Events {
            requireRange("count", count, 0, 10_000_000);
            requireRange("skew", skew, 0, 10);
            requireRange("seatCount", seatCount, 0, TicketingLimits.MAX_SEATS_PER_EVENT);
            requireRange("seatsPerRow", seatsPerRow, 1, 1_000);
            requireRange("priceCents", (double) priceCents, 2, 1_000_000);
            requireRange("holdTimeoutMs", holdTimeoutMs, 1, 3_600_000);
            if (seatCount % seatsPerRow != 0) {
                throw new IllegalArgumentException(
                        "seatCount=" + seatCount + " is not a multiple of seatsPerRow=" + seatsPerRow);
            }
            requireRange("number of waveStartFractions", waveStartFractions.size(), 1, 1_000);
            waveStartFractions.forEach(
                    fraction -> requireRange("waveStartFractions[]", fraction, 0, MAX_START_FRACTION));
            for (AddedEvent event : addedEvents) {
                requireRange("addedEvents[].rank", event.rank(), 1, count - 1);
                requireRange("seatCount with addedEvents", seatCount, 1, MAX_ADDED_SEAT_COUNT);
            }
        }

        Optional<AddedEvent> findAddedEvent(int rank) {
            return addedEvents.stream().filter(event -> event.rank() == rank).findFirst();
        }

        double getStartFraction(int rank) {
            return findAddedEvent(rank)
                    .map(AddedEvent::startFraction)
                    .orElse(waveStartFractions.get(rank % waveStartFractions.size()));
        }
    }

    /** An event that is neither loaded nor isolated, and opens at startFraction of the run's duration. */
    public record AddedEvent(int rank, double startFraction) {
        public AddedEvent {
            requireRange("startFraction", startFraction, 0, MAX_START_FRACTION);
        }
    }

    /** This fraction of the scheduled calls takes the fan of another call of about the last windowMs. */
    public record RepeatedFans(double fraction, int windowMs) {
        public RepeatedFans {
            requireRange("fraction", fraction, 0, 0.99);
            requireRange("windowMs", windowMs, 1, 60_000);
        }
    }

    /** A call made after an OK result, on top of the rate. At most one of a list is drawn. */
    public record FollowUp(
            Operation function, double probability, int minDelayMs, int maxDelayMs, List<FollowUp> followUps) {
        public FollowUp {
            requireRange("probability", probability, 0, 1);
            requireRange("minDelayMs", minDelayMs, 0, 60_000);
            requireRange("maxDelayMs", maxDelayMs, minDelayMs, 60_000);
            validateFollowUps(function, followUps);
        }
    }

    /** One component of the mix. A fanCount or recipientCount of 0 stands for all fans. */
    @JsonIgnoreProperties("homeAtRecipient") // Every plan.json of a release up to b781a51f has it.
    public record CallType(
            Operation function,
            double weight,
            boolean namedSeats,
            double seatSkew,
            int minQuantity,
            int maxQuantity,
            int fanCount,
            double fanSkew,
            int recipientCount,
            int amountCents,
            double duplicateFraction,
            List<FollowUp> followUps) {
        public CallType {
            requireRange("weight", weight, 1e-9, 1e9);
            requireRange("seatSkew", seatSkew, 0, 10);
            requireRange("minQuantity", minQuantity, 1, MAX_QUANTITY);
            requireRange("maxQuantity", maxQuantity, minQuantity, MAX_QUANTITY);
            requireRange("fanCount", fanCount, 0, Integer.MAX_VALUE);
            requireRange("fanSkew", fanSkew, 0, 10);
            requireRange("recipientCount", recipientCount, 0, Integer.MAX_VALUE);
            requireRange("amountCents", amountCents, 1, Integer.MAX_VALUE);
            requireRange("duplicateFraction", duplicateFraction, 0, function.isWrite() ? 1 : 0);
            validateFollowUps(function, followUps);
        }
    }

    private static void validateFollowUps(Operation function, List<FollowUp> followUps) {
        double probability =
                followUps.stream().mapToDouble(FollowUp::probability).sum();
        requireRange("sum of followUps[].probability", probability, 0, 1);
        for (FollowUp followUp : followUps) {
            if (!function.canPrecede(followUp.function())) {
                throw new IllegalArgumentException("followUps[].function="
                        + followUp.function().getFunctionName() + " cannot follow " + function.getFunctionName());
            }
        }
    }
}
