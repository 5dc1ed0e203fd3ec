package io.hotshard.ticketing;

/** The arguments of depositFunds. */
public record DepositRequest(long fanId, long amountCents) {
    public DepositRequest {
        Arguments.requireRange("amountCents", amountCents, 1, Long.MAX_VALUE);
    }
}
