package io.hotshard.ticketing;

import io.hotshard.api.OpaqueId;

/** The result of holdSeats. expiresAt is in milliseconds since the epoch. */
public record HeldSeats(@OpaqueId long holdId, int[] seats, long expiresAt) {}
