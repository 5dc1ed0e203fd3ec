package io.hotshard.engine.loan;

import io.hotshard.engine.batch.RowKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The lendable rows that one parked call needs, and the pins that it holds on them so far. */
public final class Reservation {
    private static final long INITIAL_PIN_TIMEOUT_NS = 50_000_000;

    private final Runnable onRowArrived;
    private final List<Pin> pins = new ArrayList<>(2);
    private RowKey[] keys = {};
    private long pinTimeoutNs = INITIAL_PIN_TIMEOUT_NS;
    private int awaitedIndex;

    /** onRowArrived must only queue the call; the executor later passes this to {@link Loans#continueReservation}. */
    public Reservation(Runnable onRowArrived) {
        this.onRowArrived = onRowArrived;
    }

    /** Returns the key of the current wait. */
    public RowKey getAwaitedKey() {
        return keys[awaitedIndex];
    }

    void setAwaitedIndex(int index) {
        awaitedIndex = index;
    }

    /** Returns the keys in ascending order. */
    RowKey[] getKeys() {
        return keys;
    }

    void setKeys(RowKey[] sortedKeys) {
        keys = sortedKeys;
        if (hasPins()) {
            releasePins(pin -> Arrays.stream(keys).noneMatch(pin::coversKey));
        }
    }

    boolean hasPins() {
        return !pins.isEmpty();
    }

    boolean holdsKey(RowKey key) {
        for (int index = 0; index < pins.size(); index++) {
            if (pins.get(index).coversKey(key)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the row if one of this call's loans has it. */
    public @Nullable BorrowedRow findBorrowedRow(RowKey key) {
        for (int index = 0; index < pins.size(); index++) {
            BorrowedRow row = pins.get(index) instanceof BorrowedLoan loan ? loan.findRow(key) : null;
            if (row != null) {
                return row;
            }
        }
        return null;
    }

    /** Returns whether a pin covers a row of awaitedKey's table and partition. No pin is above awaitedKey. */
    boolean holdsRowOfTable(RowKey awaitedKey) {
        for (int index = 0; index < pins.size(); index++) {
            if (pins.get(index).getHighestKey().isInTable(awaitedKey.partitionHash(), awaitedKey.tableId())) {
                return true;
            }
        }
        return false;
    }

    void addPin(Pin pin) {
        pins.add(pin);
    }

    /** Ends a wait. */
    void acceptPin(Pin pin) {
        addPin(pin);
        onRowArrived.run();
    }

    /** Ends a wait without a row, so that the call looks for it again. */
    void retry() {
        onRowArrived.run();
    }

    /** Returns whether any pin was released. */
    boolean releasePinsAbove(RowKey key) {
        return hasPins() && releasePins(pin -> pin.getHighestKey().compareTo(key) > 0);
    }

    void releaseAllPins() {
        releasePins(pin -> true);
    }

    long getPinTimeoutNs() {
        return pinTimeoutNs;
    }

    /** Releases the pins of a call that has waited too long. The timeout doubles, so a slow call still finishes. */
    void expirePins() {
        releaseAllPins();
        pinTimeoutNs *= 2;
    }

    private boolean releasePins(Predicate<Pin> condition) {
        int initialCount = pins.size();
        for (int index = initialCount - 1; index >= 0; index--) {
            if (condition.test(pins.get(index))) {
                pins.remove(index).release();
            }
        }
        return pins.size() < initialCount;
    }
}
