package io.hotshard.ticketing;

import io.hotshard.api.Result;

/** Why a ticketing function changed nothing. Stored results refer to ordinals, so add new constants at the end. */
public enum Rejection {
    /** A named seat is held or sold, or the event has no such seat. */
    SEAT_UNAVAILABLE,
    /** No row, within the requested section and price, has the requested quantity of adjacent free seats. */
    SOLD_OUT,
    /** The wallet's balance is below the amount, or the fan has no wallet. */
    INSUFFICIENT_FUNDS,
    /** The fan would hold or own more than maxSeatsPerFan seats. */
    FAN_LIMIT_EXCEEDED,
    /** The time is before saleStartsAt, or the event is cancelled. */
    SALE_NOT_OPEN,
    EVENT_NOT_FOUND,
    EVENT_EXISTS,
    /** The fan has no such hold, or it has been checked out, has been released or has expired. */
    HOLD_NOT_FOUND,
    ORDER_NOT_FOUND,
    ALREADY_REFUNDED,
    NOT_OWNER,
    WALLET_NOT_FOUND,
    SECTION_NOT_FOUND,
    SECTION_EXISTS,
    /** A named seat costs more than maxPriceCents. */
    PRICE_EXCEEDED;

    @SuppressWarnings("ImmutableEnumChecker") // A rejection has no value.
    private final Result<?> result = Result.reject(this);

    <V extends Record> Result<V> toResult() {
        return result.propagateRejection();
    }
}
