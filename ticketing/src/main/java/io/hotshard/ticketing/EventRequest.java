package io.hotshard.ticketing;

/** The arguments of getAvailability and cancelEvent. */
public record EventRequest(long eventId) {}
