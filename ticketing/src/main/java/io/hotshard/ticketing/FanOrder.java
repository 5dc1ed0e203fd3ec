package io.hotshard.ticketing;

import io.hotshard.api.Key;
import io.hotshard.api.OpaqueId;
import io.hotshard.api.PartitionId;

/** An entry of a fan's order list. It exists while the fan owns the order and the order is not refunded. */
public record FanOrder(
        @PartitionId long fanId,
        @Key long eventId,
        @Key @OpaqueId long orderId,
        int[] seats,
        long totalCents) {}
