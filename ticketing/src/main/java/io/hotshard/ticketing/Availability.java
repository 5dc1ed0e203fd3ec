package io.hotshard.ticketing;

/** The result of getAvailability. revenueCents is the total of the orders that are not refunded. */
public record Availability(int freeCount, int heldCount, int soldCount, long revenueCents) {}
