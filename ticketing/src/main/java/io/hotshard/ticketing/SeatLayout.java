package io.hotshard.ticketing;

/** The rows and the price of a section whose last seat is {@code endSeat - 1}. */
public record SeatLayout(int endSeat, int seatsPerRow, long priceCents) {
    /** Returns the first seat after the row that contains seat. */
    int getRowEnd(int seat) {
        return seat + 1 + (endSeat - 1 - seat) % seatsPerRow;
    }

    boolean isRowStart(int seat) {
        return (endSeat - seat) % seatsPerRow == 0;
    }
}
