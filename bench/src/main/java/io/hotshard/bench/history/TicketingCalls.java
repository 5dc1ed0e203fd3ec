package io.hotshard.bench.history;

import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.client.core.CallCallback;
import io.hotshard.protocol.Directory;
import io.hotshard.ticketing.Availability;
import io.hotshard.ticketing.Balance;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.EventRequest;
import io.hotshard.ticketing.FanOrder;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.HeldSeats;
import io.hotshard.ticketing.HoldRequest;
import io.hotshard.ticketing.ListOrdersRequest;
import io.hotshard.ticketing.Order;
import io.hotshard.ticketing.OrderPage;
import io.hotshard.ticketing.OrderRequest;
import io.hotshard.ticketing.Purchase;
import io.hotshard.ticketing.Refund;
import io.hotshard.ticketing.Rejection;
import io.hotshard.ticketing.SeatMap;
import io.hotshard.ticketing.SeatMapRequest;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.TransferFundsRequest;
import io.hotshard.ticketing.TransferOrderRequest;
import io.hotshard.ticketing.WalletRequest;
import java.util.Arrays;
import java.util.BitSet;

/** Translates between call records and the ticketing functions' arguments and results. Thread-safe. */
public final class TicketingCalls {
    private final Dataset dataset;
    private final long startWallMs;
    private final Violations violations;

    public TicketingCalls(Dataset dataset, long startWallMs, Violations violations) {
        this.dataset = dataset;
        this.startWallMs = startWallMs;
        this.violations = violations;
    }

    public void submitCall(CallSubmitter client, CallRecord call, CallCallback<Result<?>> callback) {
        long eventId = dataset.getEventId(call.eventIndex);
        long fanId = dataset.getFanId(call.fanIndex);
        long recipientId = dataset.getFanId(call.recipientIndex);
        Submission submission = new Submission(client, call, callback);
        switch (call.operation) {
            case PURCHASE_SEATS ->
                submission.submitCall(Functions.PURCHASE_SEATS, createSeatRequest(call, eventId, fanId));
            case HOLD_SEATS -> submission.submitCall(Functions.HOLD_SEATS, createSeatRequest(call, eventId, fanId));
            case RELEASE_HOLD ->
                submission.submitCall(Functions.RELEASE_HOLD, new HoldRequest(eventId, call.subjectId, fanId));
            case CHECKOUT_HOLD ->
                submission.submitCall(Functions.CHECKOUT_HOLD, new HoldRequest(eventId, call.subjectId, fanId));
            case REFUND_ORDER ->
                submission.submitCall(Functions.REFUND_ORDER, new OrderRequest(eventId, call.subjectId));
            case TRANSFER_ORDER ->
                submission.submitCall(
                        Functions.TRANSFER_ORDER,
                        new TransferOrderRequest(eventId, call.subjectId, fanId, recipientId));
            case DEPOSIT_FUNDS ->
                submission.submitCall(Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, call.amountCents));
            case TRANSFER_FUNDS ->
                submission.submitCall(
                        Functions.TRANSFER_FUNDS, new TransferFundsRequest(fanId, recipientId, call.amountCents));
            case GET_WALLET -> submission.submitCall(Functions.GET_WALLET, new WalletRequest(fanId));
            case GET_AVAILABILITY -> submission.submitCall(Functions.GET_AVAILABILITY, new EventRequest(eventId));
            case GET_SEAT_MAP ->
                submission.submitCall(
                        Functions.GET_SEAT_MAP, new SeatMapRequest(eventId, Dataset.FIRST_SECTION_NAME, null));
            case GET_ORDER -> submission.submitCall(Functions.GET_ORDER, new OrderRequest(eventId, call.subjectId));
            case LIST_ORDERS -> submission.submitCall(Functions.LIST_ORDERS, new ListOrdersRequest(fanId));
        }
    }

    /** Stores result in call, and checks the parts of it that the record does not keep. */
    public void recordResult(CallRecord call, Result<?> result) {
        if (result.getRejection() instanceof Rejection rejection) {
            recordRejection(call, rejection);
            return;
        }
        call.status = Status.OK;
        switch (result.getValue()) {
            case Purchase purchase -> {
                call.resultValue = purchase.orderId();
                call.amountCents = Math.clamp(purchase.totalCents(), 0, Integer.MAX_VALUE);
                recordSeats(call, purchase.seats());
            }
            case HeldSeats hold -> {
                call.resultValue = hold.holdId();
                call.expiresAtMs = Math.clamp(hold.expiresAt() - startWallMs, Integer.MIN_VALUE, Integer.MAX_VALUE);
                recordSeats(call, hold.seats());
            }
            case Order order -> {
                call.amountCents = Math.clamp(order.totalCents(), 0, Integer.MAX_VALUE);
                recordSeats(call, order.seats());
            }
            case Refund refund -> call.amountCents = Math.clamp(refund.refundedCents(), 0, Integer.MAX_VALUE);
            case Balance balance -> call.resultValue = balance.balanceCents();
            case Availability seats -> {
                call.resultValue = (long) seats.heldCount() + seats.soldCount();
                if (seats.freeCount() + call.resultValue != dataset.getSeatCount(call.eventIndex)) {
                    violations.addViolation(Violations.Kind.WRONG_READ, call + " returned " + seats);
                }
            }
            case SeatMap map ->
                call.resultValue = (long) BitSet.valueOf(map.heldBitmap()).cardinality()
                        + BitSet.valueOf(map.soldBitmap()).cardinality();
            case OrderPage page -> recordOrderPage(call, page);
            default -> {}
        }
    }

    /** Returns whether the call's fan is on another shard than its event. */
    public boolean isCrossShard(CallRecord call, Directory directory) {
        return findHomeShardId(call, directory) != findWalletShardId(call, directory);
    }

    public int findHomeShardId(CallRecord call, Directory directory) {
        return directory.findShardId(
                call.eventIndex != CallRecord.NONE
                        ? Tables.EVENT.hashPartition(dataset.getEventId(call.eventIndex))
                        : Tables.FAN.hashPartition(dataset.getFanId(call.fanIndex)));
    }

    public int findWalletShardId(CallRecord call, Directory directory) {
        return directory.findShardId(Tables.FAN.hashPartition(dataset.getFanId(call.fanIndex)));
    }

    private void recordRejection(CallRecord call, Rejection rejection) {
        call.status = switch (rejection) {
            case SEAT_UNAVAILABLE -> Status.SEAT_UNAVAILABLE;
            case SOLD_OUT -> Status.SOLD_OUT;
            case INSUFFICIENT_FUNDS -> Status.INSUFFICIENT_FUNDS;
            case HOLD_NOT_FOUND -> Status.HOLD_NOT_FOUND;
            case ORDER_NOT_FOUND -> Status.ORDER_NOT_FOUND;
            default -> {
                violations.addViolation(Violations.Kind.UNJUSTIFIED_REJECTION, call + " returned " + rejection);
                yield Status.UNEXPECTED_REJECTION;
            }
        };
    }

    private void recordSeats(CallRecord call, int[] seats) {
        int firstSeat = seats.length == 0 ? -1 : seats[0];
        boolean isValid = firstSeat >= 0 && firstSeat <= dataset.getSeatCount(call.eventIndex) - seats.length;
        for (int index = 1; index < seats.length; index++) {
            isValid &= seats[index] == firstSeat + index;
        }
        if (call.operation.takesSeats()) {
            int seatsPerRow = dataset.getSeatsPerRow(call.eventIndex);
            isValid &= seats.length == call.quantity
                    && (call.namedSeats
                            ? firstSeat == call.firstSeat
                            : firstSeat % seatsPerRow + seats.length <= seatsPerRow);
        }
        if (isValid) {
            call.firstSeat = firstSeat;
            call.quantity = seats.length;
        } else {
            violations.addViolation(Violations.Kind.WRONG_RESULT, call + " returned seats=" + Arrays.toString(seats));
        }
    }

    private void recordOrderPage(CallRecord call, OrderPage page) {
        call.resultValue = page.nextCursor() == null ? page.orders().size() : CallRecord.NONE;
        for (FanOrder order : page.orders()) {
            if (order.fanId() != dataset.getFanId(call.fanIndex)) {
                violations.addViolation(
                        Violations.Kind.WRONG_READ, call + " listed an order of fanId=" + order.fanId());
            }
        }
    }

    private static SeatRequest createSeatRequest(CallRecord call, long eventId, long fanId) {
        if (!call.namedSeats) {
            return SeatRequest.ofQuantity(eventId, fanId, call.quantity);
        }
        int[] seats = new int[call.quantity];
        for (int index = 0; index < seats.length; index++) {
            seats[index] = call.firstSeat + index;
        }
        return SeatRequest.ofSeats(eventId, fanId, seats);
    }

    private record Submission(CallSubmitter client, CallRecord call, CallCallback<Result<?>> callback) {
        @SuppressWarnings("unchecked") // A callback that takes any result takes this function's.
        <A extends Record, V extends Record> void submitCall(TransactionFunction<A, V> function, A arguments) {
            RequestId requestId = function.isReadOnly() ? null : new RequestId(call.requestIdHigh, call.requestIdLow);
            client.submitCall(function, arguments, requestId, (CallCallback<Result<V>>) (CallCallback<?>) callback);
        }
    }
}
