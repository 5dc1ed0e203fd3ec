package io.hotshard.bench.check;

import io.hotshard.ticketing.CreateEventRequest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The immutable state of {@link TicketingModel}. Seats, counts and revenue are derived from the reservations. */
record TicketingState(
        Map<Long, CreateEventRequest> events, Map<Long, Long> balances, Map<ReservationId, Reservation> reservations) {
    static final TicketingState EMPTY = new TicketingState(Map.of(), Map.of(), Map.of());

    record ReservationId(long eventId, long id) {}

    enum Status {
        HELD,
        HOLD_ENDED,
        PAID,
        REFUNDED
    }

    /** A hold or an order. Ended ones stay, so that the reuse of an ID is detected. */
    record Reservation(ReservationId id, Status status, long payerFanId, long ownerFanId, List<Integer> seats) {
        boolean occupiesSeats() {
            return status == Status.HELD || status == Status.PAID;
        }

        Reservation withStatus(Status newStatus) {
            return new Reservation(id, newStatus, payerFanId, ownerFanId, seats);
        }

        int[] copySeats() {
            return seats.stream().mapToInt(Integer::intValue).toArray();
        }
    }

    TicketingState withEvent(CreateEventRequest event) {
        return new TicketingState(copyWith(events, event.eventId(), event), balances, reservations);
    }

    TicketingState withReservation(Reservation reservation) {
        return new TicketingState(events, balances, copyWith(reservations, reservation.id(), reservation));
    }

    TicketingState addCents(long fanId, long amountCents) {
        return new TicketingState(
                events, copyWith(balances, fanId, getBalanceCents(fanId) + amountCents), reservations);
    }

    long getBalanceCents(long fanId) {
        return balances.getOrDefault(fanId, 0L);
    }

    Stream<Reservation> streamReservations(Status status) {
        return reservations.values().stream().filter(reservation -> reservation.status() == status);
    }

    /** Returns the seats of the event's current holds and orders that satisfy filter. */
    BitSet collectSeats(long eventId, Predicate<Reservation> filter) {
        BitSet seats = new BitSet();
        for (Reservation reservation : reservations.values()) {
            if (reservation.id().eventId() == eventId && reservation.occupiesSeats() && filter.test(reservation)) {
                reservation.seats().forEach(seats::set);
            }
        }
        return seats;
    }

    private static <K, V> Map<K, V> copyWith(Map<K, V> map, K key, V value) {
        Map<K, V> copy = new HashMap<>(map);
        copy.put(key, value);
        return copy;
    }
}
