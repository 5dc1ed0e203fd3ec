package io.hotshard.ticketing;

import static io.hotshard.ticketing.SeatState.HELD;
import static io.hotshard.ticketing.SeatState.SOLD;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Empty;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The inventory as another application uses it. The event has two seats for 100 cents, two for 300, and a limit of three. */
final class SeatsTest {
    private static final long EVENT_ID = 1;
    private static final long FAN_ID = 7;

    private final MapDatabase database = new MapDatabase();

    @BeforeEach
    void createEvent() {
        List<SectionSpec> sections = List.of(new SectionSpec("back", 1, 2, 100), new SectionSpec("front", 1, 2, 300));
        database.call(Functions.CREATE_EVENT, new CreateEventRequest(EVENT_ID, sections, null, 3, null))
                .getValue();
    }

    @Test
    void keepsTheTotalsThroughAHoldASaleAndARelease() {
        int[] seats = {2, 1};
        runTransaction(context -> assertEquals(
                400,
                Seats.takeSeats(context, SeatRequest.ofSeats(EVENT_ID, FAN_ID, seats), HELD)
                        .getValue()
                        .totalCents()));
        assertAvailability(new Availability(2, 2, 0, 0));

        runTransaction(context -> Seats.sellHeldSeats(context, EVENT_ID, seats));
        assertAvailability(new Availability(2, 0, 2, 400));

        runTransaction(context -> Seats.releaseSeats(context, EVENT_ID, FAN_ID, seats, SOLD));
        assertAvailability(new Availability(4, 0, 0, 0));
        runTransaction(context -> assertArrayEquals(
                new int[] {0, 1}, takeSeats(context, 2).getValue().seats()));
    }

    @Test
    void countsNoRejectedSeatsInATransactionThatContinues() {
        runTransaction(context -> {
            assertTrue(takeSeats(context, 2).isOk());
            assertEquals(Result.reject(Rejection.FAN_LIMIT_EXCEEDED), takeSeats(context, 2));
            assertTrue(takeSeats(context, 1).isOk());
        });
    }

    @Test
    void raisesNoLimitByReleasingSeatsOfAnotherFan() {
        int[] seats = {0, 1};
        runTransaction(context -> Seats.takeSeats(context, SeatRequest.ofSeats(EVENT_ID, FAN_ID + 1, seats), SOLD));
        runTransaction(context -> Seats.releaseSeats(context, EVENT_ID, FAN_ID, seats, SOLD));
        runTransaction(context -> {
            assertTrue(takeSeats(context, 2).isOk());
            assertEquals(Result.reject(Rejection.FAN_LIMIT_EXCEEDED), takeSeats(context, 2));
        });
    }

    @Test
    void refusesSeatsThatAreInAnotherStateOrAbsent() {
        assertThrows(
                IllegalStateException.class,
                () -> runTransaction(context -> Seats.sellHeldSeats(context, EVENT_ID, new int[] {0})));
        assertThrows(
                InvalidArgumentException.class,
                () -> runTransaction(context -> Seats.releaseSeats(context, EVENT_ID, FAN_ID, new int[] {4}, SOLD)));
    }

    private static Result<Seats.Taken> takeSeats(TransactionContext context, int quantity) {
        return Seats.takeSeats(context, SeatRequest.ofQuantity(EVENT_ID, FAN_ID, quantity), SOLD);
    }

    private void assertAvailability(Availability expected) {
        assertEquals(Result.ok(expected), database.call(Functions.GET_AVAILABILITY, new EventRequest(EVENT_ID)));
    }

    private void runTransaction(Consumer<TransactionContext> body) {
        database.call(
                TransactionFunction.define("run", EventRequest.class, Empty.class)
                        .homeIn(Tables.EVENT, EventRequest::eventId)
                        .writes((context, request) -> {
                            body.accept(context);
                            return Result.ok();
                        }),
                new EventRequest(EVENT_ID));
    }
}
