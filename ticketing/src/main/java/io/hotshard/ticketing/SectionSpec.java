package io.hotshard.ticketing;

/** The arguments for one new section: rowCount rows of seatsPerRow seats, each of which costs priceCents. */
public record SectionSpec(String name, int rowCount, int seatsPerRow, long priceCents) {
    public SectionSpec {
        Arguments.requireRange(
                "name.length", name.codePointCount(0, name.length()), 1, TicketingLimits.MAX_SECTION_NAME_LENGTH);
        Arguments.requireRange("rowCount", rowCount, 1, TicketingLimits.MAX_NEW_SEATS);
        Arguments.requireRange("seatsPerRow", seatsPerRow, 1, TicketingLimits.MAX_NEW_SEATS);
        Arguments.requireRange(
                "rowCount * seatsPerRow", (long) rowCount * seatsPerRow, 1, TicketingLimits.MAX_NEW_SEATS);
        Arguments.requireRange("priceCents", priceCents, 1, TicketingLimits.MAX_PRICE_CENTS);
    }

    public int getSeatCount() {
        return rowCount * seatsPerRow;
    }
}
