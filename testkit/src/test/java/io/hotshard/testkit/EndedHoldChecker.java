package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.HeldSeats;
import io.hotshard.ticketing.SeatMapRequest;
import io.hotshard.ticketing.SeatState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Checks that a seat is held after HOLD_NOT_FOUND only by a later hold. */
final class EndedHoldChecker {
    /** @param requestIndex the number of holdSeats requests that started before this one */
    record AcknowledgedHold(long eventId, HeldSeats result, int requestIndex) {}

    /** @param requestCount the number of holdSeats requests that started before the read ended */
    private record HeldSeat(AcknowledgedHold endedHold, int seat, int requestCount) {
        boolean canBelongTo(AcknowledgedHold hold) {
            return hold.eventId() == endedHold.eventId()
                    && hold.result().holdId() > endedHold.result().holdId()
                    && hold.requestIndex() < requestCount
                    && IntStream.of(hold.result().seats()).anyMatch(otherSeat -> otherSeat == seat);
        }
    }

    private final List<AcknowledgedHold> holds = new ArrayList<>();
    private final List<HeldSeat> heldSeats = new ArrayList<>();
    private int requestCount;

    /** Returns the requestIndex of a holdSeats request that starts now. */
    int recordRequest() {
        return requestCount++;
    }

    void recordHold(AcknowledgedHold hold) {
        holds.add(hold);
    }

    /** Must follow an answer that called hold ended. */
    void readSeats(Requests requests, AcknowledgedHold hold) {
        requests.submitRequest(Functions.GET_SEAT_MAP, new SeatMapRequest(hold.eventId()), outcome -> {
            for (int seat : hold.result().seats()) {
                if (outcome.result() != null && outcome.result().getValue().getState(seat) == SeatState.HELD) {
                    heldSeats.add(new HeldSeat(hold, seat, requestCount));
                }
            }
        });
    }

    /** Must follow the last answer. */
    void checkHeldSeats() {
        for (HeldSeat heldSeat : heldSeats) {
            assertTrue(holds.stream().anyMatch(heldSeat::canBelongTo), () -> "an ended hold kept " + heldSeat);
        }
    }
}
