package io.hotshard.ticketing;

import static io.hotshard.ticketing.Functions.CREATE_EVENT;
import static io.hotshard.ticketing.Functions.DEPOSIT_FUNDS;
import static io.hotshard.ticketing.Functions.GET_AVAILABILITY;
import static io.hotshard.ticketing.Functions.GET_SEAT_MAP;
import static io.hotshard.ticketing.Functions.GET_WALLET;
import static io.hotshard.ticketing.Functions.HOLD_SEATS;
import static io.hotshard.ticketing.Functions.PURCHASE_SEATS;
import static io.hotshard.ticketing.Functions.REFUND_ORDER;
import static io.hotshard.ticketing.Functions.TRANSFER_ORDER;
import static io.hotshard.ticketing.Tables.EVENTS;
import static io.hotshard.ticketing.Tables.FAN_ORDERS;
import static io.hotshard.ticketing.Tables.FAN_SEAT_COUNTS;
import static io.hotshard.ticketing.Tables.HOLDS;
import static io.hotshard.ticketing.Tables.ORDERS;
import static io.hotshard.ticketing.Tables.WALLETS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Empty;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Result;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.function.Executable;

/** One event's database, with shorthands for calls. After each test, it audits the seats and the money. */
abstract class TicketingFixture {
    static final long EVENT_ID = 42;
    static final long FAN_ID = 7;
    static final long OTHER_FAN_ID = 8;
    static final long PRICE_CENTS = 100;
    static final long HOLD_TIMEOUT_MS = 1_000;

    final MapDatabase database = new MapDatabase();
    /** Sums are compared modulo 2^64, since several wallets can be nearly full. */
    private long depositedCents;

    void createEvent(Integer maxSeatsPerFan, List<SectionSpec> sections) {
        assertTrue(database.call(
                        CREATE_EVENT, new CreateEventRequest(EVENT_ID, sections, null, maxSeatsPerFan, HOLD_TIMEOUT_MS))
                .isOk());
    }

    void createEvent(int rowCount, int seatsPerRow) {
        createEvent(null, List.of(new SectionSpec("main", rowCount, seatsPerRow, PRICE_CENTS)));
    }

    void depositFunds(long fanId, long amountCents) {
        assertTrue(database.call(DEPOSIT_FUNDS, new DepositRequest(fanId, amountCents))
                .isOk());
        depositedCents += amountCents;
    }

    long getBalance(long fanId) {
        return database.call(GET_WALLET, new WalletRequest(fanId)).getValue().balanceCents();
    }

    Availability getAvailability() {
        return database.call(GET_AVAILABILITY, new EventRequest(EVENT_ID)).getValue();
    }

    Result<Purchase> purchaseSeats(long fanId, int... seats) {
        return database.call(PURCHASE_SEATS, SeatRequest.ofSeats(EVENT_ID, fanId, seats));
    }

    Result<Purchase> purchaseQuantity(long fanId, int quantity) {
        return database.call(PURCHASE_SEATS, SeatRequest.ofQuantity(EVENT_ID, fanId, quantity));
    }

    Result<Refund> refundOrder(long orderId) {
        return database.call(REFUND_ORDER, new OrderRequest(EVENT_ID, orderId));
    }

    Result<Empty> transferOrder(long orderId, long fromFanId, long toFanId) {
        return database.call(TRANSFER_ORDER, new TransferOrderRequest(EVENT_ID, orderId, fromFanId, toFanId));
    }

    HoldRequest holdSeats(long fanId, int... seats) {
        HeldSeats hold = database.call(HOLD_SEATS, SeatRequest.ofSeats(EVENT_ID, fanId, seats))
                .getValue();
        assertEquals(database.getTimeMs() + HOLD_TIMEOUT_MS, hold.expiresAt());
        return new HoldRequest(EVENT_ID, hold.holdId(), fanId);
    }

    static void assertRejected(Rejection expected, Result<?> result) {
        assertEquals(expected.name(), result.getStatus());
    }

    static void assertInvalid(String expectedText, Executable action) {
        String message = assertThrows(InvalidArgumentException.class, action).getMessage();
        assertTrue(message.contains(expectedText), message);
    }

    @AfterEach
    void auditTables() {
        List<Order> orders = database.exportTable(ORDERS).stream()
                .filter(order -> !order.refunded())
                .toList();
        auditMoney(orders);
        assertEquals(
                orders.stream()
                        .map(order -> order.ownerFanId() + ":" + order.orderId())
                        .sorted()
                        .toList(),
                database.exportTable(FAN_ORDERS).stream()
                        .map(order -> order.fanId() + ":" + order.orderId())
                        .sorted()
                        .toList());
        for (Event event : database.exportTable(EVENTS)) {
            auditSeats(event, orders);
        }
    }

    private void auditMoney(List<Order> orders) {
        long revenueCents = database.exportTable(EVENTS).stream()
                .mapToLong(Event::revenueCents)
                .sum();
        assertEquals(orders.stream().mapToLong(Order::totalCents).sum(), revenueCents);
        long totalCents = revenueCents;
        for (Wallet wallet : database.exportTable(WALLETS)) {
            assertTrue(wallet.balanceCents() >= 0, wallet.toString());
            assertEquals(
                    orders.stream()
                            .filter(order -> order.payerFanId() == wallet.fanId())
                            .mapToLong(Order::totalCents)
                            .sum(),
                    wallet.refundableCents());
            totalCents += wallet.balanceCents();
        }
        assertEquals(depositedCents, totalCents);
    }

    private void auditSeats(Event event, List<Order> orders) {
        BitSet soldSeats = new BitSet();
        BitSet heldSeats = new BitSet();
        Map<Long, Integer> seatCountsByFan = new HashMap<>();
        for (Order order : orders) {
            addSeats(soldSeats, order.seats());
            seatCountsByFan.merge(order.ownerFanId(), order.seats().length, Integer::sum);
        }
        for (Hold hold : database.exportTable(HOLDS)) {
            addSeats(heldSeats, hold.seats());
            seatCountsByFan.merge(hold.fanId(), hold.seats().length, Integer::sum);
        }
        assertEquals(soldSeats.cardinality(), event.soldCount());
        assertEquals(heldSeats.cardinality(), event.heldCount());
        SeatMap map =
                database.call(GET_SEAT_MAP, new SeatMapRequest(event.eventId())).getValue();
        assertEquals(soldSeats.get(0, map.seatCount()), BitSet.valueOf(map.soldBitmap()));
        assertEquals(heldSeats.get(0, map.seatCount()), BitSet.valueOf(map.heldBitmap()));
        Map<Long, Integer> storedCounts = new HashMap<>();
        database.exportTable(FAN_SEAT_COUNTS).forEach(row -> storedCounts.put(row.fanId(), row.seatCount()));
        assertEquals(event.settings().maxSeatsPerFan() == 0 ? Map.of() : seatCountsByFan, storedCounts);
    }

    private static void addSeats(BitSet target, int[] seats) {
        for (int seat : seats) {
            assertFalse(target.get(seat), "seat=" + seat + " is taken twice");
            target.set(seat);
        }
    }
}
