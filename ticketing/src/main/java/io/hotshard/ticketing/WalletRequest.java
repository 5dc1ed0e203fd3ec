package io.hotshard.ticketing;

/** The arguments of getWallet. */
public record WalletRequest(long fanId) {}
