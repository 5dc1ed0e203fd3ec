package io.hotshard.testkit;

import static io.hotshard.testkit.TicketingScenario.PRICE_CENTS;
import static io.hotshard.testkit.TicketingScenario.requireOk;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.ticketing.Availability;
import io.hotshard.ticketing.CreateEventRequest;
import io.hotshard.ticketing.EventRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.HoldRequest;
import io.hotshard.ticketing.SeatMapRequest;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.SeatState;
import io.hotshard.ticketing.SectionSpec;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** All holds of an event expire during an outage, which leaves a backlog of scheduled calls. */
final class HoldExpiryScenarioTest {
    private static final long EVENT_ID = 1;
    private static final int SEAT_COUNT = 20_000;
    private static final int LAST_SEAT = SEAT_COUNT - 1;
    private static final int HOLD_TIMEOUT_MS = 10_000;

    @AutoClose
    private final TicketingScenario scenario = new TicketingScenario(1, 3, 1);

    @Test
    void freesFanLimitWithRefusedCheckout() {
        checkPurchaseAfter(Functions.CHECKOUT_HOLD, true);
    }

    @Test
    void freesSeatWithRefusedRelease() {
        checkPurchaseAfter(Functions.RELEASE_HOLD, false);
    }

    private void checkPurchaseAfter(TransactionFunction<HoldRequest, ?> function, boolean isSameFan) {
        long[] fanIds = scenario.createWallets(0, 2);
        HoldRequest hold = holdAllSeats(fanIds[0]);
        scenario.cluster.getNodes().forEach(node -> node.crashProcess(false));
        scenario.cluster.runFor(2 * HOLD_TIMEOUT_MS);
        scenario.cluster.getNodes().forEach(SimulatedNode::startProcess);
        while (scenario.cluster.getShards().getFirst().findLeader() == null) {
            scenario.cluster.runFor(1);
        }

        assertEquals("HOLD_NOT_FOUND", callFunction(function, hold).getStatus());
        // The backlog has freed seat 0, so only the fan's limit can refuse it.
        SeatRequest purchase = isSameFan
                ? SeatRequest.ofSeats(EVENT_ID, fanIds[0], 0)
                : SeatRequest.ofSeats(EVENT_ID, fanIds[1], LAST_SEAT);
        assertEquals("OK", callFunction(Functions.PURCHASE_SEATS, purchase).getStatus());
        assertEquals(
                isSameFan ? SeatState.FREE : SeatState.SOLD,
                callFunction(Functions.GET_SEAT_MAP, new SeatMapRequest(EVENT_ID))
                        .getValue()
                        .getState(LAST_SEAT));
        assertTrue(readAvailability().heldCount() > 0, "the backlog ended before the calls");

        scenario.cluster.runFor(HOLD_TIMEOUT_MS);
        assertEquals(new Availability(SEAT_COUNT - 1, 0, 1, PRICE_CENTS), readAvailability());
    }

    /** The hold of seat 0 expires first. Returns that of LAST_SEAT, which belongs to fanId and expires last. */
    private HoldRequest holdAllSeats(long fanId) {
        List<SectionSpec> sections = List.of(new SectionSpec("floor", SEAT_COUNT / 100, 100, PRICE_CENTS));
        callFunction(
                Functions.CREATE_EVENT, new CreateEventRequest(EVENT_ID, sections, null, 1, (long) HOLD_TIMEOUT_MS));
        callFunction(Functions.HOLD_SEATS, SeatRequest.ofSeats(EVENT_ID, 0, 0));
        IntStream.range(1, LAST_SEAT)
                .mapToObj(seat -> scenario.submitCall(Functions.HOLD_SEATS, SeatRequest.ofSeats(EVENT_ID, -seat, seat)))
                .gather(Gatherers.windowFixed(500))
                .forEach(calls -> calls.forEach(call -> requireOk(call.get())));
        long holdId = callFunction(Functions.HOLD_SEATS, SeatRequest.ofSeats(EVENT_ID, fanId, LAST_SEAT))
                .getValue()
                .holdId();
        return new HoldRequest(EVENT_ID, holdId, fanId);
    }

    private Availability readAvailability() {
        return callFunction(Functions.GET_AVAILABILITY, new EventRequest(EVENT_ID))
                .getValue();
    }

    private <A extends Record, V extends Record> Result<V> callFunction(
            TransactionFunction<A, V> function, A arguments) {
        return scenario.requests.executeRequest(function, arguments).requireResult();
    }
}
