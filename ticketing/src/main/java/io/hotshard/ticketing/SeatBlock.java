package io.hotshard.ticketing;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import java.util.ArrayList;
import java.util.List;

/**
 * The states of up to {@link #SEAT_COUNT} consecutive seats, one bit per seat in each bitmap. A free run is a sequence
 * of adjacent free seats in one row. A block has everything that is needed to measure and price the runs that start in
 * it, so a search reads one block.
 *
 * @param takenBitmap the seats that are held or sold
 * @param followingFreeCount the length of the free run that continues this block's last row after the block
 * @param layouts the sections that overlap the block, in order
 */
public record SeatBlock(
        @PartitionId long eventId,
        @Key int blockIndex,
        Bits256 takenBitmap,
        Bits256 heldBitmap,
        int followingFreeCount,
        List<SeatLayout> layouts) {
    public static final int SEAT_COUNT = 256;
    static final int NO_SEAT = Integer.MAX_VALUE;

    /** Run lengths saturate here, which bounds the number of blocks that the change of one seat can affect. */
    private static final int MAX_RUN_LENGTH = TicketingLimits.MAX_SEATS_PER_ORDER;

    static SeatBlock createEmpty(long eventId, int blockIndex) {
        return new SeatBlock(eventId, blockIndex, Bits256.ZERO, Bits256.ZERO, 0, List.of());
    }

    static int getBlockIndex(int seat) {
        return seat / SEAT_COUNT;
    }

    public int getFirstSeat() {
        return blockIndex * SEAT_COUNT;
    }

    /** Returns the first seat after this block. Only an event's last block can have fewer than SEAT_COUNT seats. */
    public int getEndSeat() {
        return Math.min(
                getFirstSeat() + SEAT_COUNT, layouts.get(layouts.size() - 1).endSeat());
    }

    public SeatState getState(int seat) {
        int bitIndex = seat - getFirstSeat();
        if (takenBitmap.getBits(bitIndex, 1) == 0) {
            return SeatState.FREE;
        }
        return heldBitmap.getBits(bitIndex, 1) == 0 ? SeatState.SOLD : SeatState.HELD;
    }

    public SeatLayout getLayout(int seat) {
        int index = 0;
        while (layouts.get(index).endSeat() <= seat) {
            index++;
        }
        return layouts.get(index);
    }

    boolean isFull() {
        return findFreeSeat(getFirstSeat()) == NO_SEAT;
    }

    /** Returns the first seat of this block, from fromSeat on, that starts quantity adjacent free seats, or NO_SEAT. */
    int findFreeRun(int fromSeat, int quantity) {
        int seat = findFreeSeat(Math.max(fromSeat, getFirstSeat()));
        while (seat != NO_SEAT) {
            int runLength = measureFreeRun(seat);
            if (runLength >= quantity) {
                break;
            }
            seat = findFreeSeat(seat + runLength);
        }
        return seat;
    }

    /** Returns the length of the longest free run that starts in this block. */
    int measureMaxFreeRun() {
        int maxRunLength = 0;
        int seat = findFreeSeat(getFirstSeat());
        while (seat != NO_SEAT) {
            int runLength = measureFreeRun(seat);
            maxRunLength = Math.max(maxRunLength, runLength);
            seat = findFreeSeat(seat + runLength);
        }
        return maxRunLength;
    }

    /** Returns the followingFreeCount that the previous block must have. */
    int measureContinuedRun() {
        boolean isFirstSeatTaken = (takenBitmap.word0() & 1) != 0;
        return isFirstSeatTaken || layouts.get(0).isRowStart(getFirstSeat()) ? 0 : measureFreeRun(getFirstSeat());
    }

    /** Returns a copy in which seats[fromIndex] to seats[toIndex - 1] have changed from oldState to newState. */
    SeatBlock changeStates(int[] seats, int fromIndex, int toIndex, SeatState oldState, SeatState newState) {
        Bits256 newTakenBitmap = takenBitmap;
        Bits256 newHeldBitmap = heldBitmap;
        for (int i = fromIndex; i < toIndex; i++) {
            int seat = seats[i];
            if (getState(seat) != oldState) {
                throw new IllegalStateException(
                        "seat=" + seat + " of eventId=" + eventId + " is " + getState(seat) + ", not " + oldState);
            }
            newTakenBitmap = newTakenBitmap.withBits(seat - getFirstSeat(), 1, newState != SeatState.FREE ? 1 : 0);
            newHeldBitmap = newHeldBitmap.withBits(seat - getFirstSeat(), 1, newState == SeatState.HELD ? 1 : 0);
        }
        return new SeatBlock(eventId, blockIndex, newTakenBitmap, newHeldBitmap, followingFreeCount, layouts);
    }

    SeatBlock withFollowingFreeCount(int freeCount) {
        return new SeatBlock(eventId, blockIndex, takenBitmap, heldBitmap, freeCount, layouts);
    }

    /** Returns a copy that also has the seats of a new section, all free. */
    SeatBlock appendLayout(SeatLayout layout) {
        List<SeatLayout> newLayouts = new ArrayList<>(layouts);
        newLayouts.add(layout);
        int nextBlockSeat = getFirstSeat() + SEAT_COUNT;
        int freeCount = layout.endSeat() > nextBlockSeat ? layout.getRowEnd(nextBlockSeat - 1) - nextBlockSeat : 0;
        return new SeatBlock(
                eventId,
                blockIndex,
                takenBitmap,
                heldBitmap,
                Math.min(freeCount, MAX_RUN_LENGTH),
                List.copyOf(newLayouts));
    }

    /** Returns the number of adjacent free seats from seat on, which is 0 if seat is taken. */
    private int measureFreeRun(int seat) {
        int takenSeat = findSeat(seat, 0);
        if (takenSeat == NO_SEAT) {
            takenSeat = getFirstSeat() + SEAT_COUNT + followingFreeCount;
        }
        return Math.min(Math.min(takenSeat, getLayout(seat).getRowEnd(seat)) - seat, MAX_RUN_LENGTH);
    }

    private int findFreeSeat(int fromSeat) {
        int seat = findSeat(fromSeat, -1L);
        return seat < getEndSeat() ? seat : NO_SEAT;
    }

    /** Returns the first seat from fromSeat on whose bit is set in {@code takenBitmap ^ inversionMask}, or NO_SEAT. */
    private int findSeat(int fromSeat, long inversionMask) {
        int bitIndex = takenBitmap.findSetBit(fromSeat - getFirstSeat(), inversionMask);
        return bitIndex == Bits256.BIT_COUNT ? NO_SEAT : getFirstSeat() + bitIndex;
    }
}
