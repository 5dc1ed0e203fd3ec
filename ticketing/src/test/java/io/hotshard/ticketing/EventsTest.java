package io.hotshard.ticketing;

import static io.hotshard.ticketing.Functions.ADD_SECTION;
import static io.hotshard.ticketing.Functions.CANCEL_EVENT;
import static io.hotshard.ticketing.Functions.CHECKOUT_HOLD;
import static io.hotshard.ticketing.Functions.GET_SEAT_MAP;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Result;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventsTest extends TicketingFixture {
    @ParameterizedTest
    @CsvSource({"1, 1, 2000000", "1, 2000000, 1", "20000, 1, 100", "20000, 10, 1"})
    void createsLargestEventsWithinWriteSetLimits(int sectionCount, int rowCount, int seatsPerRow) {
        createEvent(
                null,
                IntStream.range(0, sectionCount)
                        .mapToObj(i -> new SectionSpec("s" + i, rowCount, seatsPerRow, PRICE_CENTS))
                        .toList());
        int seatCount = sectionCount * rowCount * seatsPerRow;
        depositFunds(FAN_ID, PRICE_CENTS);
        assertTrue(purchaseSeats(FAN_ID, seatCount - 1).isOk());
        assertEquals(seatCount - 1, getAvailability().freeCount());
    }

    @Test
    void extendsEventToSeatLimit() {
        createEvent(TicketingLimits.MAX_NEW_SEATS / 50, 50);
        int lastIndex = TicketingLimits.MAX_SEATS_PER_EVENT / TicketingLimits.MAX_NEW_SEATS - 1;
        for (int i = 1; i <= lastIndex; i++) {
            int seatsPerRow = i == lastIndex ? 100 : 50;
            assertTrue(addSection("s" + i, TicketingLimits.MAX_NEW_SEATS / seatsPerRow, seatsPerRow)
                    .isOk());
        }
        assertInvalid("outside 1..100000000", () -> addSection("extra", 1, 1));
        depositFunds(FAN_ID, 1_000_000);
        assertEquals(
                lastIndex * TicketingLimits.MAX_NEW_SEATS,
                purchaseQuantity(FAN_ID, 51).getValue().seats()[0]);
        assertTrue(database.getLastCost().getCount <= 12, "getCount=" + database.getLastCost().getCount);
    }

    @Test
    void distinguishesSectionsByName() {
        createEvent(1, 3);
        // These names have the same String.hashCode.
        assertEquals(new EventSize(303), addSection("Aa", 3, 100).getValue());
        assertEquals(new EventSize(313), addSection("BB", 1, 10).getValue());
        assertRejected(Rejection.SECTION_EXISTS, addSection("Aa", 1, 1));
        assertRejected(
                Rejection.SECTION_NOT_FOUND, database.call(GET_SEAT_MAP, new SeatMapRequest(EVENT_ID, "C#", null)));
        depositFunds(FAN_ID, 1_000);
        assertTrue(purchaseSeats(FAN_ID, 302, 304).isOk());
        holdSeats(FAN_ID, 312);
        SeatMap map = database.call(GET_SEAT_MAP, new SeatMapRequest(EVENT_ID, "BB", null))
                .getValue();
        assertEquals(303, map.firstSeat());
        assertEquals(10, map.seatCount());
        assertArrayEquals(new byte[] {2, 0}, map.soldBitmap());
        assertArrayEquals(new byte[] {0, 2}, map.heldBitmap());
        assertNull(map.nextSeat());
    }

    @Test
    void distinguishesNamesWithTheSameHashCodeAndChecksum() {
        String firstName = "Aa".repeat(33);
        String secondName = "BBAaAaAaBBBBBBBBAaBBBBAaBBBBBBAaAaAaBBBBAaBBBBBBBBAaBBAaAaAaAaAaBB";
        createEvent(1, 3);
        assertEquals(Result.ok(new EventSize(8)), addSection(firstName, 1, 5));
        assertRejected(Rejection.SECTION_NOT_FOUND, getSectionMap(secondName));
        assertEquals(Result.ok(new EventSize(15)), addSection(secondName, 1, 7));

        assertRejected(Rejection.SECTION_EXISTS, addSection(firstName, 1, 1));
        assertRejected(Rejection.SECTION_EXISTS, addSection(secondName, 1, 1));
        assertEquals(5, getSectionMap(firstName).getValue().seatCount());
        assertEquals(7, getSectionMap(secondName).getValue().seatCount());
    }

    private Result<SeatMap> getSectionMap(String sectionName) {
        return database.call(GET_SEAT_MAP, new SeatMapRequest(EVENT_ID, sectionName, null));
    }

    @Test
    void splitsLargeSeatMapIntoPages() {
        createEvent(1, SeatMaps.PAGE_SEAT_COUNT + 5);
        holdSeats(FAN_ID, SeatMaps.PAGE_SEAT_COUNT + 4);
        Integer nextSeat = database.call(GET_SEAT_MAP, new SeatMapRequest(EVENT_ID))
                .getValue()
                .nextSeat();
        SeatMap lastPage = database.call(GET_SEAT_MAP, new SeatMapRequest(EVENT_ID, null, nextSeat))
                .getValue();
        assertEquals(5, lastPage.seatCount());
        assertEquals(SeatState.HELD, lastPage.getState(SeatMaps.PAGE_SEAT_COUNT + 4));
        assertInvalid(
                "firstSeat", () -> database.call(GET_SEAT_MAP, new SeatMapRequest(EVENT_ID, null, Integer.MAX_VALUE)));
    }

    @Test
    void refundsOtherFansOfCancelledEventWhileOneWalletIsUnavailable() {
        createEvent(20, 50);
        depositFunds(FAN_ID, 100_000);
        depositFunds(OTHER_FAN_ID, 100_000);
        for (int i = 0; i < 600; i++) {
            assertTrue(purchaseQuantity(i % 2 == 0 ? FAN_ID : OTHER_FAN_ID, 1).isOk());
        }
        HoldRequest hold = holdSeats(FAN_ID, 999);
        assertTrue(database.call(CANCEL_EVENT, new EventRequest(EVENT_ID)).isOk());
        assertRejected(Rejection.SALE_NOT_OPEN, purchaseQuantity(FAN_ID, 1));
        assertRejected(Rejection.SALE_NOT_OPEN, database.call(CHECKOUT_HOLD, hold));

        database.getUnavailableFanIds().add(FAN_ID);
        database.advanceTime(0);
        assertEquals(100_000, getBalance(OTHER_FAN_ID));
        assertEquals(new Availability(700, 0, 300, 30_000), getAvailability());

        database.getUnavailableFanIds().clear();
        database.advanceTime(0);
        assertEquals(new Availability(1_000, 0, 0, 0), getAvailability());
        assertEquals(0, database.getScheduledCallCount());
    }

    private Result<EventSize> addSection(String name, int rowCount, int seatsPerRow) {
        return database.call(
                ADD_SECTION,
                new AddSectionRequest(EVENT_ID, new SectionSpec(name, rowCount, seatsPerRow, PRICE_CENTS)));
    }
}
