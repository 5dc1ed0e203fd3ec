package io.hotshard.ticketing;

import static io.hotshard.ticketing.Functions.CHECKOUT_HOLD;
import static io.hotshard.ticketing.Functions.RELEASE_HOLD;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HoldsTest extends TicketingFixture {
    @Test
    void checksOutHoldOnceAndCancelsItsExpiry() {
        createEvent(1, 5);
        HoldRequest hold = holdSeats(FAN_ID, 1, 2);
        assertEquals(new Availability(3, 2, 0, 0), getAvailability());
        assertRejected(Rejection.SEAT_UNAVAILABLE, purchaseSeats(OTHER_FAN_ID, 2));
        assertRejected(Rejection.INSUFFICIENT_FUNDS, database.call(CHECKOUT_HOLD, hold));
        depositFunds(FAN_ID, 1_000);
        assertRejected(
                Rejection.HOLD_NOT_FOUND,
                database.call(RELEASE_HOLD, new HoldRequest(EVENT_ID, hold.holdId(), OTHER_FAN_ID)));
        assertArrayEquals(
                new int[] {1, 2}, database.call(CHECKOUT_HOLD, hold).getValue().seats());
        assertEquals(0, database.getScheduledCallCount());
        assertRejected(Rejection.HOLD_NOT_FOUND, database.call(CHECKOUT_HOLD, hold));
        assertEquals(new Availability(3, 0, 2, 200), getAvailability());
    }

    @Test
    void endsHoldAtItsExpiryTimeBeforeScheduledCallRuns() {
        createEvent(1, 5);
        depositFunds(FAN_ID, 1_000);
        HoldRequest hold = holdSeats(FAN_ID, 1);
        database.advanceTime(HOLD_TIMEOUT_MS - 1);
        assertEquals(1, getAvailability().heldCount());
        database.skipTime(1);
        assertRejected(Rejection.HOLD_NOT_FOUND, database.call(CHECKOUT_HOLD, hold));
        database.advanceTime(0);
        assertEquals(new Availability(5, 0, 0, 0), getAvailability());
    }

    @ParameterizedTest(name = "checksOut={0}")
    @ValueSource(booleans = {true, false})
    void countsHoldNowhereAfterHoldNotFound(boolean checksOut) {
        createEvent(2, List.of(new SectionSpec("main", 1, 2, PRICE_CENTS)));
        depositFunds(FAN_ID, 1_000);
        HoldRequest hold = holdSeats(FAN_ID, 0, 1);
        database.skipTime(HOLD_TIMEOUT_MS);
        assertRejected(
                Rejection.HOLD_NOT_FOUND,
                checksOut ? database.call(CHECKOUT_HOLD, hold) : database.call(RELEASE_HOLD, hold));

        assertEquals(new Availability(2, 0, 0, 0), getAvailability());
        auditTables();
        assertEquals("OK", purchaseSeats(FAN_ID, 1).getStatus());
        assertEquals("OK", purchaseQuantity(FAN_ID, 1).getStatus());
        database.advanceTime(0);
        assertEquals(new Availability(0, 0, 2, 200), getAvailability());
    }

    @Test
    void keepsLaterHoldWhenEarlierHoldEndsAgain() {
        createEvent(1, 5);
        HoldRequest hold = holdSeats(FAN_ID, 1);
        assertTrue(database.call(RELEASE_HOLD, hold).isOk());
        database.advanceTime(1);
        holdSeats(FAN_ID, 1);
        assertRejected(Rejection.HOLD_NOT_FOUND, database.call(RELEASE_HOLD, hold));
        database.advanceTime(HOLD_TIMEOUT_MS - 1);
        assertEquals(1, getAvailability().heldCount());
    }
}
