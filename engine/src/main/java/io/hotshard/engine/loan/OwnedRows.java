package io.hotshard.engine.loan;

import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeyView;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Knows which of a shard's rows are lent, claimed or waited for.
 *
 * <p>Usually a partition's lent rows are all in one loan, and no other call needs them. They then cost one entry of a
 * compact map. Any other row is tracked as an {@link OwnedRow}, by key and, for scans, by partition and table. Under
 * contention a partition has thousands.
 *
 * <p>A lent interval covers each key within its bounds that has no row and is not tracked by itself. That includes all
 * keys that its borrower can use: they had no row and were not tracked at the grant, and only the return changes that.
 */
final class OwnedRows {
    private final Long2ObjectHashMap<Loan> loansByPartition = new Long2ObjectHashMap<>(64, 0.25f);
    private final RowTable<OwnedRow> rowsByKey;
    private final RowStore storedRows;
    private final KeyInterval lentKey = new KeyInterval();

    /** Each bucket is a doubly linked list. */
    private @Nullable OwnedRow[] rowsByTable = new OwnedRow[64];

    OwnedRows(Lender lender, RowStore storedRows) {
        this.storedRows = storedRows;
        rowsByKey = new RowTable<>(() -> new OwnedRow(lender));
    }

    @Nullable
    OwnedRow findRow(KeyView key) {
        return rowsByKey.findRow(key);
    }

    /** Returns the loan of key, or of an interval that covers it. */
    @Nullable
    Loan findLoan(KeyView key) {
        OwnedRow row = findRow(key);
        if (row != null) {
            return row.loan;
        }
        OwnedRow interval = findContainingInterval(key);
        Loan intervalLoan = interval == null ? null : interval.loan;
        Loan loan = loansByPartition.get(key.partitionHash);
        if (loan != null) {
            for (long mask = loan.findRowsOfTable(key); mask != 0; mask &= mask - 1) {
                int rowIndex = Long.numberOfTrailingZeros(mask);
                if (loan.keys.containsKeyAt(rowIndex, key)) {
                    if (loan.keys.isSingleKey(rowIndex)) {
                        return loan;
                    }
                    intervalLoan = loan;
                }
            }
        }
        return intervalLoan != null && isAbsent(key) ? intervalLoan : null;
    }

    /** Returns the row of a single key if it is lent, covered, claimed or waited for, and tracks it from now on. */
    @Nullable
    OwnedRow findBusyRow(KeyInterval key) {
        OwnedRow row = findTrackedOrLentRow(key);
        OwnedRow interval = row == null ? findContainingInterval(key) : null;
        if (interval != null && isAbsent(key)) {
            row = addRow(key);
            row.markCovered(interval);
        }
        return row;
    }

    /** Like {@link #findBusyRow}, but ignores the intervals. */
    @Nullable
    OwnedRow findTrackedOrLentRow(KeyView key) {
        trackLentRows(key);
        return findRow(key);
    }

    OwnedRow getOrAddRow(KeyInterval key) {
        OwnedRow row = findBusyRow(key);
        return row != null ? row : addRow(key);
    }

    /**
     * Returns a lent interval that overlaps interval, or for which an overlapping request that is older than timestamp waits.
     * Without the latter, a stream of narrow intervals could starve a wide one.
     */
    @Nullable
    OwnedRow findBlockingInterval(KeyInterval interval, long timestamp) {
        trackLentRows(interval);
        for (OwnedRow row = rowsByKey.findFirstInterval(interval); row != null; row = rowsByKey.findNextInterval(row)) {
            if (row.loan != null
                    && (row.isLent() || row.getContenderTimestamp() < timestamp)
                    && row.overlapsInterval(interval)) {
                return row.getAwaitedRow();
            }
        }
        return null;
    }

    /** Ends the loan of a tracked interval. Returns it and the rows that have waited only for it, by their oldest waiters. */
    List<OwnedRow> releaseInterval(KeyInterval key, Loan loan, int rowIndex) {
        List<OwnedRow> rows = new ArrayList<>(listRowsOfTable(key));
        rows.removeIf(row -> row.loan != loan || row.getAwaitedRow().rowIndex != rowIndex);
        rows.forEach(OwnedRow::markReturned);
        for (OwnedRow row : rows) {
            // The intervals that are restored after a loss of data can overlap.
            OwnedRow otherInterval = row.isSingleKey() ? findContainingInterval(row) : null;
            if (otherInterval != null) {
                row.markCovered(otherInterval);
            }
        }
        rows.removeIf(row -> row.loan != null);
        rows.sort(Comparator.comparingLong(OwnedRow::getContenderTimestamp));
        return rows;
    }

    void checkInvariants() {
        rowsByKey.forEachRow(OwnedRow::checkInvariants);
    }

    private @Nullable OwnedRow findContainingInterval(KeyView key) {
        OwnedRow row = rowsByKey.findFirstInterval(key);
        while (row != null && !(row.isLent() && row.containsKey(key))) {
            row = rowsByKey.findNextInterval(row);
        }
        return row;
    }

    private boolean isAbsent(KeyView key) {
        return storedRows.get(key.partitionHash, key.tableId, key.firstKey, key.secondKey, null) == RowStore.ABSENT;
    }

    /** Tracks all lent rows in the table and partition of key. */
    private void trackLentRows(KeyView key) {
        Loan loan = loansByPartition.get(key.partitionHash);
        if (loan == null) {
            return;
        }
        for (long mask = loan.findRowsOfTable(key) & ~loan.trackedRowMask; mask != 0; mask &= mask - 1) {
            int rowIndex = Long.numberOfTrailingZeros(mask);
            addRow(loan.keys.readKey(rowIndex, lentKey)).markLent(loan, rowIndex);
        }
    }

    void addLentRow(Loan loan, int rowIndex) {
        if (rowsByKey.mayContainPartition(loan.keys.getPartitionHash(rowIndex))
                && loan.keys.isSingleKey(rowIndex)
                && findRow(loan.keys.readKey(rowIndex, lentKey)) != null) {
            throw new IllegalStateException(
                    "loanId=" + loan.loanId + " has key=" + lentKey.getKey() + ", which is in use");
        }
        Loan indexedLoan = loansByPartition.putIfAbsent(loan.keys.getPartitionHash(rowIndex), loan);
        if (indexedLoan == null) {
            loan.indexedRowMask |= 1L << rowIndex;
        } else if (indexedLoan != loan) {
            addRow(loan.keys.readKey(rowIndex, lentKey)).markLent(loan, rowIndex);
        }
    }

    void removeLoan(Loan loan) {
        for (long mask = loan.indexedRowMask; mask != 0; mask &= mask - 1) {
            loansByPartition.remove(loan.keys.getPartitionHash(Long.numberOfTrailingZeros(mask)));
        }
    }

    void removeRow(OwnedRow row) {
        if (row.previousOfTable == null) {
            rowsByTable[getBucket(row)] = row.nextOfTable;
        } else {
            row.previousOfTable.nextOfTable = row.nextOfTable;
        }
        if (row.nextOfTable != null) {
            row.nextOfTable.previousOfTable = row.previousOfTable;
        }
        rowsByKey.removeRow(row);
    }

    /** Returns the rows that are lent, claimed or waited for, and tracks them from now on. */
    List<OwnedRow> listRowsOfTable(KeyView key) {
        trackLentRows(key);
        List<OwnedRow> rows = null;
        for (OwnedRow row = rowsByTable[getBucket(key)]; row != null; row = row.nextOfTable) {
            if (row.isInTableOf(key)) {
                rows = rows == null ? new ArrayList<>() : rows;
                rows.add(row);
            }
        }
        return rows == null ? List.of() : rows;
    }

    /** A single key must be neither tracked, lent nor covered. */
    OwnedRow addRow(KeyInterval key) {
        if (4 * rowsByKey.getRowCount() == rowsByTable.length) {
            rowsByTable = new OwnedRow[2 * rowsByTable.length];
            rowsByKey.listRows().forEach(this::linkRow);
        }
        OwnedRow row = rowsByKey.addRow(key);
        row.setPresent(true);
        linkRow(row);
        return row;
    }

    private void linkRow(OwnedRow row) {
        int bucket = getBucket(row);
        row.previousOfTable = null;
        row.nextOfTable = rowsByTable[bucket];
        if (row.nextOfTable != null) {
            row.nextOfTable.previousOfTable = row;
        }
        rowsByTable[bucket] = row;
    }

    private int getBucket(KeyView key) {
        return key.hashTable() & (rowsByTable.length - 1);
    }
}
