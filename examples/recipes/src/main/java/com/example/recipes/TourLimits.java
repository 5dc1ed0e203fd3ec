package com.example.recipes;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.UUID;

/** A limit per fan over all dates of a tour. The count is in the fan's partition, so only that fan's calls contend for it. */
public final class TourLimits {
    public record TourCount(@PartitionId UUID fanId, @Key String tour, int seatCount) {}

    public record Purchase(long eventId, UUID fanId, int seatCount) {
        public Purchase {
            Events.requireSeatCount(seatCount);
        }
    }

    public static final Table<TourCount> COUNTS = Table.defineLendable(7, "tourCounts", Fans.FAN, TourCount.class);

    public static final TransactionFunction<Purchase, TourCount> BUY_WITHIN_LIMIT = TransactionFunction.define(
                    "buyWithinLimit", Purchase.class, TourCount.class)
            .homeIn(Events.EVENT, Purchase::eventId)
            .rejectWith(Rejection.class)
            .writes(TourLimits::buyWithinLimit);

    private TourLimits() {}

    private static Result<TourCount> buyWithinLimit(TransactionContext context, Purchase purchase) {
        if (!Events.tryTakeSeats(context, purchase.eventId(), purchase.seatCount())) {
            return Result.reject(Rejection.SOLD_OUT);
        }
        Events.Event event = context.get(Events.EVENTS, purchase.eventId());
        TourCount previous = context.get(COUNTS, purchase.fanId(), event.tour());
        int previousSeatCount = previous == null ? 0 : previous.seatCount();
        if ((long) previousSeatCount + purchase.seatCount() > event.tourLimit()) {
            return Result.reject(Rejection.LIMIT_EXCEEDED);
        }
        TourCount count = new TourCount(purchase.fanId(), event.tour(), previousSeatCount + purchase.seatCount());
        context.put(COUNTS, count);
        return Result.ok(count);
    }
}
