package io.hotshard.ticketing;

import static io.hotshard.ticketing.Functions.CHECKOUT_HOLD;
import static io.hotshard.ticketing.Functions.CREATE_EVENT;
import static io.hotshard.ticketing.Functions.GET_ORDER;
import static io.hotshard.ticketing.Functions.GET_WALLET;
import static io.hotshard.ticketing.Functions.LIST_ORDERS;
import static io.hotshard.ticketing.Functions.TRANSFER_FUNDS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrdersTest extends TicketingFixture {
    @Test
    void takesAllSeatsOrNone() {
        createEvent(2, 5);
        depositFunds(FAN_ID, 1_000);
        Purchase purchase = purchaseSeats(FAN_ID, 6, 2).getValue();
        assertArrayEquals(new int[] {6, 2}, purchase.seats());
        assertEquals(200, purchase.totalCents());
        assertRejected(Rejection.SEAT_UNAVAILABLE, purchaseSeats(FAN_ID, 1, 2));
        assertRejected(Rejection.SEAT_UNAVAILABLE, purchaseSeats(FAN_ID, 1, 10));
        assertRejected(Rejection.SOLD_OUT, purchaseQuantity(FAN_ID, 4));
        assertEquals(new Availability(8, 0, 2, 200), getAvailability());
        assertEquals(800, getBalance(FAN_ID));
    }

    @Test
    void rejectsPurchaseWithoutEventSaleOrFunds() {
        assertRejected(Rejection.EVENT_NOT_FOUND, purchaseQuantity(FAN_ID, 1));
        List<SectionSpec> sections = List.of(new SectionSpec("main", 1, 5, PRICE_CENTS));
        CreateEventRequest request = new CreateEventRequest(EVENT_ID, sections, database.getTimeMs() + 10, null, null);
        assertEquals(new EventSize(5), database.call(CREATE_EVENT, request).getValue());
        assertRejected(Rejection.EVENT_EXISTS, database.call(CREATE_EVENT, request));
        database.advanceTime(9);
        assertRejected(Rejection.SALE_NOT_OPEN, purchaseQuantity(FAN_ID, 1));
        database.advanceTime(1);
        assertRejected(Rejection.INSUFFICIENT_FUNDS, purchaseQuantity(FAN_ID, 1));
        depositFunds(FAN_ID, PRICE_CENTS - 1);
        assertRejected(Rejection.INSUFFICIENT_FUNDS, purchaseQuantity(FAN_ID, 1));
        depositFunds(FAN_ID, 1);
        assertTrue(purchaseQuantity(FAN_ID, 1).isOk());
    }

    @Test
    void refundsPayerOnceAfterTransfer() {
        createEvent(1, 5);
        depositFunds(FAN_ID, 200);
        long orderId = purchaseQuantity(FAN_ID, 2).getValue().orderId();
        assertRejected(Rejection.NOT_OWNER, transferOrder(orderId, OTHER_FAN_ID, FAN_ID));
        assertTrue(transferOrder(orderId, FAN_ID, OTHER_FAN_ID).isOk());
        assertEquals(
                OTHER_FAN_ID,
                database.call(GET_ORDER, new OrderRequest(EVENT_ID, orderId))
                        .getValue()
                        .ownerFanId());
        assertEquals(new Refund(200), refundOrder(orderId).getValue());
        assertEquals(200, getBalance(FAN_ID));
        assertRejected(Rejection.ALREADY_REFUNDED, refundOrder(orderId));
        assertRejected(Rejection.ALREADY_REFUNDED, transferOrder(orderId, OTHER_FAN_ID, FAN_ID));
        assertRejected(Rejection.ORDER_NOT_FOUND, refundOrder(0));
    }

    @Test
    void limitsSeatsThatFanHoldsOrOwns() {
        createEvent(2, List.of(new SectionSpec("main", 1, 10, PRICE_CENTS)));
        depositFunds(FAN_ID, 1_000);
        long orderId = purchaseSeats(FAN_ID, 0).getValue().orderId();
        HoldRequest hold = holdSeats(FAN_ID, 1);
        holdSeats(OTHER_FAN_ID, 8, 9);
        assertRejected(Rejection.FAN_LIMIT_EXCEEDED, purchaseSeats(FAN_ID, 2));
        assertRejected(Rejection.FAN_LIMIT_EXCEEDED, transferOrder(orderId, FAN_ID, OTHER_FAN_ID));
        assertTrue(transferOrder(orderId, FAN_ID, FAN_ID).isOk());
        assertTrue(database.call(CHECKOUT_HOLD, hold).isOk());
        assertTrue(refundOrder(orderId).isOk());
        assertTrue(purchaseSeats(FAN_ID, 2).isOk());
    }

    @Test
    void reservesWalletCapacityForRefunds() {
        createEvent(1, 5);
        depositFunds(FAN_ID, Long.MAX_VALUE);
        depositFunds(OTHER_FAN_ID, 1);
        long orderId = purchaseQuantity(FAN_ID, 1).getValue().orderId();
        assertInvalid("amountCents=1 would overflow", () -> depositFunds(FAN_ID, 1));
        assertInvalid(
                "amountCents=1 would overflow",
                () -> database.call(TRANSFER_FUNDS, new TransferFundsRequest(OTHER_FAN_ID, FAN_ID, 1)));
        assertTrue(refundOrder(orderId).isOk());
        assertEquals(Long.MAX_VALUE, getBalance(FAN_ID));
    }

    @Test
    void transfersFundsToNewAndExistingWallets() {
        depositFunds(FAN_ID, 30);
        assertRejected(Rejection.WALLET_NOT_FOUND, database.call(GET_WALLET, new WalletRequest(OTHER_FAN_ID)));
        for (int count = 0; count < 2; count++) {
            assertTrue(database.call(TRANSFER_FUNDS, new TransferFundsRequest(FAN_ID, OTHER_FAN_ID, 10))
                    .isOk());
            assertEquals(2, database.getLastCost().executionCount);
        }
        assertTrue(database.call(TRANSFER_FUNDS, new TransferFundsRequest(FAN_ID, FAN_ID, 10))
                .isOk());
        assertRejected(
                Rejection.INSUFFICIENT_FUNDS,
                database.call(TRANSFER_FUNDS, new TransferFundsRequest(FAN_ID, OTHER_FAN_ID, 11)));
        assertEquals(10, getBalance(FAN_ID));
        assertEquals(20, getBalance(OTHER_FAN_ID));
    }

    @Test
    void listsOrdersInPages() {
        createEvent(10, 50);
        depositFunds(FAN_ID, 1_000_000);
        List<Long> expectedIds = new ArrayList<>();
        for (int i = 0; i < 2 * Orders.PAGE_ORDER_COUNT + 1; i++) {
            expectedIds.add(purchaseQuantity(FAN_ID, 1).getValue().orderId());
        }
        List<Long> listedIds = new ArrayList<>();
        String cursor = null;
        do {
            OrderPage page = database.call(LIST_ORDERS, new ListOrdersRequest(FAN_ID, cursor))
                    .getValue();
            page.orders().forEach(order -> listedIds.add(order.orderId()));
            cursor = page.nextCursor();
        } while (cursor != null);
        assertEquals(expectedIds, listedIds);
        assertInvalid("cursor", () -> database.call(LIST_ORDERS, new ListOrdersRequest(FAN_ID, "x")));
    }

    @Test
    void borrowsInOneRoundTripAndOnlyAfterSeatCheck() {
        createEvent(1, 5);
        depositFunds(FAN_ID, 1_000);
        long orderId = purchaseSeats(FAN_ID, 0).getValue().orderId();
        assertEquals(2, database.getLastCost().executionCount);
        assertRejected(Rejection.SEAT_UNAVAILABLE, purchaseSeats(FAN_ID, 0));
        assertEquals(1, database.getLastCost().executionCount);
        assertTrue(transferOrder(orderId, FAN_ID, OTHER_FAN_ID).isOk());
        assertEquals(2, database.getLastCost().executionCount);
        assertTrue(refundOrder(orderId).isOk());
        assertEquals(2, database.getLastCost().executionCount);
        assertTrue(database.call(CHECKOUT_HOLD, holdSeats(FAN_ID, 1)).isOk());
        assertEquals(2, database.getLastCost().executionCount);
    }

    @Test
    void namesInvalidArgument() {
        assertInvalid("amountCents=0", () -> new DepositRequest(FAN_ID, 0));
        assertInvalid("amountCents=-1", () -> new TransferFundsRequest(FAN_ID, OTHER_FAN_ID, -1));
        assertInvalid("seats repeats seat 3", () -> purchaseSeats(FAN_ID, 3, 1, 3));
        assertInvalid("seats[]=-1", () -> purchaseSeats(FAN_ID, 2, -1));
        assertInvalid("seats.length=0", () -> purchaseSeats(FAN_ID));
        assertInvalid("quantity=1001", () -> purchaseQuantity(FAN_ID, 1_001));
        assertInvalid("seats and quantity", () -> new SeatRequest(EVENT_ID, FAN_ID, null, null, null, null));
        assertInvalid("seats and quantity", () -> new SeatRequest(EVENT_ID, FAN_ID, new int[1], 1, null, null));
        assertInvalid("section", () -> new SeatRequest(EVENT_ID, FAN_ID, new int[1], null, "main", null));
        assertInvalid("priceCents", () -> new SectionSpec("main", 1, 1, Long.MAX_VALUE));
        assertInvalid("rowCount * seatsPerRow", () -> new SectionSpec("main", 65_536, 65_536, 1));
        SectionSpec section = new SectionSpec("main", 1, 1, 1);
        assertInvalid("repeats name=main", () -> new CreateEventRequest(EVENT_ID, List.of(section, section)));
    }
}
