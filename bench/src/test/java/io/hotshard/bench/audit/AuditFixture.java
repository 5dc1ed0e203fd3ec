package io.hotshard.bench.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Table;
import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.History;
import io.hotshard.bench.history.Status;
import io.hotshard.bench.history.Violations;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.Operation;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.bench.workload.WorkloadFile;
import io.hotshard.ticketing.Bits256;
import io.hotshard.ticketing.Event;
import io.hotshard.ticketing.FanOrder;
import io.hotshard.ticketing.Order;
import io.hotshard.ticketing.SeatBlock;
import io.hotshard.ticketing.SeatLayout;
import io.hotshard.ticketing.Wallet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A correct run on an event with one row of four seats, in which a test plants a defect. A fan's ID is its index.
 *
 * <pre>
 * 10..20    fan 0 buys seats 0 and 1 (order 11)
 * 10..20    fan 1 buys seat 2 (order 12), which is refunded in 100..110
 * 30..40    fan 2 holds seat 3, checks it out in 50..60 (order 14), and transfers it to fan 0 in 70..80
 * </pre>
 */
final class AuditFixture implements TableSource {
    static final long EVENT_ID = 42;
    static final int PRICE = 1_750;
    static final int BALANCE = 4_000;
    /** With this many, the event and each fan have their own auditor. */
    static final int MAX_AUDITOR_COUNT = 32;

    final WorkloadFile workload = WorkloadFile.readWorkload("sales")
            .setValue("fans.count", 4)
            .setValue("fans.balanceCents", BALANCE)
            .setValue("fans.insolventFraction", 0.25)
            .setValue("hot.events.seatCount", 4)
            .setValue("hot.events.seatsPerRow", 4)
            .setValue("hot.events.priceCents", 1_000);
    final List<CallRecord> calls = new ArrayList<>();
    final List<Record> rows = new ArrayList<>(List.of(
            createEvent(3, 3 * PRICE),
            createSeatBlock(0b1011),
            new Order(EVENT_ID, 11, 0, 0, new int[] {0, 1}, 2 * PRICE, false),
            new Order(EVENT_ID, 12, 1, 1, new int[] {2}, PRICE, true),
            new Order(EVENT_ID, 14, 2, 0, new int[] {3}, PRICE, false),
            new FanOrder(0, EVENT_ID, 11, new int[] {0, 1}, 2 * PRICE),
            new FanOrder(0, EVENT_ID, 14, new int[] {3}, PRICE),
            new Wallet(0, BALANCE - 2 * PRICE, 2 * PRICE),
            new Wallet(1, BALANCE, 0),
            new Wallet(2, BALANCE - PRICE, PRICE),
            new Wallet(3, 1, 0)));
    final CallRecord firstPurchase = addClaim(Operation.PURCHASE_SEATS, 0, 0, 2, 11, 10, 20);

    AuditFixture() {
        addClaim(Operation.PURCHASE_SEATS, 1, 2, 1, 12, 10, 20);
        addRefund(1, 12, 100, 110);
        addClaim(Operation.HOLD_SEATS, 2, 3, 1, 13, 30, 40).expiresAtMs = 10_000;
        addClaim(Operation.CHECKOUT_HOLD, 2, 3, 1, 14, 50, 60).subjectId = 13;
        CallRecord transfer = addCall(Operation.TRANSFER_ORDER, Status.OK, 2, 70, 80);
        transfer.subjectId = 14;
        transfer.recipientIndex = 0;
    }

    CallRecord addCall(Operation operation, Status status, int fanIndex, long sendUs, long replyUs) {
        CallRecord call = new CallRecord(operation);
        call.status = status;
        call.eventIndex = 0;
        call.fanIndex = fanIndex;
        call.sendUs = sendUs;
        call.replyUs = replyUs;
        calls.add(call);
        return call;
    }

    CallRecord addClaim(Operation operation, int fanIndex, int seat, int quantity, long id, long sendUs, long replyUs) {
        CallRecord call = addCall(operation, Status.OK, fanIndex, sendUs, replyUs);
        call.firstSeat = seat;
        call.quantity = quantity;
        call.resultValue = id;
        call.amountCents = operation.createsOrder() ? quantity * PRICE : 0;
        return call;
    }

    void addRefund(int fanIndex, long orderId, long sendUs, long replyUs) {
        CallRecord refund = addCall(Operation.REFUND_ORDER, Status.OK, fanIndex, sendUs, replyUs);
        refund.subjectId = orderId;
        refund.amountCents = PRICE;
    }

    /** Replaces the one row that matches predicate with newRows. */
    void replaceRow(Predicate<Record> predicate, Record... newRows) {
        rows.remove(rows.stream().filter(predicate).findFirst().orElseThrow());
        rows.addAll(List.of(newRows));
    }

    /** Also requires that several auditors together find exactly the violations that a single one finds. */
    List<Violations.Kind> runAudit() {
        Violations expected = runAuditors(1);
        for (int auditorCount : new int[] {2, 3, MAX_AUDITOR_COUNT}) {
            assertEquals(
                    countViolations(expected),
                    countViolations(runAuditors(auditorCount)),
                    "auditorCount=" + auditorCount);
        }
        return expected.getKinds();
    }

    Dataset createDataset() {
        return new Dataset(new RunPlan(workload.parseWorkload(), 0, 0, EVENT_ID));
    }

    private Violations runAuditors(int auditorCount) {
        Violations violations = new Violations();
        Dataset dataset = createDataset();
        AuditAssignment assignment = new AuditAssignment(dataset, auditorCount);
        try (History history = new History()) {
            calls.forEach(history::appendCall);
            CallRouter router = new CallRouter(assignment, history);
            IntStream.range(0, auditorCount).forEach(index -> {
                try (History share = new History()) {
                    calls.stream()
                            .filter(call -> router.selectAuditors(call).get(index))
                            .forEach(share::appendCall);
                    new Audit(dataset, new AuditScope(assignment, index), share, violations).auditTables(this);
                }
            });
        }
        return violations;
    }

    /** Returns each kind with its count, but without its example. */
    private static List<String> countViolations(Violations violations) {
        return violations.describeViolations().stream()
                .map(text -> text.substring(0, text.indexOf(':')))
                .toList();
    }

    @Override
    public <R extends Record> void exportTable(Table<R> table, Consumer<? super R> consumer) {
        rows.stream()
                .filter(table.getRowType()::isInstance)
                .map(table.getRowType()::cast)
                .forEach(consumer);
    }

    static Event createEvent(int soldCount, long revenueCents) {
        return new Event(EVENT_ID, new Event.Settings(0, 0, 1), false, 1, 4, 0, soldCount, revenueCents, 0);
    }

    static SeatBlock createSeatBlock(long soldBits) {
        return new SeatBlock(
                EVENT_ID, 0, new Bits256(soldBits, 0, 0, 0), Bits256.ZERO, 0, List.of(new SeatLayout(4, 4, PRICE)));
    }
}
