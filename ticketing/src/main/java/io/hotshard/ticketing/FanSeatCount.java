package io.hotshard.ticketing;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;

/** The number of seats that a fan holds or owns. Only an event with maxSeatsPerFan has these rows. */
public record FanSeatCount(@PartitionId long eventId, @Key long fanId, int seatCount) {}
