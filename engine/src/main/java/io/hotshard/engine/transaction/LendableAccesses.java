package io.hotshard.engine.transaction;

import io.hotshard.api.Limits;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.engine.batch.RowKey;
import io.hotshard.engine.loan.BorrowedLoan;
import io.hotshard.engine.loan.Loans;
import io.hotshard.engine.loan.Reservation;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The lendable rows that the running function has touched, and where each of them is. Reusable. */
public final class LendableAccesses {
    /** The index of a row that is not tracked. It is neither missing nor borrowed. */
    static final int NO_ACCESS = -1;

    /** A row is either stored on this shard, or borrowed, or missing. */
    private record Access(RowKey key, @Nullable BorrowedLoan loan, int rowIndex, boolean missing) {}

    private final Loans loans;
    private final List<Access> accesses = new ArrayList<>();
    private @Nullable Reservation reservation;
    private int scannedKeyCount;
    private boolean hasMissingRows;

    LendableAccesses(Loans loans) {
        this.loans = loans;
    }

    public boolean isEmpty() {
        return accesses.isEmpty();
    }

    /** Starts an execution of a call that holds the rows of newReservation, or none. */
    void reset(@Nullable Reservation newReservation) {
        reservation = newReservation;
        accesses.clear();
        scannedKeyCount = 0;
        hasMissingRows = false;
    }

    /** Returns whether a touched row is elsewhere, so that the execution must be discarded. */
    public boolean hasMissingRows() {
        return hasMissingRows;
    }

    boolean isMissing(int accessIndex) {
        return accessIndex != NO_ACCESS && accesses.get(accessIndex).missing();
    }

    boolean isBorrowed(int accessIndex) {
        return accessIndex != NO_ACCESS && accesses.get(accessIndex).loan() != null;
    }

    /** Points reader at the row's value and returns it, or returns null if the row is absent. */
    @Nullable
    ByteReader readBorrowedValue(int accessIndex, ByteReader reader) {
        byte[] value = getLoan(accessIndex).getValue(accesses.get(accessIndex).rowIndex());
        return value == null ? null : reader.wrap(value, 0, value.length);
    }

    int getBorrowedLength(int accessIndex) {
        byte[] value = getLoan(accessIndex).getValue(accesses.get(accessIndex).rowIndex());
        return value == null ? RowStore.ABSENT : value.length;
    }

    /** Copies the row's new value, or deletes the row if length is negative. Only for a call that has succeeded. */
    void writeBorrowedValue(int accessIndex, byte[] value, int offset, int length) {
        getLoan(accessIndex)
                .setValue(
                        accesses.get(accessIndex).rowIndex(),
                        length < 0 ? null : Arrays.copyOfRange(value, offset, offset + length));
    }

    boolean canGrow(int accessIndex) {
        return getLoan(accessIndex).canGrow();
    }

    int getOwnerShardId(int accessIndex) {
        return getLoan(accessIndex).getOwnerShardId();
    }

    private BorrowedLoan getLoan(int accessIndex) {
        return Objects.requireNonNull(accesses.get(accessIndex).loan());
    }

    public Stream<RowKey> streamMissingKeys() {
        return accesses.stream().filter(Access::missing).map(Access::key);
    }

    public RowKey[] getSortedKeys() {
        RowKey[] keys = new RowKey[accesses.size()];
        for (int index = 0; index < keys.length; index++) {
            keys[index] = accesses.get(index).key();
        }
        Arrays.sort(keys);
        return keys;
    }

    /** Returns the index of the access, which is valid until {@link #reset}. */
    int accessRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        for (int index = 0; index < accesses.size(); index++) {
            Access access = accesses.get(index);
            if (access.key().matches(partitionHash, tableId, firstKey, secondKey)) {
                return index;
            }
        }
        if (accesses.size() - scannedKeyCount == Limits.MAX_LENDABLE_ROWS) {
            throw WriteSet.createLimitError(
                    "the function accesses more than " + Limits.MAX_LENDABLE_ROWS + " rows of lendable tables");
        }
        addAccess(new RowKey(partitionHash, tableId, firstKey, secondKey));
        return accesses.size() - 1;
    }

    /**
     * Notes a scan of one owned partition's table from firstKey through lastKey. If the call is parked, its pin on the
     * table's start stops further loans, so it need wait for only one lent row at a time.
     */
    void accessRange(RowKey firstKey, RowKey lastKey) {
        if (loans.isTableContended(firstKey)) {
            addScannedKey(firstKey.getTableStart());
            RowKey lentKey = loans.findLastLentKey(firstKey, lastKey);
            if (lentKey != null) {
                addScannedKey(lentKey);
            }
        }
    }

    private void addScannedKey(RowKey key) {
        if (accesses.stream().noneMatch(access -> access.key().equals(key))) {
            addAccess(key);
            scannedKeyCount++;
        }
    }

    private void addAccess(RowKey key) {
        BorrowedLoan loan = reservation == null ? null : reservation.findLoan(key);
        Access access = loan != null
                ? new Access(key, loan, loan.findRowIndex(key), false)
                : new Access(
                        key,
                        null,
                        0,
                        !loans.isOwned(key.partitionHash())
                                || loans.isLent(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey()));
        hasMissingRows |= access.missing();
        accesses.add(access);
    }
}
