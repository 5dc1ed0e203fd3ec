package io.hotshard.ticketing;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The result of getSeatMap. In each bitmap, bit {@code i % 8} of byte {@code i / 8} stands for seat
 * {@code firstSeat + i}. The last page has no nextSeat.
 */
public record SeatMap(
        int firstSeat,
        int seatCount,
        byte[] heldBitmap,
        byte[] soldBitmap,
        @Nullable Integer nextSeat) {
    public SeatState getState(int seat) {
        int index = Objects.checkIndex(seat - firstSeat, seatCount);
        int mask = 1 << (index % Byte.SIZE);
        if ((soldBitmap[index / Byte.SIZE] & mask) != 0) {
            return SeatState.SOLD;
        }
        return (heldBitmap[index / Byte.SIZE] & mask) != 0 ? SeatState.HELD : SeatState.FREE;
    }
}
