package com.example.recipes;

import io.hotshard.api.Empty;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;

/**
 * A code whose uses all dates of a tour share. Its row visits the dates' shards in turn, and serves all waiting calls of each. So
 * the latency grows with the number of shards, not with the rate.
 */
public final class PresaleCodes {
    public record PresaleCode(@PartitionId String code, String tour, int remainingUseCount) {}

    public record Redemption(long eventId, String code, int seatCount) {
        public Redemption {
            Events.requireSeatCount(seatCount);
        }
    }

    private static final PartitionKind CODE = PartitionKind.define("code");
    public static final Table<PresaleCode> CODES = Table.defineLendable(6, "presaleCodes", CODE, PresaleCode.class);

    public static final TransactionFunction<PresaleCode, Empty> SAVE_CODE = TransactionFunction.define(
                    "saveCode", PresaleCode.class, Empty.class)
            .homeInKey(CODE, PresaleCode::code)
            .writes((context, code) -> {
                context.put(CODES, code);
                return Result.ok();
            });

    public static final TransactionFunction<Redemption, Empty> REDEEM_CODE = TransactionFunction.define(
                    "redeemCode", Redemption.class, Empty.class)
            .homeIn(Events.EVENT, Redemption::eventId)
            .rejectWith(Rejection.class)
            .writes(PresaleCodes::redeemCode);

    private PresaleCodes() {}

    private static Result<Empty> redeemCode(TransactionContext context, Redemption redemption) {
        // The seats come first, so that a sold-out date borrows nothing. A later rejection discards this write.
        if (!Events.tryTakeSeats(context, redemption.eventId(), redemption.seatCount())) {
            return Result.reject(Rejection.SOLD_OUT);
        }
        String tour = context.get(Events.EVENTS, redemption.eventId()).tour();
        PresaleCode code = context.get(CODES, redemption.code());
        if (code == null || !code.tour().equals(tour) || code.remainingUseCount() <= 0) {
            return Result.reject(Rejection.INVALID_CODE);
        }
        context.put(CODES, new PresaleCode(code.code(), tour, code.remainingUseCount() - 1));
        return Result.ok();
    }
}
