package io.hotshard.ticketing;

import static io.hotshard.ticketing.Tables.EVENTS;
import static io.hotshard.ticketing.Tables.SEAT_BLOCKS;

import io.hotshard.api.TransactionContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's view of an event's seats. It keeps the seat blocks, the free-run tree and the event's totals
 * consistent with each other.
 *
 * <p>The tree is exact for every block except the event's first free block. Most best-available sales come from that
 * block, so every search reads it directly, and its tree entry is written only when it stops being the first.
 */
final class SeatInventory {
    private final TransactionContext context;
    private final FreeRunTree tree;
    private Event event;
    private int firstFreeBlockIndex;
    private @Nullable SeatBlock cachedBlock;

    SeatInventory(TransactionContext context, Event event) {
        this.context = context;
        this.tree = new FreeRunTree(context, event);
        this.event = event;
        this.firstFreeBlockIndex = event.firstFreeBlockIndex();
    }

    Event getEvent() {
        return event;
    }

    boolean isFree(int seat) {
        int blockIndex = SeatBlock.getBlockIndex(seat);
        return seat < event.seatCount()
                && blockIndex >= firstFreeBlockIndex
                && readBlock(blockIndex).getState(seat) == SeatState.FREE;
    }

    SeatLayout getLayout(int seat) {
        return readBlock(SeatBlock.getBlockIndex(seat)).getLayout(seat);
    }

    /** Returns the first seat from fromSeat on that starts quantity adjacent free seats in one row, or NO_SEAT. */
    int findFreeRun(int fromSeat, int quantity) {
        if (quantity > event.getFreeCount() || fromSeat >= event.seatCount()) {
            return SeatBlock.NO_SEAT;
        }
        int blockIndex = Math.max(firstFreeBlockIndex, SeatBlock.getBlockIndex(fromSeat));
        while (blockIndex != FreeRunTree.NO_BLOCK) {
            int seat = readBlock(blockIndex).findFreeRun(fromSeat, quantity);
            if (seat != SeatBlock.NO_SEAT) {
                return seat;
            }
            blockIndex = tree.findBlock(blockIndex + 1, quantity);
        }
        return SeatBlock.NO_SEAT;
    }

    /** Changes seats, which cost totalCents together, from oldState to newState. */
    void changeSeats(int[] seats, long totalCents, SeatState oldState, SeatState newState) {
        int toIndex;
        for (int fromIndex = 0; fromIndex < seats.length; fromIndex = toIndex) {
            int blockIndex = SeatBlock.getBlockIndex(seats[fromIndex]);
            toIndex = fromIndex + 1;
            while (toIndex < seats.length && SeatBlock.getBlockIndex(seats[toIndex]) == blockIndex) {
                toIndex++;
            }
            SeatBlock block = readBlock(blockIndex);
            replaceBlock(block, block.changeStates(seats, fromIndex, toIndex, oldState, newState));
        }
        int heldSign = compareStates(SeatState.HELD, oldState, newState);
        int soldSign = compareStates(SeatState.SOLD, oldState, newState);
        writeEvent(heldSign * seats.length, soldSign * seats.length, soldSign * totalCents);
    }

    /** Adds the seats of sections, which continue the event's seat numbers. */
    void appendSections(List<Section> sections) {
        tree.growTo(sections.get(sections.size() - 1).layout().endSeat());
        SeatBlock block = readOrCreateBlock(SeatBlock.getBlockIndex(event.seatCount()));
        for (Section section : sections) {
            int lastBlockIndex = SeatBlock.getBlockIndex(section.layout().endSeat() - 1);
            for (int index = SeatBlock.getBlockIndex(section.firstSeat()); index <= lastBlockIndex; index++) {
                if (index != block.blockIndex()) {
                    writeBlock(block);
                    block = SeatBlock.createEmpty(event.eventId(), index);
                }
                block = block.appendLayout(section.layout());
            }
            event = event.addSection(section.layout().endSeat() - section.firstSeat());
        }
        writeBlock(block);
        writeEvent(0, 0, 0);
    }

    /** Returns 1 if seats enter state, -1 if they leave it, and 0 otherwise. */
    private static int compareStates(SeatState state, SeatState oldState, SeatState newState) {
        return Boolean.compare(newState == state, oldState == state);
    }

    private void writeEvent(int heldDelta, int soldDelta, long revenueDeltaCents) {
        event = event.addToTotals(heldDelta, soldDelta, revenueDeltaCents, firstFreeBlockIndex);
        context.put(EVENTS, event);
    }

    /** Writes newBlock, and the earlier blocks whose last row it lengthens or shortens a free run of. */
    private void replaceBlock(SeatBlock oldBlock, SeatBlock newBlock) {
        writeBlock(newBlock);
        int continuedRunLength = newBlock.measureContinuedRun();
        if (continuedRunLength != oldBlock.measureContinuedRun()) {
            SeatBlock previousBlock = readBlock(newBlock.blockIndex() - 1);
            replaceBlock(previousBlock, previousBlock.withFollowingFreeCount(continuedRunLength));
        }
    }

    private void writeBlock(SeatBlock block) {
        context.put(SEAT_BLOCKS, block);
        cachedBlock = block;
        int blockIndex = block.blockIndex();
        if (blockIndex > firstFreeBlockIndex) {
            tree.setMaxRun(blockIndex, block.measureMaxFreeRun());
        } else if (blockIndex == firstFreeBlockIndex && block.isFull()) {
            tree.setMaxRun(blockIndex, 0);
            firstFreeBlockIndex = tree.findBlock(blockIndex + 1, 1);
        } else if (blockIndex < firstFreeBlockIndex && !block.isFull()) {
            if (firstFreeBlockIndex != FreeRunTree.NO_BLOCK) {
                tree.setMaxRun(
                        firstFreeBlockIndex, readBlock(firstFreeBlockIndex).measureMaxFreeRun());
            }
            firstFreeBlockIndex = blockIndex;
        }
    }

    private SeatBlock readOrCreateBlock(int blockIndex) {
        SeatBlock block = context.get(SEAT_BLOCKS, event.eventId(), blockIndex);
        return block == null ? SeatBlock.createEmpty(event.eventId(), blockIndex) : block;
    }

    private SeatBlock readBlock(int blockIndex) {
        SeatBlock block = cachedBlock;
        if (block == null || block.blockIndex() != blockIndex) {
            block = context.get(SEAT_BLOCKS, event.eventId(), blockIndex);
            if (block == null) {
                throw new IllegalStateException("eventId=" + event.eventId() + " has no blockIndex=" + blockIndex);
            }
            cachedBlock = block;
        }
        return block;
    }
}
