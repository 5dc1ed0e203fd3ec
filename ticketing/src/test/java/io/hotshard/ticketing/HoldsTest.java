package io.hotshard.ticketing;

import static io.hotshard.ticketing.Functions.CHECKOUT_HOLD;
import static io.hotshard.ticketing.Functions.RELEASE_HOLD;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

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
