package io.hotshard.ticketing;

/** The arguments of addSection. */
public record AddSectionRequest(long eventId, SectionSpec section) {}
