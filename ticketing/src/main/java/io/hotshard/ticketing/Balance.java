package io.hotshard.ticketing;

/** The result of depositFunds and getWallet. */
public record Balance(long balanceCents) {}
