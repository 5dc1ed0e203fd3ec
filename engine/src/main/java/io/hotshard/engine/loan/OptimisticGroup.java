package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.engine.loan.LoanMessage.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An acquire for whole calls that each need rows of only one owner, and expect them to be free. It never waits, and has
 * one grant. Its rows are not tracked while they are in transit: a row gets its {@link BorrowedRow} just before its call
 * executes, so that only these few arrays leave the processor's cache meanwhile.
 */
final class OptimisticGroup extends RowGroup {
    private static final int[] NO_OFFSETS = {};

    final List<Reservation> reservations = new ArrayList<>();

    /** The timestamp of the oldest known call of another shard that waits for any of the rows. */
    long contenderTimestamp = CallTimestamps.NONE;

    private @Nullable Grant grant;
    private int[] valueOffsets = NO_OFFSETS;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    OptimisticGroup(RemoteOwner owner, long acquireNumber, int expectedRowCount) {
        super(owner, acquireNumber, CallTimestamps.NONE, expectedRowCount);
    }

    void addCall(Reservation reservation, RowKeys callKeys) {
        long rowMask = LoanMessage.getMaskOfFirstRows(callKeys.getKeyCount()) << keys.getKeyCount();
        keys.addKeys(callKeys);
        pendingRowMask |= rowMask;
        reservations.add(reservation);
        reservation.group = this;
        reservation.groupRowMask = rowMask;
    }

    /** The reservations have left the processor's cache by the grant. In this short loop their misses overlap. */
    void prefetchReservations() {
        long sum = 0;
        for (Reservation reservation : reservations) {
            sum += reservation.groupRowMask + (reservation.isReady() ? 1 : 0);
        }
        prefetchSink = sum;
    }

    Grant getGrant() {
        return Objects.requireNonNull(grant);
    }

    void setGrant(Grant newGrant) {
        grant = newGrant;
        valueOffsets = new int[keys.getKeyCount()];
        ByteReader values = new ByteReader(newGrant.values());
        for (int rowIndex = 0; rowIndex < valueOffsets.length; rowIndex++) {
            if ((newGrant.rowMask() & (1L << rowIndex)) != 0) {
                valueOffsets[rowIndex] = values.getPosition();
                LoanMessage.skipValue(values);
            }
        }
    }

    /** Points reader at a granted row's encoded value, and returns it. */
    ByteReader seekValue(int rowIndex, ByteReader reader) {
        byte[] values = getGrant().values();
        return reader.wrap(values, valueOffsets[rowIndex], values.length - valueOffsets[rowIndex]);
    }

    /** Returns declinedRowMask, plus the first row with the key of each declined one. */
    long findContendedRows(long declinedRowMask) {
        long rowMask = declinedRowMask;
        for (long mask = declinedRowMask; mask != 0; mask &= mask - 1) {
            int index = Long.numberOfTrailingZeros(mask);
            int firstIndex = keys.findKey(
                    keys.getPartitionHash(index),
                    keys.getTableId(index),
                    keys.getFirstKey(index),
                    keys.getSecondKey(index));
            rowMask |= 1L << firstIndex;
        }
        return rowMask;
    }

    @Override
    long getLoanId(long rowMask) {
        return getGrant().loanId();
    }
}
