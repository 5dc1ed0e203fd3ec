package io.hotshard.engine.loan;

import io.hotshard.engine.batch.RowKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An acquire that awaits its grant, and the parked calls that will share the loan. */
final class PendingAcquire {
    final RowKey[] keys;
    final boolean holdsRowOfTable;
    final List<Reservation> waiters = new ArrayList<>(1);
    int recentSlot;
    long acquireNumber;
    long nextResendNs;

    PendingAcquire(RowKey[] keys, boolean holdsRowOfTable) {
        this.keys = keys;
        this.holdsRowOfTable = holdsRowOfTable;
    }

    /**
     * Returns whether a call that needs neededKeys from firstIndex on can share the loan. It cannot if it would then
     * have to wait for a key below the loan's highest.
     */
    boolean canServe(RowKey[] neededKeys, int firstIndex) {
        RowKey highestKey = keys[keys.length - 1];
        for (int index = firstIndex; index < neededKeys.length; index++) {
            if (neededKeys[index].compareTo(highestKey) < 0 && Arrays.binarySearch(keys, neededKeys[index]) < 0) {
                return false;
            }
        }
        return true;
    }
}
