package io.hotshard.ticketing;

import io.hotshard.api.Key;
import io.hotshard.api.OpaqueId;
import io.hotshard.api.PartitionId;
import io.hotshard.api.ScheduledCall;

/** Seats that are reserved for a fan until {@code expiry.timeMs()}. The row is deleted when the hold ends. */
public record Hold(
        @PartitionId long eventId,
        @Key @OpaqueId long holdId,
        long fanId,
        int[] seats,
        long totalCents,
        ScheduledCall expiry) {
    boolean isExpired(long timeMs) {
        return timeMs >= expiry.timeMs();
    }

    HoldRequest toRequest() {
        return new HoldRequest(eventId, holdId, fanId);
    }
}
