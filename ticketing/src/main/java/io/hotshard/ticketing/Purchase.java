package io.hotshard.ticketing;

import io.hotshard.api.OpaqueId;

/** The result of purchaseSeats and checkoutHold. */
public record Purchase(@OpaqueId long orderId, int[] seats, long totalCents) {}
