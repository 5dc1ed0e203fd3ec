package com.example.recipes;

import io.hotshard.api.Empty;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.time.Duration;

/** Holds seats while a card is charged. The provider's webhook can arrive after the hold has expired, and more than once. */
public final class CardPayments {
    public enum State {
        PENDING,
        PAID,
        EXPIRED,
        /** The card was charged, and the seats are gone. A consumer of the change feed refunds it. */
        REFUND_DUE
    }

    /** paymentId is the reference that the provider returns in its webhook. */
    public record Payment(@PartitionId long eventId, @Key String paymentId, int seatCount, State state) {}

    public record PaymentRequest(long eventId, String paymentId, int seatCount) {
        public PaymentRequest {
            Events.requireSeatCount(seatCount);
        }
    }

    public record PaymentKey(long eventId, String paymentId) {}

    public static final Duration HOLD_DURATION = Duration.ofMinutes(10);
    public static final Table<Payment> PAYMENTS = Table.define(5, "payments", Events.EVENT, Payment.class);

    public static final TransactionFunction<PaymentRequest, Empty> START_PAYMENT = TransactionFunction.define(
                    "startPayment", PaymentRequest.class, Empty.class)
            .homeIn(Events.EVENT, PaymentRequest::eventId)
            .rejectWith(Rejection.class)
            .writes(CardPayments::startPayment);

    public static final TransactionFunction<PaymentKey, Payment> CONFIRM_PAYMENT = TransactionFunction.define(
                    "confirmPayment", PaymentKey.class, Payment.class)
            .homeIn(Events.EVENT, PaymentKey::eventId)
            .rejectWith(Rejection.class)
            .writes(CardPayments::confirmPayment);

    static final TransactionFunction<PaymentKey, Empty> EXPIRE_PAYMENT = TransactionFunction.define(
                    "expirePayment", PaymentKey.class, Empty.class)
            .homeIn(Events.EVENT, PaymentKey::eventId)
            .makeInternal()
            .writes(CardPayments::expirePayment);

    private CardPayments() {}

    private static Result<Empty> startPayment(TransactionContext context, PaymentRequest request) {
        if (context.get(PAYMENTS, request.eventId(), request.paymentId()) != null) {
            return Result.reject(Rejection.ALREADY_EXISTS);
        }
        if (!Events.tryTakeSeats(context, request.eventId(), request.seatCount())) {
            return Result.reject(Rejection.SOLD_OUT);
        }
        context.put(PAYMENTS, new Payment(request.eventId(), request.paymentId(), request.seatCount(), State.PENDING));
        context.schedule(
                context.getTimeMs() + HOLD_DURATION.toMillis(),
                EXPIRE_PAYMENT,
                new PaymentKey(request.eventId(), request.paymentId()));
        return Result.ok();
    }

    private static Result<Payment> confirmPayment(TransactionContext context, PaymentKey key) {
        Payment payment = context.get(PAYMENTS, key.eventId(), key.paymentId());
        if (payment == null) {
            return Result.reject(Rejection.NOT_FOUND);
        }
        return Result.ok(
                switch (payment.state()) {
                    case PAID, REFUND_DUE -> payment;
                    case PENDING -> setState(context, payment, State.PAID);
                    case EXPIRED ->
                        setState(
                                context,
                                payment,
                                Events.tryTakeSeats(context, key.eventId(), payment.seatCount())
                                        ? State.PAID
                                        : State.REFUND_DUE);
                });
    }

    private static Result<Empty> expirePayment(TransactionContext context, PaymentKey key) {
        Payment payment = context.get(PAYMENTS, key.eventId(), key.paymentId());
        if (payment != null && payment.state() == State.PENDING) {
            Events.tryTakeSeats(context, key.eventId(), -payment.seatCount());
            setState(context, payment, State.EXPIRED);
        }
        return Result.ok();
    }

    private static Payment setState(TransactionContext context, Payment payment, State state) {
        Payment changed = new Payment(payment.eventId(), payment.paymentId(), payment.seatCount(), state);
        context.put(PAYMENTS, changed);
        return changed;
    }
}
