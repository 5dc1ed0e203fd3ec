package io.hotshard.engine.loan;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Locates the unacknowledged entries of the {@link Outbox}. Each has a slot, and each {@link ReturnQueue} links its slots
 * from the oldest on. All owners share the arrays and reuse the slot that was freed last, so few cache lines are in use.
 */
final class OutboxIndex {
    static final int NO_SLOT = -1;

    /** The contentBytes of an entry that is a copy of a loan record. */
    static final int COPY = -1;

    private static final int INITIAL_SLOT_COUNT = 16;
    private static final int MAX_IDLE_SLOT_COUNT = 4096;

    private static final int NEXT_SLOT = 0;
    private static final int INDEX_IN_ROW = 1;
    private static final int CONTENT_BYTES = 2;
    private static final int FIELD_COUNT = 3;

    private Outbox.@Nullable Row[] rows = new Outbox.Row[INITIAL_SLOT_COUNT];
    private int[] fields = new int[FIELD_COUNT * INITIAL_SLOT_COUNT];
    private int firstFreeSlot = NO_SLOT;
    private int entryCount;

    /** Adds the next entry of row after previousSlot, which can be NO_SLOT, and returns its slot. */
    int addEntry(int previousSlot, Outbox.Row row, int contentBytes) {
        int slot = allocateSlot();
        rows[slot] = row;
        fields[FIELD_COUNT * slot + NEXT_SLOT] = NO_SLOT;
        fields[FIELD_COUNT * slot + INDEX_IN_ROW] = row.addEntry();
        fields[FIELD_COUNT * slot + CONTENT_BYTES] = contentBytes;
        if (previousSlot != NO_SLOT) {
            fields[FIELD_COUNT * previousSlot + NEXT_SLOT] = slot;
        }
        return slot;
    }

    /** Frees the first slot of a list, and returns the next one. */
    int removeEntry(int slot) {
        int nextSlot = getNextSlot(slot);
        rows[slot] = null;
        fields[FIELD_COUNT * slot + NEXT_SLOT] = firstFreeSlot;
        firstFreeSlot = slot;
        if (--entryCount == 0 && rows.length > MAX_IDLE_SLOT_COUNT) {
            firstFreeSlot = NO_SLOT;
            resizeArrays(INITIAL_SLOT_COUNT);
        }
        return nextSlot;
    }

    /** Loads the entry at slot and the next one into the processor's cache. The caller must store the meaningless result. */
    int prefetchTwoEntries(int slot) {
        int nextSlot = Math.max(0, getNextSlot(slot));
        return getContentBytes(slot) + getContentBytes(nextSlot) + (rows[slot] == rows[nextSlot] ? 1 : 0);
    }

    int getNextSlot(int slot) {
        return fields[FIELD_COUNT * slot + NEXT_SLOT];
    }

    Outbox.Row getRow(int slot) {
        return Objects.requireNonNull(rows[slot]);
    }

    int getIndexInRow(int slot) {
        return fields[FIELD_COUNT * slot + INDEX_IN_ROW];
    }

    int getContentBytes(int slot) {
        return fields[FIELD_COUNT * slot + CONTENT_BYTES];
    }

    private int allocateSlot() {
        int slot = firstFreeSlot;
        if (slot != NO_SLOT) {
            firstFreeSlot = getNextSlot(slot);
        } else {
            slot = entryCount;
            if (slot == rows.length) {
                resizeArrays(2 * slot);
            }
        }
        entryCount++;
        return slot;
    }

    private void resizeArrays(int slotCount) {
        rows = Arrays.copyOf(rows, slotCount);
        fields = Arrays.copyOf(fields, FIELD_COUNT * slotCount);
    }
}
