package io.hotshard.bench.audit;

import static io.hotshard.bench.audit.AuditFixture.BALANCE;
import static io.hotshard.bench.audit.AuditFixture.EVENT_ID;
import static io.hotshard.bench.audit.AuditFixture.PRICE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.ScheduledCall;
import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.Status;
import io.hotshard.bench.history.Violations;
import io.hotshard.bench.history.Violations.Kind;
import io.hotshard.bench.workload.Operation;
import io.hotshard.ticketing.Event;
import io.hotshard.ticketing.FanOrder;
import io.hotshard.ticketing.Hold;
import io.hotshard.ticketing.Order;
import io.hotshard.ticketing.SeatBlock;
import io.hotshard.ticketing.Wallet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditTest {
    private final AuditFixture run = new AuditFixture();

    @Test
    void acceptsCorrectRunBesideRowsOfAnotherRun() {
        run.rows.add(new Order(7, 11, 99, 99, new int[] {0}, 5, false));
        run.rows.add(new FanOrder(99, 7, 11, new int[] {0}, 5));
        run.rows.add(new Wallet(99, 5, 5));
        assertViolations();
    }

    @ParameterizedTest(name = "seat 2 is bought again in {0}..{1}: valid={2}")
    @CsvSource({"30, 40, false", "90, 99, false", "90, 105, true", "120, 130, true"})
    void detectsSeatSoldTwiceEvenIfBothOrdersAreRefunded(long sendUs, long replyUs, boolean isValid) {
        run.addClaim(Operation.PURCHASE_SEATS, 1, 2, 1, 15, sendUs, replyUs);
        run.addRefund(1, 15, 200, 210);
        run.rows.add(new Order(EVENT_ID, 15, 1, 1, new int[] {2}, PRICE, true));
        assertViolationUnless(isValid, Kind.SEAT_TAKEN_TWICE);
    }

    @Test
    void detectsHoldOnSoldSeat() {
        run.addClaim(Operation.HOLD_SEATS, 1, 0, 1, 15, 200, 210).expiresAtMs = 10_000;
        assertViolations(Kind.SEAT_TAKEN_TWICE);
    }

    @Test
    void detectsLostOrder() {
        run.replaceRow(row -> row instanceof Order order && order.orderId() == 11);
        assertViolations(Kind.LOST_ORDER);
    }

    @Test
    void detectsOrderWithoutAcknowledgedRequest() {
        run.rows.add(new Order(EVENT_ID, 15, 1, 1, new int[] {2}, PRICE, true));
        assertViolations(Kind.UNACKNOWLEDGED_ORDER);
    }

    @ParameterizedTest(name = "payer={0}, owner={1}, seat={2}, totalCents={3}, refunded={4}")
    @CsvSource({
        "0, 0, 3, 1750, false",
        "2, 2, 3, 1750, false",
        "2, 0, 2, 1750, false",
        "2, 0, 3, 1, false",
        "2, 0, 3, 1750, true"
    })
    void detectsWrongOrderRow(long payerId, long ownerId, int seat, long totalCents, boolean refunded) {
        run.replaceRow(
                row -> row instanceof Order order && order.orderId() == 14,
                new Order(EVENT_ID, 14, payerId, ownerId, new int[] {seat}, totalCents, refunded));
        assertViolations(Kind.WRONG_ORDER);
    }

    @Test
    void detectsWalletChargedTwice() {
        run.replaceRow(
                row -> row instanceof Wallet wallet && wallet.fanId() == 2, new Wallet(2, BALANCE - 2 * PRICE, PRICE));
        assertViolations(Kind.WRONG_BALANCE);
    }

    @Test
    void detectsLostWallet() {
        run.replaceRow(row -> row instanceof Wallet wallet && wallet.fanId() == 3);
        assertViolations(Kind.WRONG_BALANCE);
    }

    @Test
    void detectsOverdraftThatWasLaterRefunded() {
        run.addClaim(Operation.PURCHASE_SEATS, 3, 2, 1, 15, 120, 130);
        run.addRefund(3, 15, 200, 210);
        run.rows.add(new Order(EVENT_ID, 15, 3, 3, new int[] {2}, PRICE, true));
        assertViolations(Kind.WRONG_BALANCE);
    }

    @Test
    void detectsOrderMissingFromList() {
        run.replaceRow(FanOrder.class::isInstance);
        assertViolations(Kind.WRONG_ORDER_LIST);
    }

    @ParameterizedTest(name = "fan {0} lists order {1}")
    @CsvSource({"1, 12, 2", "2, 14, 3", "1, 15, 2"})
    void detectsRefundedTransferredOrUnknownOrderInList(long fanId, long orderId, int seat) {
        run.rows.add(new FanOrder(fanId, EVENT_ID, orderId, new int[] {seat}, PRICE));
        assertViolations(Kind.WRONG_ORDER_LIST);
    }

    @ParameterizedTest(name = "soldCount={0}, revenueCents={1}")
    @CsvSource({"4, 5250", "3, 7000"})
    void detectsWrongEventTotals(int soldCount, long revenueCents) {
        run.replaceRow(Event.class::isInstance, AuditFixture.createEvent(soldCount, revenueCents));
        assertViolations(Kind.WRONG_EVENT_TOTALS);
    }

    @Test
    void detectsSeatThatRefundLeftSold() {
        run.replaceRow(SeatBlock.class::isInstance, AuditFixture.createSeatBlock(0b1111));
        assertViolations(Kind.WRONG_SEAT_STATE);
    }

    @Test
    void detectsHoldThatOutlivesItsCheckout() {
        run.rows.add(new Hold(EVENT_ID, 13, 2, new int[] {3}, PRICE, new ScheduledCall(0, 0)));
        assertViolations(Kind.REMAINING_HOLD);
    }

    @Test
    void detectsUnsoldSeatsWhenSellOutIsExpected() {
        run.workload.setValue("expectSellOut", true);
        assertViolations(Kind.NOT_SOLD_OUT);
    }

    @Test
    void detectsSecondRefundOfOneOrder() {
        run.addRefund(1, 12, 120, 130);
        assertViolations(Kind.WRONG_BALANCE, Kind.WRONG_RESULT);
    }

    @Test
    void detectsRetryWithAnotherResult() {
        CallRecord retry = new AuditFixture().firstPurchase;

        Violations violations = new Violations();
        RetryAudit.compareRetry(run.firstPurchase, retry, violations);
        assertEquals(List.of(), violations.getKinds());
        retry.resultValue++;
        RetryAudit.compareRetry(run.firstPurchase, retry, violations);
        assertEquals(List.of(Kind.CHANGED_RETRY_RESULT), violations.getKinds());
    }

    @Test
    void fixtureSeparatesAuditorsOfEventAndEachFan() {
        AuditAssignment assignment = new AuditAssignment(run.createDataset(), AuditFixture.MAX_AUDITOR_COUNT);
        IntStream auditorIndexes = IntStream.concat(
                IntStream.of(assignment.getEventAuditorIndex(0)),
                IntStream.range(0, 4).map(assignment::getFanAuditorIndex));
        assertEquals(5, auditorIndexes.distinct().count());
    }

    @Test
    void creditsRefundOfTransferredOrderToItsPayer() {
        run.addRefund(0, 14, 200, 210);
        run.replaceRow(
                row -> row instanceof Order order && order.orderId() == 14,
                new Order(EVENT_ID, 14, 2, 0, new int[] {3}, PRICE, true));
        run.replaceRow(row -> row instanceof FanOrder entry && entry.orderId() == 14);
        run.replaceRow(Event.class::isInstance, AuditFixture.createEvent(2, 2 * PRICE));
        run.replaceRow(SeatBlock.class::isInstance, AuditFixture.createSeatBlock(0b11));
        assertViolations(Kind.WRONG_BALANCE);

        run.replaceRow(row -> row instanceof Wallet wallet && wallet.fanId() == 2, new Wallet(2, BALANCE, 0));
        assertViolations();
    }

    @ParameterizedTest(name = "seat 2 is refused in {0}..{1}: valid={2}")
    @CsvSource({"0, 9, false", "0, 10, true", "50, 60, true", "110, 120, true", "111, 120, false", "0, 200, true"})
    void checksSeatUnavailable(long sendUs, long replyUs, boolean isValid) {
        CallRecord call = run.addCall(Operation.PURCHASE_SEATS, Status.SEAT_UNAVAILABLE, 1, sendUs, replyUs);
        call.namedSeats = true;
        call.firstSeat = 2;
        call.quantity = 1;
        assertViolationUnless(isValid, Kind.UNJUSTIFIED_REJECTION);
    }

    @ParameterizedTest(name = "quantity={0} is sold out in {1}..{2}: valid={3}")
    @CsvSource({
        "1, 21, 29, false",
        "2, 21, 29, true",
        "1, 21, 30, true",
        "1, 105, 200, true",
        "1, 111, 200, false",
        "2, 111, 200, true",
        "4, 0, 9, false"
    })
    void checksSoldOut(int quantity, long sendUs, long replyUs, boolean isValid) {
        run.addCall(Operation.PURCHASE_SEATS, Status.SOLD_OUT, 1, sendUs, replyUs).quantity = quantity;
        assertViolationUnless(isValid, Kind.UNJUSTIFIED_REJECTION);
    }

    @ParameterizedTest(name = "fan {0} cannot pay for 2 seats in {1}..{2}: valid={3}")
    @CsvSource({"1, 0, 9, false", "1, 0, 10, true", "1, 105, 200, true", "1, 111, 200, false", "3, 0, 9, true"})
    void checksInsufficientFunds(int fanIndex, long sendUs, long replyUs, boolean isValid) {
        run.addCall(Operation.PURCHASE_SEATS, Status.INSUFFICIENT_FUNDS, fanIndex, sendUs, replyUs).quantity = 2;
        assertViolationUnless(isValid, Kind.UNJUSTIFIED_REJECTION);
    }

    @Test
    void detectsAcknowledgedOrderThatIsNotFound() {
        run.addCall(Operation.GET_ORDER, Status.ORDER_NOT_FOUND, 0, 30, 40).subjectId = 11;
        assertViolations(Kind.UNJUSTIFIED_REJECTION);
    }

    @ParameterizedTest(name = "{0} of fan 1 returns {1} in {2}..{3}: valid={4}")
    @CsvSource({
        "GET_WALLET, 4000, 15, 30, true",
        "GET_WALLET, 4000, 21, 30, false",
        "GET_WALLET, 2250, 0, 9, false",
        "LIST_ORDERS, 1, 21, 30, true",
        "LIST_ORDERS, 0, 21, 30, false",
        "GET_AVAILABILITY, 3, 21, 29, true",
        "GET_AVAILABILITY, 3, 41, 50, false",
        "GET_SEAT_MAP, 4, 111, 120, false"
    })
    void checksReadsAgainstAcknowledgedWrites(Operation read, long value, long sendUs, long replyUs, boolean isValid) {
        run.addCall(read, Status.OK, 1, sendUs, replyUs).resultValue = value;
        assertViolationUnless(isValid, Kind.WRONG_READ);
    }

    private void assertViolationUnless(boolean isValid, Kind kind) {
        assertEquals(isValid ? List.of() : List.of(kind), run.runAudit());
    }

    private void assertViolations(Kind... expectedKinds) {
        assertEquals(List.of(expectedKinds), run.runAudit());
    }
}
