package io.hotshard.ticketing;

import static io.hotshard.ticketing.Functions.CONTINUE_CANCELLATION;
import static io.hotshard.ticketing.Functions.EXPIRE_HOLD;
import static io.hotshard.ticketing.Functions.REFUND_ORDER;
import static io.hotshard.ticketing.Tables.EVENTS;
import static io.hotshard.ticketing.Tables.HOLDS;
import static io.hotshard.ticketing.Tables.ORDERS;

import io.hotshard.api.Empty;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionContext;

/**
 * Cancels events. A chain of bounded steps visits the event's orders and holds, and schedules a separate call to end
 * each one. A step borrows no row, so an unavailable wallet delays only the refunds to that wallet.
 */
final class Cancellations {
    private static final int ROWS_PER_STEP = 128;

    /** The first order and the first hold that no step has visited. A cancelled event gains no orders or holds. */
    record Progress(long eventId, long nextOrderId, long nextHoldId) {}

    private Cancellations() {}

    static Result<Empty> cancelEvent(TransactionContext context, EventRequest request) {
        Event event = context.get(EVENTS, request.eventId());
        if (event == null) {
            return Rejection.EVENT_NOT_FOUND.toResult();
        }
        if (!event.cancelled()) {
            context.put(EVENTS, event.markCancelled());
            context.schedule(context.getTimeMs(), CONTINUE_CANCELLATION, new Progress(event.eventId(), 0, 0));
        }
        return Result.ok();
    }

    static Result<Empty> continueCancellation(TransactionContext context, Progress progress) {
        long eventId = progress.eventId();
        long nextOrderId = progress.nextOrderId();
        for (Order order : context.scan(ORDERS, eventId, nextOrderId, ROWS_PER_STEP)) {
            if (!order.refunded()) {
                context.schedule(context.getTimeMs(), REFUND_ORDER, new OrderRequest(eventId, order.orderId()));
            }
            nextOrderId = order.orderId() + 1;
        }
        long nextHoldId = progress.nextHoldId();
        for (Hold hold : context.scan(HOLDS, eventId, nextHoldId, ROWS_PER_STEP)) {
            context.schedule(context.getTimeMs(), EXPIRE_HOLD, hold.toRequest());
            nextHoldId = hold.holdId() + 1;
        }
        if (nextOrderId != progress.nextOrderId() || nextHoldId != progress.nextHoldId()) {
            context.schedule(
                    context.getTimeMs(), CONTINUE_CANCELLATION, new Progress(eventId, nextOrderId, nextHoldId));
        }
        return Result.ok();
    }
}
