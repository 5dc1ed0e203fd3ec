package io.hotshard.ticketing;

/** The state of one seat. */
public enum SeatState {
    FREE,
    HELD,
    SOLD
}
