package io.hotshard.ticketing;

import org.jspecify.annotations.Nullable;

/** The arguments of transferFunds. */
public record TransferFundsRequest(
        long fromFanId,
        long toFanId,
        long amountCents,
        @Nullable Home home) {
    /** The wallet on whose shard the transfer runs. The busier wallet is the faster choice. */
    public enum Home {
        SENDER,
        RECIPIENT
    }

    public TransferFundsRequest {
        Arguments.requireRange("amountCents", amountCents, 1, Long.MAX_VALUE);
    }

    public TransferFundsRequest(long fromFanId, long toFanId, long amountCents) {
        this(fromFanId, toFanId, amountCents, null);
    }

    long getHomeFanId() {
        return home == Home.RECIPIENT ? toFanId : fromFanId;
    }
}
