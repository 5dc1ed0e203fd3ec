package io.hotshard.ticketing;

/** The arguments of transferFunds. */
public record TransferFundsRequest(long fromFanId, long toFanId, long amountCents) {
    public TransferFundsRequest {
        Arguments.requireRange("amountCents", amountCents, 1, Long.MAX_VALUE);
    }
}
