package com.example.flashsale;

import static com.example.flashsale.Accounts.ACCOUNTS;
import static com.example.flashsale.Items.ITEM;
import static com.example.flashsale.Items.ITEMS;

import com.example.flashsale.Accounts.Account;
import com.example.flashsale.Items.Item;
import io.hotshard.api.Empty;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Priority;
import io.hotshard.api.Result;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.time.Duration;

/** A reservation takes stock until its shopper checks out or it expires. */
public final class Reservations {
    public record Reservation(
            @PartitionId long itemId, @Key long reservationId, long shopperId, int quantity, ScheduledCall expiry) {}

    public record ReserveRequest(long itemId, long shopperId, int quantity) {
        public ReserveRequest {
            Arguments.requirePositive("quantity", quantity);
        }
    }

    public record ReservationKey(long itemId, long reservationId) {}

    public record Receipt(long totalCents) {}

    public static final Duration TIMEOUT = Duration.ofMinutes(10);
    public static final Table<Reservation> RESERVATIONS = Table.define(3, "reservations", ITEM, Reservation.class);

    public static final TransactionFunction<ReserveRequest, ReservationKey> RESERVE_ITEM =
            TransactionFunction.define("reserveItem", ReserveRequest.class, ReservationKey.class)
                    .homeIn(ITEM, ReserveRequest::itemId)
                    .rejectWith(Rejection.class)
                    .writes(Reservations::reserveItem);

    public static final TransactionFunction<ReservationKey, Receipt> CHECK_OUT =
            TransactionFunction.define("checkOut", ReservationKey.class, Receipt.class)
                    .homeIn(ITEM, ReservationKey::itemId)
                    .rejectWith(Rejection.class)
                    .withPriority(Priority.HIGH)
                    .writes(Reservations::checkOut);

    static final TransactionFunction<ReservationKey, Empty> EXPIRE_RESERVATION =
            TransactionFunction.define("expireReservation", ReservationKey.class, Empty.class)
                    .homeIn(ITEM, ReservationKey::itemId)
                    .makeInternal()
                    .writes(Reservations::expireReservation);

    private Reservations() {}

    private static Result<ReservationKey> reserveItem(TransactionContext context, ReserveRequest request) {
        Item item = context.get(ITEMS, request.itemId());
        if (item == null) {
            return Result.reject(Rejection.ITEM_NOT_FOUND);
        }
        if (item.availableCount() < request.quantity()) {
            return Result.reject(Rejection.SOLD_OUT);
        }
        ReservationKey key = new ReservationKey(item.itemId(), context.getTransactionId());
        ScheduledCall expiry = context.schedule(context.getTimeMs() + TIMEOUT.toMillis(), EXPIRE_RESERVATION, key);
        context.put(ITEMS, item.addAvailable(-request.quantity()));
        context.put(
                RESERVATIONS,
                new Reservation(key.itemId(), key.reservationId(), request.shopperId(), request.quantity(), expiry));
        return Result.ok(key);
    }

    private static Result<Receipt> checkOut(TransactionContext context, ReservationKey key) {
        Reservation reservation = context.get(RESERVATIONS, key.itemId(), key.reservationId());
        if (reservation == null) {
            return Result.reject(Rejection.RESERVATION_NOT_FOUND);
        }
        Item item = context.get(ITEMS, key.itemId());
        long totalCents = (long) item.priceCents() * reservation.quantity();
        // The account is read last, so that a call that is rejected above borrows nothing.
        Account account = Accounts.getAccount(context, reservation.shopperId());
        if (account.creditCents() < totalCents) {
            return Result.reject(Rejection.INSUFFICIENT_CREDIT);
        }
        context.put(ACCOUNTS, account.addCents(-totalCents));
        context.put(ITEMS, item.addSold(reservation.quantity()));
        context.delete(RESERVATIONS, key.itemId(), key.reservationId());
        context.cancel(reservation.expiry());
        return Result.ok(new Receipt(totalCents));
    }

    /** The reservation exists, because whatever deletes it also cancels this call. */
    private static Result<Empty> expireReservation(TransactionContext context, ReservationKey key) {
        Reservation reservation = context.get(RESERVATIONS, key.itemId(), key.reservationId());
        context.put(ITEMS, context.get(ITEMS, key.itemId()).addAvailable(reservation.quantity()));
        context.delete(RESERVATIONS, key.itemId(), key.reservationId());
        return Result.ok();
    }
}
