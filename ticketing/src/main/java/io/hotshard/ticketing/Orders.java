package io.hotshard.ticketing;

import static io.hotshard.ticketing.Tables.FAN_ORDERS;
import static io.hotshard.ticketing.Tables.ORDERS;
import static io.hotshard.ticketing.Tables.WALLETS;

import io.hotshard.api.Empty;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionContext;
import java.util.List;

/**
 * The functions on orders. Each checks the event's rows first, so that most rejections borrow nothing, and then names
 * all of the fans' rows before it depends on one, so that a single round trip borrows them.
 */
final class Orders {
    static final int PAGE_ORDER_COUNT = 100;

    private Orders() {}

    static Result<Purchase> purchaseSeats(TransactionContext context, SeatRequest request) {
        Result<SeatSelection> selectionResult = SeatSelection.selectSeats(context, request);
        if (!selectionResult.isOk()) {
            return selectionResult.propagateRejection();
        }
        SeatSelection selection = selectionResult.getValue();
        if (!FanLimits.tryAddSeats(
                context, selection.inventory().getEvent(), request.fanId(), selection.seats().length)) {
            return Rejection.FAN_LIMIT_EXCEEDED.toResult();
        }
        Result<Purchase> purchase =
                createPaidOrder(context, request.eventId(), request.fanId(), selection.seats(), selection.totalCents());
        if (purchase.isOk()) {
            selection.takeSeats(SeatState.SOLD);
        }
        return purchase;
    }

    /** Charges the fan and records the order. The caller marks the seats as sold. */
    static Result<Purchase> createPaidOrder(
            TransactionContext context, long eventId, long fanId, int[] seats, long totalCents) {
        long orderId = context.getTransactionId();
        context.prefetch(FAN_ORDERS, fanId, eventId, orderId);
        Wallet wallet = context.get(WALLETS, fanId);
        if (wallet == null || wallet.balanceCents() < totalCents) {
            return Rejection.INSUFFICIENT_FUNDS.toResult();
        }
        Order order = new Order(eventId, orderId, fanId, fanId, seats, totalCents, false);
        context.put(WALLETS, wallet.payCents(totalCents));
        context.put(FAN_ORDERS, order.toFanOrder());
        context.put(ORDERS, order);
        return Result.ok(new Purchase(orderId, seats, totalCents));
    }

    static Result<Refund> refundOrder(TransactionContext context, OrderRequest request) {
        Order order = context.get(ORDERS, request.eventId(), request.orderId());
        if (order == null) {
            return Rejection.ORDER_NOT_FOUND.toResult();
        }
        if (order.refunded()) {
            return Rejection.ALREADY_REFUNDED.toResult();
        }
        context.prefetch(FAN_ORDERS, order.ownerFanId(), order.eventId(), order.orderId());
        // An operator can have deleted the payer's partition.
        Wallet storedWallet = context.get(WALLETS, order.payerFanId());
        Wallet wallet = storedWallet == null ? new Wallet(order.payerFanId(), 0, 0) : storedWallet;
        Wallet refundedWallet = wallet.refundCents(order.totalCents());
        context.put(WALLETS, refundedWallet);
        context.delete(FAN_ORDERS, order.ownerFanId(), order.eventId(), order.orderId());
        context.put(ORDERS, order.markRefunded());
        Event event = Events.requireEvent(context, order.eventId());
        FanLimits.removeSeats(context, event, order.ownerFanId(), order.seats().length);
        new SeatInventory(context, event)
                .changeSeats(order.seats(), order.totalCents(), SeatState.SOLD, SeatState.FREE);
        return Result.ok(new Refund(refundedWallet.balanceCents() - wallet.balanceCents()));
    }

    static Result<Empty> transferOrder(TransactionContext context, TransferOrderRequest request) {
        Order order = context.get(ORDERS, request.eventId(), request.orderId());
        if (order == null) {
            return Rejection.ORDER_NOT_FOUND.toResult();
        }
        if (order.refunded()) {
            return Rejection.ALREADY_REFUNDED.toResult();
        }
        if (order.ownerFanId() != request.fromFanId()) {
            return Rejection.NOT_OWNER.toResult();
        }
        Event event = Events.requireEvent(context, order.eventId());
        FanLimits.removeSeats(context, event, request.fromFanId(), order.seats().length);
        if (!FanLimits.tryAddSeats(context, event, request.toFanId(), order.seats().length)) {
            return Rejection.FAN_LIMIT_EXCEEDED.toResult();
        }
        Order transferredOrder = order.transferTo(request.toFanId());
        context.delete(FAN_ORDERS, request.fromFanId(), order.eventId(), order.orderId());
        context.put(FAN_ORDERS, transferredOrder.toFanOrder());
        context.put(ORDERS, transferredOrder);
        return Result.ok();
    }

    static Result<Order> getOrder(TransactionContext context, OrderRequest request) {
        Order order = context.get(ORDERS, request.eventId(), request.orderId());
        return order == null ? Rejection.ORDER_NOT_FOUND.toResult() : Result.ok(order);
    }

    static Result<OrderPage> listOrders(TransactionContext context, ListOrdersRequest request) {
        OrderCursor cursor = OrderCursor.parse(request.cursor());
        List<FanOrder> orders =
                context.scan(FAN_ORDERS, request.fanId(), cursor.eventId(), cursor.orderId(), PAGE_ORDER_COUNT + 1);
        if (orders.size() <= PAGE_ORDER_COUNT) {
            return Result.ok(new OrderPage(orders, null));
        }
        FanOrder nextOrder = orders.get(PAGE_ORDER_COUNT);
        String nextCursor = new OrderCursor(nextOrder.eventId(), nextOrder.orderId()).format();
        return Result.ok(new OrderPage(orders.subList(0, PAGE_ORDER_COUNT), nextCursor));
    }
}
