package com.example.seats;

import io.hotshard.api.Application;
import io.hotshard.api.Empty;
import io.hotshard.api.Key;
import io.hotshard.api.OpaqueId;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.SeatState;
import io.hotshard.ticketing.Seats;
import io.hotshard.ticketing.Tables;
import java.util.List;
import java.util.stream.Stream;

/** Sells the bundled seat inventory to fans who are found by e-mail address. */
public final class NumberedSeats implements Application {
    public record Fan(@PartitionId String email, long fanId, String name) {}

    /** The seats count against the limit of fanId, even if the address is later erased or gets another ID. */
    public record Order(
            @PartitionId long eventId,
            @Key @OpaqueId long orderId,
            String email,
            int[] seats,
            long totalCents,
            long fanId) {}

    public record FanKey(String email) {}

    public record OrderKey(long eventId, @OpaqueId long orderId) {}

    public record Purchase(long eventId, String email, int quantity) {}

    /** Stored results refer to the ordinals, so append new constants. */
    public enum Rejection {
        FAN_NOT_FOUND,
        SEATS_UNAVAILABLE,
        ORDER_NOT_FOUND
    }

    private static final PartitionKind EMAIL = PartitionKind.define("email");
    public static final Table<Fan> FANS = Table.defineLendable(10, "fans", EMAIL, Fan.class);
    public static final Table<Order> ORDERS = Table.define(11, "seatOrders", Tables.EVENT, Order.class);

    public static final TransactionFunction<Fan, Empty> SAVE_FAN = TransactionFunction.define(
                    "saveFan", Fan.class, Empty.class)
            .homeInKey(EMAIL, Fan::email)
            .writes((context, fan) -> {
                context.put(FANS, fan);
                return Result.ok();
            });

    public static final TransactionFunction<FanKey, Fan> FIND_FAN = TransactionFunction.define(
                    "findFan", FanKey.class, Fan.class)
            .homeInKey(EMAIL, FanKey::email)
            .rejectWith(Rejection.class)
            .reads((context, key) -> {
                Fan fan = context.get(FANS, key.email());
                return fan == null ? Result.reject(Rejection.FAN_NOT_FOUND) : Result.ok(fan);
            });

    public static final TransactionFunction<Purchase, Order> BUY_SEATS = TransactionFunction.define(
                    "buySeats", Purchase.class, Order.class)
            .homeIn(Tables.EVENT, Purchase::eventId)
            .rejectWith(Rejection.class)
            .writes(NumberedSeats::buySeats);

    public static final TransactionFunction<OrderKey, Empty> CANCEL_ORDER = TransactionFunction.define(
                    "cancelOrder", OrderKey.class, Empty.class)
            .homeIn(Tables.EVENT, OrderKey::eventId)
            .rejectWith(Rejection.class)
            .writes(NumberedSeats::cancelOrder);

    @Override
    public List<Table<?>> getTables() {
        return Stream.concat(Seats.TABLES.stream(), Stream.of(FANS, ORDERS)).toList();
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return Stream.concat(Seats.FUNCTIONS.stream(), Stream.of(SAVE_FAN, FIND_FAN, BUY_SEATS, CANCEL_ORDER))
                .toList();
    }

    private static Result<Order> buySeats(TransactionContext context, Purchase purchase) {
        Fan fan = context.get(FANS, purchase.email());
        if (fan == null) {
            return Result.reject(Rejection.FAN_NOT_FOUND);
        }
        SeatRequest request = SeatRequest.ofQuantity(purchase.eventId(), fan.fanId(), purchase.quantity());
        Result<Seats.Taken> result = Seats.takeSeats(context, request, SeatState.SOLD);
        if (!result.isOk()) {
            return Result.reject(Rejection.SEATS_UNAVAILABLE);
        }
        Seats.Taken taken = result.getValue();
        Order order = new Order(
                purchase.eventId(), context.getTransactionId(), fan.email(), taken.seats(), taken.totalCents(), fan.fanId());
        context.put(ORDERS, order);
        return Result.ok(order);
    }

    private static Result<Empty> cancelOrder(TransactionContext context, OrderKey key) {
        Order order = context.get(ORDERS, key.eventId(), key.orderId());
        if (order == null) {
            return Result.reject(Rejection.ORDER_NOT_FOUND);
        }
        Seats.releaseSeats(context, order.eventId(), order.fanId(), order.seats(), SeatState.SOLD);
        context.delete(ORDERS, order.eventId(), order.orderId());
        return Result.ok();
    }
}
