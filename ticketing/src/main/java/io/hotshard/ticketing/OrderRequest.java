package io.hotshard.ticketing;

import io.hotshard.api.OpaqueId;

/** The arguments of refundOrder and getOrder. */
public record OrderRequest(long eventId, @OpaqueId long orderId) {}
