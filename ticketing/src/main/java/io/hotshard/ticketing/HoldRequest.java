package io.hotshard.ticketing;

import io.hotshard.api.OpaqueId;

/** The arguments of releaseHold and checkoutHold. */
public record HoldRequest(long eventId, @OpaqueId long holdId, long fanId) {}
