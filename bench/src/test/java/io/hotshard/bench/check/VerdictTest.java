package io.hotshard.bench.check;

import static io.hotshard.testkit.listappend.ListAppendApplication.READ_LISTS;
import static io.hotshard.testkit.listappend.ListAppendApplication.UPDATE_LISTS;
import static io.hotshard.ticketing.Functions.CHECKOUT_HOLD;
import static io.hotshard.ticketing.Functions.CREATE_EVENT;
import static io.hotshard.ticketing.Functions.DEPOSIT_FUNDS;
import static io.hotshard.ticketing.Functions.GET_AVAILABILITY;
import static io.hotshard.ticketing.Functions.GET_WALLET;
import static io.hotshard.ticketing.Functions.HOLD_SEATS;
import static io.hotshard.ticketing.Functions.PURCHASE_SEATS;
import static io.hotshard.ticketing.Functions.REFUND_ORDER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.bench.check.CallRecord.Phase;
import io.hotshard.bench.check.Caller.Transport;
import io.hotshard.protocol.json.RecordJson;
import io.hotshard.testkit.history.ListKey;
import io.hotshard.testkit.history.Operation;
import io.hotshard.testkit.history.Transaction;
import io.hotshard.testkit.listappend.ListAppendApplication.Observations;
import io.hotshard.ticketing.Availability;
import io.hotshard.ticketing.Balance;
import io.hotshard.ticketing.CreateEventRequest;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.EventRequest;
import io.hotshard.ticketing.EventSize;
import io.hotshard.ticketing.HeldSeats;
import io.hotshard.ticketing.HoldRequest;
import io.hotshard.ticketing.OrderRequest;
import io.hotshard.ticketing.Purchase;
import io.hotshard.ticketing.Refund;
import io.hotshard.ticketing.Rejection;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.SectionSpec;
import io.hotshard.ticketing.WalletRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Plants violations in small histories: two seats of 100 cents in each event, and two fans with 100 cents each. */
class VerdictTest {
    private static final String NO_ORDER = "no serial order exists";
    private static final long EVENT_ID = 1;
    private static final long EXPIRING_EVENT_ID = 2;
    private static final long FAN_ID = 1;
    private static final long OTHER_FAN_ID = 2;
    private static final ListKey LIST = new ListKey(true, 1, 0);
    private static final List<Operation> APPEND = List.of(new Operation(Operation.Kind.APPEND, LIST, 7));

    private @Nullable Long watchId;
    private final List<CallRecord> history = new ArrayList<>();

    @BeforeEach
    void addSetUpCalls() {
        List<SectionSpec> sections = List.of(new SectionSpec("floor", 1, 2, 100));
        Result<EventSize> size = Result.ok(new EventSize(2));
        addResult(
                "e1",
                0,
                1,
                CREATE_EVENT,
                new CreateEventRequest(EVENT_ID, sections, null, null, TicketingModel.PERMANENT_HOLD_TIMEOUT_MS),
                size);
        addResult("e2", 0, 1, CREATE_EVENT, new CreateEventRequest(EXPIRING_EVENT_ID, sections, null, null, 50L), size);
        addResult("d1", 0, 1, DEPOSIT_FUNDS, new DepositRequest(FAN_ID, 100), Result.ok(new Balance(100)));
        addResult("d2", 0, 1, DEPOSIT_FUNDS, new DepositRequest(OTHER_FAN_ID, 100), Result.ok(new Balance(100)));
    }

    @Test
    void acceptsAnOrderThatDiffersFromTheOrderOfReplies() {
        addPurchase("a", 10, 40, FAN_ID, 0, 1);
        addResult(
                "b",
                11,
                12,
                PURCHASE_SEATS,
                SeatRequest.ofSeats(EVENT_ID, OTHER_FAN_ID, 0),
                Result.reject(Rejection.SEAT_UNAVAILABLE));
        addResult("c", 13, 14, REFUND_ORDER, new OrderRequest(EVENT_ID, 1), Result.ok(new Refund(100)));
        addBalance(50, 51, 100);
        assertNoViolation();
    }

    @Test
    void acceptsAnInvalidCallThatIsRefusedOrTimesOut() {
        addInvalidPurchase(ErrorCode.UNAUTHENTICATED);
        addInvalidPurchase(ErrorCode.TIMEOUT);
        addBalance(50, 51, 100);
        assertNoViolation();
    }

    @Test
    void detectsAResultForAnInvalidCall() {
        addPurchaseCall(ErrorCode.UNAUTHENTICATED, Result.reject(Rejection.SOLD_OUT), null);
        assertViolation("not refused with its expectedError");
    }

    @Test
    void detectsAnotherErrorForAnInvalidCall() {
        addInvalidPurchase(ErrorCode.INVALID_ARGUMENT);
        assertViolation("not refused with its expectedError");
    }

    @Test
    void detectsAnEffectOfAnInvalidCall() {
        addInvalidPurchase(ErrorCode.UNAUTHENTICATED);
        addBalance(50, 51, 0);
        assertViolation(NO_ORDER);
    }

    @Test
    void detectsASeatSoldTwice() {
        addPurchase("a", 10, 20, FAN_ID, 0, 1);
        addPurchase("b", 10, 20, OTHER_FAN_ID, 0, 2);
        assertViolation(NO_ORDER);
    }

    @Test
    void detectsAnOverdrawnWallet() {
        addPurchase("a", 10, 20, FAN_ID, 0, 1);
        addPurchase("b", 10, 20, FAN_ID, 1, 2);
        assertViolation(NO_ORDER);
    }

    @Test
    void detectsAReusedOrderId() {
        addPurchase("a", 10, 20, FAN_ID, 0, 1);
        addPurchase("b", 10, 20, OTHER_FAN_ID, 1, 1);
        assertViolation(NO_ORDER);
    }

    @Test
    void detectsAStaleReadOrLostWrite() {
        addPurchase("a", 10, 20, FAN_ID, 0, 1);
        addBalance(19, 30, 100);
        assertNoViolation();
        addBalance(21, 30, 100);
        assertViolation(NO_ORDER);
    }

    /** Each read alone is possible during the purchase, so a check of intervals would accept both. */
    @Test
    void detectsAPartlyAppliedPurchase() {
        addPurchase("a", 10, 40, FAN_ID, 0, 1);
        addResult(
                null, 11, 12, GET_AVAILABILITY, new EventRequest(EVENT_ID), Result.ok(new Availability(1, 0, 1, 100)));
        addBalance(13, 14, 100);
        assertViolation(NO_ORDER);
    }

    @ParameterizedTest
    @EnumSource(names = {"SOLD_OUT", "SEAT_UNAVAILABLE", "INSUFFICIENT_FUNDS"})
    void detectsARejectionThatIsTrueOnlyLater(Rejection rejection) {
        SeatRequest request = switch (rejection) {
            case SOLD_OUT -> SeatRequest.ofQuantity(EVENT_ID, FAN_ID, 2);
            case SEAT_UNAVAILABLE -> SeatRequest.ofSeats(EVENT_ID, FAN_ID, 0);
            default -> SeatRequest.ofSeats(EVENT_ID, FAN_ID, 1);
        };
        addPurchase("a", 20, 30, FAN_ID, 0, 1);
        addResult("b", 10, 21, PURCHASE_SEATS, request, Result.reject(rejection));
        assertNoViolation();
        addResult("c", 10, 19, PURCHASE_SEATS, request, Result.reject(rejection));
        assertViolation(NO_ORDER);
    }

    @Test
    void detectsARetryWithAnotherResult() {
        addPurchase("a", 10, 20, FAN_ID, 0, 1);
        addPurchase("a", 30, 40, FAN_ID, 0, 2);
        assertViolation("a retry returned a different result");
    }

    @Test
    void detectsARetryThatTookEffectTwice() {
        addResult("d1", 10, 20, DEPOSIT_FUNDS, new DepositRequest(FAN_ID, 100), Result.ok(new Balance(100)));
        assertNoViolation();
        addBalance(30, 40, 200);
        assertViolation(NO_ORDER);
    }

    @ParameterizedTest
    @EnumSource
    void allowsAnEffectBeforeTheRetryOnlyAfterUnknown(Outcome outcome) {
        addPurchaseError(ErrorCode.UNAVAILABLE, outcome);
        addBalance(21, 22, 0);
        addPurchase("a", 30, 40, FAN_ID, 0, 1);
        assertEquals(
                outcome == Outcome.UNKNOWN,
                Verdict.checkHistory(history).violations().isEmpty());
    }

    @Test
    void detectsAnEffectOfARequestThatWasNeverApplied() {
        addPurchaseError(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED);
        assertNoViolation();
        addBalance(30, 40, 0);
        assertViolation(NO_ORDER);
    }

    @Test
    void doesNotPassAWriteWithoutResult() {
        addPurchaseError(ErrorCode.TIMEOUT, Outcome.UNKNOWN);
        assertViolation("unknown outcome");
    }

    @Test
    void detectsAnErrorThatBlamesAValidRequest() {
        addPurchaseError(ErrorCode.INVALID_REQUEST_ID, Outcome.NOT_APPLIED);
        assertViolation("an error that a retry cannot fix");
    }

    @Test
    void letsOnlyAShortHoldExpire() {
        addExpiredHold(EXPIRING_EVENT_ID);
        assertNoViolation();
        addExpiredHold(EVENT_ID);
        assertViolation(NO_ORDER);
    }

    @Test
    void detectsAHeldSeatAfterHoldNotFound() {
        addRefusedCheckout(EXPIRING_EVENT_ID);
        addResult(
                null,
                14,
                15,
                GET_AVAILABILITY,
                new EventRequest(EXPIRING_EVENT_ID),
                Result.ok(new Availability(1, 1, 0, 0)));
        assertViolation(NO_ORDER);
    }

    @Test
    void detectsALostAppend() {
        addListCall("a", 10, new Transaction(1, APPEND));
        assertNoViolation();
        addListCall(null, 20, new Transaction(1, List.of(new Operation(Operation.Kind.READ, LIST, 0))));
        assertViolation(NO_ORDER);
    }

    @Test
    void detectsAWatchThatGoesBack() {
        Transaction read = new Transaction(1, List.of(new Operation(Operation.Kind.READ, LIST, 0)));
        addListCall("a", 10, new Transaction(1, APPEND));
        watchId = 1L;
        addResult(
                null,
                5,
                20,
                READ_LISTS,
                read,
                Result.ok(new Observations(List.of(List.of(APPEND.getFirst().value())))));
        assertNoViolation();
        addResult(null, 5, 30, READ_LISTS, read, Result.ok(new Observations(List.of(List.of()))));
        assertViolation("a watch went back");
    }

    @Test
    void detectsALostScheduledCall() {
        List<Operation> read = List.of(new Operation(Operation.Kind.READ, LIST, 0));
        addListCall("a", 10, new Transaction(1, read, Transaction.Guard.NONE, 0, APPEND, 0));
        assertViolation("scheduled call never ran");
    }

    @Test
    void doesNotPassAnEmptyHistory() {
        history.clear();
        assertViolation("no call");
    }

    @Test
    void readsWhatItWroteAndRefusesOtherFiles(@TempDir Path directory) throws IOException {
        addPurchaseError(ErrorCode.TIMEOUT, Outcome.UNKNOWN);
        Path path = directory.resolve("history.jsonl");
        try (HistoryFile file = new HistoryFile(path)) {
            history.forEach(file::appendCall);
        }
        assertEquals(history.toString(), HistoryFile.readCalls(path).toString());
        assertThrows(IOException.class, () -> new HistoryFile(path).close());
        for (String text : List.of("{}\n", "{\"historyVersion\":2}\n{}\n")) {
            Files.writeString(path, text);
            assertThrows(IOException.class, () -> HistoryFile.readCalls(path));
        }
    }

    private void addExpiredHold(long eventId) {
        addRefusedCheckout(eventId);
        addResult(null, 14, 15, GET_AVAILABILITY, new EventRequest(eventId), Result.ok(new Availability(2, 0, 0, 0)));
    }

    private void addRefusedCheckout(long eventId) {
        addResult(
                "h" + eventId,
                10,
                11,
                HOLD_SEATS,
                SeatRequest.ofSeats(eventId, FAN_ID, 0),
                Result.ok(new HeldSeats(5, new int[] {0}, 0)));
        addResult(
                "c" + eventId,
                12,
                13,
                CHECKOUT_HOLD,
                new HoldRequest(eventId, 5, FAN_ID),
                Result.reject(Rejection.HOLD_NOT_FOUND));
    }

    private void addPurchase(String requestId, long startNs, long endNs, long fanId, int seat, long orderId) {
        addResult(
                requestId,
                startNs,
                endNs,
                PURCHASE_SEATS,
                SeatRequest.ofSeats(EVENT_ID, fanId, seat),
                Result.ok(new Purchase(orderId, new int[] {seat}, 100)));
    }

    private void addBalance(long startNs, long endNs, long balanceCents) {
        addResult(null, startNs, endNs, GET_WALLET, new WalletRequest(FAN_ID), Result.ok(new Balance(balanceCents)));
    }

    /** Adds a call that found its list empty. */
    private void addListCall(@Nullable String requestId, long startNs, Transaction transaction) {
        addResult(
                requestId,
                startNs,
                startNs + 1,
                requestId == null ? READ_LISTS : UPDATE_LISTS,
                transaction,
                Result.ok(new Observations(List.of(List.of()))));
    }

    private <A extends Record, V extends Record> void addResult(
            @Nullable String requestId,
            long startNs,
            long endNs,
            TransactionFunction<A, V> function,
            A arguments,
            Result<V> result) {
        long groupId = arguments instanceof Transaction ? 1 : 0;
        history.add(new CallRecord(
                Phase.FINAL_READ,
                groupId,
                0,
                Transport.JAVA,
                requestId,
                function.getName(),
                RecordJson.toTree(arguments),
                null,
                startNs,
                endNs,
                RecordJson.toTree(result),
                null,
                watchId));
    }

    private void addPurchaseError(ErrorCode error, Outcome outcome) {
        addPurchaseCall(null, null, new CallRecord.Failure(error, outcome, "message"));
    }

    private void addInvalidPurchase(ErrorCode error) {
        addPurchaseCall(ErrorCode.UNAUTHENTICATED, null, new CallRecord.Failure(error, Outcome.UNKNOWN, "message"));
    }

    private void addPurchaseCall(
            @Nullable ErrorCode expectedError, @Nullable Result<?> result, CallRecord.@Nullable Failure error) {
        history.add(new CallRecord(
                Phase.LOAD,
                0,
                0,
                Transport.JAVA,
                "a",
                PURCHASE_SEATS.getName(),
                RecordJson.toTree(SeatRequest.ofSeats(EVENT_ID, FAN_ID, 0)),
                expectedError,
                10,
                20,
                result == null ? null : RecordJson.toTree(result),
                error,
                null));
    }

    private void assertNoViolation() {
        assertEquals(List.of(), Verdict.checkHistory(history).violations());
    }

    private void assertViolation(String expectedText) {
        List<String> violations = Verdict.checkHistory(history).violations();
        assertTrue(violations.stream().anyMatch(violation -> violation.contains(expectedText)), violations::toString);
    }
}
