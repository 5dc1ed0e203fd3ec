package io.hotshard.ticketing;

/** The result of createEvent and addSection: the number of seats that the event now has. */
public record EventSize(int seatCount) {}
