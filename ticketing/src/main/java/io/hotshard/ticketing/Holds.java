package io.hotshard.ticketing;

import static io.hotshard.ticketing.Functions.EXPIRE_HOLD;
import static io.hotshard.ticketing.Tables.HOLDS;

import io.hotshard.api.Empty;
import io.hotshard.api.Result;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.TransactionContext;
import org.jspecify.annotations.Nullable;

/** The functions on holds. Hold IDs are never reused, so ending a hold twice cannot affect a later holder. */
final class Holds {
    private Holds() {}

    static Result<HeldSeats> holdSeats(TransactionContext context, SeatRequest request) {
        Result<SeatSelection> selectionResult = SeatSelection.selectSeats(context, request);
        if (!selectionResult.isOk()) {
            return selectionResult.propagateRejection();
        }
        SeatSelection selection = selectionResult.getValue();
        Event event = selection.inventory().getEvent();
        if (!FanLimits.tryAddSeats(context, event, request.fanId(), selection.seats().length)) {
            return Rejection.FAN_LIMIT_EXCEEDED.toResult();
        }
        long holdId = context.getTransactionId();
        long expiresAt = context.getTimeMs() + event.settings().holdTimeoutMs();
        ScheduledCall expiry =
                context.schedule(expiresAt, EXPIRE_HOLD, new HoldRequest(event.eventId(), holdId, request.fanId()));
        context.put(
                HOLDS,
                new Hold(event.eventId(), holdId, request.fanId(), selection.seats(), selection.totalCents(), expiry));
        selection.takeSeats(SeatState.HELD);
        return Result.ok(new HeldSeats(holdId, selection.seats(), expiresAt));
    }

    static Result<Purchase> checkoutHold(TransactionContext context, HoldRequest request) {
        Hold hold = findHold(context, request);
        if (hold == null) {
            return Rejection.HOLD_NOT_FOUND.toResult();
        }
        if (hold.isExpired(context.getTimeMs())) {
            return rejectExpiredHold(context, hold);
        }
        Event event = Events.requireEvent(context, hold.eventId());
        if (event.cancelled()) {
            return Rejection.SALE_NOT_OPEN.toResult();
        }
        Result<Purchase> purchase =
                Orders.createPaidOrder(context, hold.eventId(), hold.fanId(), hold.seats(), hold.totalCents());
        if (purchase.isOk()) {
            endHold(context, event, hold, SeatState.SOLD);
        }
        return purchase;
    }

    static Result<Empty> releaseHold(TransactionContext context, HoldRequest request) {
        Hold hold = findHold(context, request);
        return hold != null && hold.isExpired(context.getTimeMs())
                ? rejectExpiredHold(context, hold)
                : freeSeats(context, hold);
    }

    static Result<Empty> expireHold(TransactionContext context, HoldRequest request) {
        return freeSeats(context, context.get(HOLDS, request.eventId(), request.holdId()));
    }

    private static @Nullable Hold findHold(TransactionContext context, HoldRequest request) {
        Hold hold = context.get(HOLDS, request.eventId(), request.holdId());
        return hold != null && hold.fanId() == request.fanId() ? hold : null;
    }

    /** Ends hold ahead of its scheduled call, so that no answer after this one counts its seats. */
    private static <V extends Record> Result<V> rejectExpiredHold(TransactionContext context, Hold hold) {
        freeSeats(context, hold);
        return Result.rejectAndCommit(Rejection.HOLD_NOT_FOUND);
    }

    private static Result<Empty> freeSeats(TransactionContext context, @Nullable Hold hold) {
        if (hold == null) {
            return Rejection.HOLD_NOT_FOUND.toResult();
        }
        Event event = Events.requireEvent(context, hold.eventId());
        FanLimits.removeSeats(context, event, hold.fanId(), hold.seats().length);
        endHold(context, event, hold, SeatState.FREE);
        return Result.ok();
    }

    private static void endHold(TransactionContext context, Event event, Hold hold, SeatState newState) {
        if (!hold.isExpired(context.getTimeMs())) {
            context.cancel(hold.expiry());
        }
        context.delete(HOLDS, hold.eventId(), hold.holdId());
        new SeatInventory(context, event).changeSeats(hold.seats(), hold.totalCents(), SeatState.HELD, newState);
    }
}
