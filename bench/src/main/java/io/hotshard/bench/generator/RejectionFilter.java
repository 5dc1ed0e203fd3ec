package io.hotshard.bench.generator;

import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.Status;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Finds the rejections that an earlier answer implies, in traffic that never frees a seat. The history omits them,
 * which keeps it small when millions of calls a second are rejected, and the audit loses nothing: it checks the
 * earlier answer, and a seat that was taken then is still taken.
 */
final class RejectionFilter {
    private final BitSet[] takenSeatsByEvent;
    /** The least quantity for which each event has been reported sold out. */
    private final int[] soldOutQuantityByEvent;

    RejectionFilter(int eventCount) {
        takenSeatsByEvent = new BitSet[eventCount];
        soldOutQuantityByEvent = new int[eventCount];
        Arrays.fill(soldOutQuantityByEvent, Integer.MAX_VALUE);
    }

    /** Takes note of a purchase's answer, and returns whether the earlier ones imply it. */
    boolean observeAndTestImplied(CallRecord purchase) {
        int eventIndex = purchase.eventIndex;
        if (purchase.status == Status.SOLD_OUT && !purchase.namedSeats) {
            int knownQuantity = soldOutQuantityByEvent[eventIndex];
            soldOutQuantityByEvent[eventIndex] = Math.min(knownQuantity, purchase.quantity);
            return knownQuantity <= purchase.quantity;
        }
        if (purchase.status != Status.SEAT_UNAVAILABLE || !purchase.namedSeats) {
            return false;
        }
        if (takenSeatsByEvent[eventIndex] == null) {
            takenSeatsByEvent[eventIndex] = new BitSet();
        }
        BitSet takenSeats = takenSeatsByEvent[eventIndex];
        for (int offset = 0; offset < purchase.quantity; offset++) {
            if (takenSeats.get(purchase.firstSeat + offset)) {
                return true;
            }
        }
        // The rejection of several seats does not say which of them is taken.
        if (purchase.quantity == 1) {
            takenSeats.set(purchase.firstSeat);
        }
        return false;
    }
}
