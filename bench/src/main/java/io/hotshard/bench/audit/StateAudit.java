package io.hotshard.bench.audit;

import static io.hotshard.bench.history.CallRecord.NONE;
import static io.hotshard.bench.workload.Dataset.FOREIGN;

import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.Violations.Kind;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.ticketing.Event;
import io.hotshard.ticketing.FanOrder;
import io.hotshard.ticketing.Hold;
import io.hotshard.ticketing.Order;
import io.hotshard.ticketing.SeatBlock;
import io.hotshard.ticketing.SeatState;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.Wallet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;

/** Compares the exported tables with the state that the acknowledged calls imply. Rows outside the scope are skipped. */
final class StateAudit {
    private final Ledger ledger;
    private final Dataset dataset;
    private final long[] balancesCents;
    private final long[] revenuesCents;
    private final BitSet[] soldSeatsByEvent;
    private final long orderCount;
    // Each export removes the rows that it finds from one of these, so what remains is missing.
    private final BitSet missingOrders = new BitSet();
    private final BitSet missingFanOrders = new BitSet();
    private final BitSet missingWallets = new BitSet();
    private final BitSet missingEvents = new BitSet();
    private final int[] exportedSeatCounts;

    StateAudit(Ledger ledger, long[] balancesCents) {
        this.ledger = ledger;
        this.dataset = ledger.dataset;
        this.balancesCents = balancesCents;
        revenuesCents = new long[dataset.getEventCount()];
        exportedSeatCounts = new int[dataset.getEventCount()];
        soldSeatsByEvent = new BitSet[dataset.getEventCount()];
        Arrays.setAll(soldSeatsByEvent, _ -> new BitSet());
        ledger.streamFanIndexes().forEach(missingWallets::set);
        ledger.streamEventIndexes().forEach(missingEvents::set);
        ledger.history.streamCallIndexes().forEach(this::expectOrder);
        orderCount = missingOrders.cardinality();
    }

    long getOrderCount() {
        return orderCount;
    }

    int getSoldSeatCount(int eventIndex) {
        return soldSeatsByEvent[eventIndex].cardinality();
    }

    void auditTables(TableSource tables) {
        Stream.<Runnable>of(
                        () -> tables.exportTable(Tables.ORDERS, this::checkOrder),
                        () -> tables.exportTable(Tables.FAN_ORDERS, this::checkFanOrder),
                        () -> tables.exportTable(Tables.WALLETS, this::checkWallet),
                        () -> tables.exportTable(Tables.EVENTS, this::checkEvent),
                        () -> tables.exportTable(Tables.SEAT_BLOCKS, this::checkSeatBlock),
                        () -> tables.exportTable(Tables.HOLDS, this::checkHold))
                .parallel()
                .forEach(Runnable::run);
        missingOrders.stream().forEach(index -> reportViolation(Kind.LOST_ORDER, describeOrder(index) + " has no row"));
        missingFanOrders.stream()
                .forEach(index ->
                        reportViolation(Kind.WRONG_ORDER_LIST, describeOrder(index) + " is not in its owner's list"));
        missingWallets.stream()
                .forEach(index ->
                        reportViolation(Kind.WRONG_BALANCE, "fanId=" + dataset.getFanId(index) + " has no wallet"));
        for (int index : ledger.streamEventIndexes().toArray()) {
            if (missingEvents.get(index) || exportedSeatCounts[index] != dataset.getSeatCount(index)) {
                reportViolation(
                        Kind.WRONG_EVENT_TOTALS, "eventId=" + dataset.getEventId(index) + " lacks its row or seats");
            }
        }
    }

    private void expectOrder(int callIndex) {
        CallRecord call = ledger.history.getCall(callIndex);
        if (!call.isPaidOrder()) {
            return;
        }
        boolean isLive = !ledger.hasEnded(callIndex);
        if (isLive && ledger.scope.includesFan(ledger.getOwnerIndex(callIndex))) {
            missingFanOrders.set(callIndex);
        }
        if (ledger.scope.includesEvent(call.eventIndex)) {
            missingOrders.set(callIndex);
            if (isLive) {
                revenuesCents[call.eventIndex] += call.amountCents;
                soldSeatsByEvent[call.eventIndex].set(call.firstSeat, call.firstSeat + call.quantity);
            }
        }
    }

    private void checkOrder(Order order) {
        int eventIndex = findEventInScope(order.eventId());
        if (eventIndex == FOREIGN) {
            return;
        }
        int callIndex = ledger.findOrder(eventIndex, order.orderId());
        if (callIndex == NONE) {
            reportViolation(Kind.UNACKNOWLEDGED_ORDER, order + " belongs to no acknowledged request");
            return;
        }
        missingOrders.clear(callIndex);
        CallRecord call = ledger.history.getCall(callIndex);
        if (!matchesSeatsAndTotal(call, order.seats(), order.totalCents())
                || order.payerFanId() != dataset.getFanId(call.fanIndex)
                || order.ownerFanId() != dataset.getFanId(ledger.getOwnerIndex(callIndex))
                || order.refunded() != ledger.hasEnded(callIndex)) {
            reportViolation(
                    Kind.WRONG_ORDER, order + " differs from " + describeOrder(callIndex) + " and its later calls");
        }
    }

    private void checkFanOrder(FanOrder entry) {
        int fanIndex = dataset.findFanIndex(entry.fanId());
        int eventIndex = dataset.findEventIndex(entry.eventId());
        if (fanIndex == FOREIGN ? findEventInScope(entry.eventId()) == FOREIGN : !ledger.scope.includesFan(fanIndex)) {
            return;
        }
        int callIndex = eventIndex == FOREIGN ? NONE : ledger.findOrder(eventIndex, entry.orderId());
        if (callIndex == NONE
                || ledger.hasEnded(callIndex)
                || ledger.getOwnerIndex(callIndex) != fanIndex
                || !matchesSeatsAndTotal(ledger.history.getCall(callIndex), entry.seats(), entry.totalCents())) {
            reportViolation(Kind.WRONG_ORDER_LIST, entry + " matches no live order of that fan");
        } else {
            missingFanOrders.clear(callIndex);
        }
    }

    private void checkWallet(Wallet wallet) {
        int fanIndex = dataset.findFanIndex(wallet.fanId());
        if (fanIndex != FOREIGN && ledger.scope.includesFan(fanIndex)) {
            missingWallets.clear(fanIndex);
            if (wallet.balanceCents() != balancesCents[fanIndex]) {
                reportViolation(Kind.WRONG_BALANCE, wallet + " should have balanceCents=" + balancesCents[fanIndex]);
            }
        }
    }

    private void checkEvent(Event event) {
        int eventIndex = findEventInScope(event.eventId());
        if (eventIndex != FOREIGN) {
            missingEvents.clear(eventIndex);
            int soldCount = getSoldSeatCount(eventIndex);
            if (event.seatCount() != dataset.getSeatCount(eventIndex)
                    || event.heldCount() != 0
                    || event.soldCount() != soldCount
                    || event.revenueCents() != revenuesCents[eventIndex]) {
                reportViolation(
                        Kind.WRONG_EVENT_TOTALS,
                        event + " should have heldCount=0, soldCount=" + soldCount + ", revenueCents="
                                + revenuesCents[eventIndex]);
            }
        }
    }

    private void checkSeatBlock(SeatBlock block) {
        int eventIndex = findEventInScope(block.eventId());
        if (eventIndex == FOREIGN) {
            return;
        }
        int endSeat = block.getEndSeat();
        exportedSeatCounts[eventIndex] += endSeat - block.getFirstSeat();
        for (int seat = block.getFirstSeat(); seat < endSeat; seat++) {
            SeatState expected = soldSeatsByEvent[eventIndex].get(seat) ? SeatState.SOLD : SeatState.FREE;
            if (block.getState(seat) != expected) {
                reportViolation(
                        Kind.WRONG_SEAT_STATE,
                        "seat=" + seat + " of eventId=" + block.eventId() + " is " + block.getState(seat) + ", not "
                                + expected);
            }
        }
    }

    private void checkHold(Hold hold) {
        if (findEventInScope(hold.eventId()) != FOREIGN) {
            reportViolation(Kind.REMAINING_HOLD, hold + " has ended or expired, or was never acknowledged");
        }
    }

    private int findEventInScope(long eventId) {
        int eventIndex = dataset.findEventIndex(eventId);
        return eventIndex != FOREIGN && ledger.scope.includesEvent(eventIndex) ? eventIndex : FOREIGN;
    }

    private static boolean matchesSeatsAndTotal(CallRecord call, int[] seats, long totalCents) {
        boolean matches = totalCents == call.amountCents && seats.length == call.quantity;
        for (int index = 0; index < seats.length; index++) {
            matches &= seats[index] == call.firstSeat + index;
        }
        return matches;
    }

    private String describeOrder(int callIndex) {
        return "the order of " + ledger.describeCall(ledger.history.getCall(callIndex));
    }

    private void reportViolation(Kind kind, String description) {
        ledger.violations.addViolation(kind, description);
    }
}
