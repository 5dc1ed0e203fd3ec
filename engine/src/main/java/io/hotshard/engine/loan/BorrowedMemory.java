package io.hotshard.engine.loan;

import io.hotshard.engine.heap.HeapAccount;
import java.util.Comparator;
import java.util.List;

/**
 * Bounds the values of the borrowed rows that are here. Without capacity, grants wait in their links.
 *
 * <p>The rows of a call that is ready leave when it executes. A call that waits for more rows could wait for such a grant,
 * so the youngest of those calls give their rows back, as after a hold timeout. The oldest keeps its rows, and they never
 * stop a grant, so it finishes.
 */
final class BorrowedMemory {
    private static final Comparator<Reservation> OLDEST_FIRST = Comparator.<Reservation>comparingLong(
                    reservation -> reservation.timestamp)
            .thenComparingLong(reservation -> reservation.sequenceNumber);

    private final HeapAccount account;

    /** What the oldest waiting call held at the last {@link #releaseYoungestRows} without capacity. */
    private long oldestCallBytes;

    BorrowedMemory(HeapAccount account) {
        this.account = account;
    }

    void addBytes(int deltaBytes) {
        account.addBytes(deltaBytes);
    }

    boolean canAcceptGrant() {
        return account.hasCapacity() || account.getUsedBytes() <= oldestCallBytes;
    }

    /** Without capacity, leaves waitingReservations at most half of the used bytes. */
    void releaseYoungestRows(List<Reservation> waitingReservations) {
        oldestCallBytes = 0;
        if (account.hasCapacity()) {
            return;
        }
        long remainingBytes = account.getUsedBytes() / 2;
        List<Reservation> holders = waitingReservations.stream()
                .filter(reservation -> reservation.countBorrowedBytes() > 0)
                .sorted(OLDEST_FIRST)
                .toList();
        for (Reservation reservation : holders) {
            long heldBytes = reservation.countBorrowedBytes();
            remainingBytes -= heldBytes;
            if (reservation == holders.getFirst()) {
                oldestCallBytes = heldBytes;
            } else if (remainingBytes < 0) {
                reservation.deferClaims(row -> row instanceof BorrowedRow && row.isPresent());
            }
        }
    }

    void checkBalance(long heldBytes) {
        account.checkBalance(heldBytes);
    }
}
