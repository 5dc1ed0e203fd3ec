package io.hotshard.ticketing;

/** Limits of the ticketing functions. An argument beyond one is refused with INVALID_ARGUMENT. */
public final class TicketingLimits {
    public static final int MAX_SEATS_PER_ORDER = 1_000;
    /** Seats that one createEvent or addSection call can add. */
    public static final int MAX_NEW_SEATS = 2_000_000;

    public static final int MAX_SEATS_PER_EVENT = 100_000_000;
    public static final int MAX_SECTIONS_PER_EVENT = 20_000;
    public static final int MAX_SECTION_NAME_LENGTH = 100;
    /** With MAX_SEATS_PER_EVENT, this keeps an event's revenue within a long. */
    public static final long MAX_PRICE_CENTS = 50_000_000_000L;

    public static final long MAX_HOLD_TIMEOUT_MS = 30L * 24 * 60 * 60 * 1000;

    private TicketingLimits() {}
}
