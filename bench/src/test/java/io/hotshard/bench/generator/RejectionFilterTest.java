package io.hotshard.bench.generator;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.Status;
import io.hotshard.bench.workload.Operation;
import org.junit.jupiter.api.Test;

class RejectionFilterTest {
    private final RejectionFilter filter = new RejectionFilter(1);

    @Test
    void omitsOnlyRejectionsThatIncludeSeatKnownToBeTaken() {
        assertFalse(isImplied(Status.SEAT_UNAVAILABLE, 4, 2));
        assertFalse(isImplied(Status.SEAT_UNAVAILABLE, 5, 1));
        assertTrue(isImplied(Status.SEAT_UNAVAILABLE, 4, 2));
        assertFalse(isImplied(Status.SEAT_UNAVAILABLE, 4, 1));
        assertFalse(isImplied(Status.OK, 5, 1));
    }

    @Test
    void omitsOnlySoldOutOfKnownOrLargerQuantity() {
        assertFalse(isImplied(Status.SOLD_OUT, 0, 2));
        assertTrue(isImplied(Status.SOLD_OUT, 0, 3));
        assertFalse(isImplied(Status.SOLD_OUT, 0, 1));
    }

    private boolean isImplied(Status status, int firstSeat, int quantity) {
        CallRecord call = new CallRecord(Operation.PURCHASE_SEATS);
        call.eventIndex = 0;
        call.status = status;
        call.namedSeats = status != Status.SOLD_OUT;
        call.firstSeat = firstSeat;
        call.quantity = quantity;
        return filter.observeAndTestImplied(call);
    }
}
