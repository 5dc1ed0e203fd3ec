package io.hotshard.ticketing;

/** The result of refundOrder. */
public record Refund(long refundedCents) {}
