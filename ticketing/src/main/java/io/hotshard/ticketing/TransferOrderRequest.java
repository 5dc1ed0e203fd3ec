package io.hotshard.ticketing;

import io.hotshard.api.OpaqueId;

/** The arguments of transferOrder. */
public record TransferOrderRequest(long eventId, @OpaqueId long orderId, long fromFanId, long toFanId) {}
