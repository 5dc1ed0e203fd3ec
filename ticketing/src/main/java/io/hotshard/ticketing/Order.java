package io.hotshard.ticketing;

import io.hotshard.api.Key;
import io.hotshard.api.OpaqueId;
import io.hotshard.api.PartitionId;

/** A paid order. A refund credits payerFanId, whoever owns the order by then. Refunded orders are kept. */
public record Order(
        @PartitionId long eventId,
        @Key @OpaqueId long orderId,
        long payerFanId,
        long ownerFanId,
        int[] seats,
        long totalCents,
        boolean refunded) {
    Order markRefunded() {
        return new Order(eventId, orderId, payerFanId, ownerFanId, seats, totalCents, true);
    }

    Order transferTo(long fanId) {
        return new Order(eventId, orderId, payerFanId, fanId, seats, totalCents, refunded);
    }

    public FanOrder toFanOrder() {
        return new FanOrder(ownerFanId, eventId, orderId, seats, totalCents);
    }
}
