package io.hotshard.ticketing;

import org.jspecify.annotations.Nullable;

/** The arguments of transferFunds. */
public record TransferFundsRequest(
        long fromFanId,
        long toFanId,
        long amountCents,
        @Nullable Home home) {
    /** Has no effect: a transfer runs on the sender's shard, where a retry finds it. Stored results depend on the field. */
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
}
