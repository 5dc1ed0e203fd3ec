package io.hotshard.engine.loan;

import io.hotshard.engine.key.RowKey;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Knows which of a shard's rows are lent, claimed or waited for.
 *
 * <p>Usually a partition's lent rows are all in one loan, and no other call needs them. They then cost one entry of a
 * compact map. Any other row is tracked as an {@link OwnedRow}, by key and, for scans, by partition and table. Under
 * contention a partition has thousands.
 */
final class OwnedRows {
    private final Long2ObjectHashMap<Loan> loansByPartition = new Long2ObjectHashMap<>(64, 0.25f);
    private final RowTable<OwnedRow> rowsByKey;

    /** Each bucket is a doubly linked list. */
    private @Nullable OwnedRow[] rowsByTable = new OwnedRow[64];

    OwnedRows(Lender lender) {
        rowsByKey = new RowTable<>(() -> new OwnedRow(lender));
    }

    @Nullable
    OwnedRow findRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        return rowsByKey.findRow(partitionHash, tableId, firstKey, secondKey);
    }

    @Nullable
    Loan findLoan(long partitionHash, int tableId, long firstKey, long secondKey) {
        OwnedRow row = findRow(partitionHash, tableId, firstKey, secondKey);
        if (row != null) {
            return row.loan;
        }
        Loan loan = loansByPartition.get(partitionHash);
        return loan != null && loan.findRowIndex(partitionHash, tableId, firstKey, secondKey) >= 0 ? loan : null;
    }

    /** Returns the row if it is lent, claimed or waited for, and tracks it from now on. */
    @Nullable
    OwnedRow findBusyRow(RowKeys keys, int index) {
        OwnedRow row = rowsByKey.findRow(keys, index);
        Loan loan = row == null ? loansByPartition.get(keys.getPartitionHash(index)) : null;
        if (loan != null) {
            int rowIndex = loan.findRowIndex(
                    keys.getPartitionHash(index),
                    keys.getTableId(index),
                    keys.getFirstKey(index),
                    keys.getSecondKey(index));
            if (rowIndex >= 0) {
                row = addRow(keys, index);
                row.markLent(loan, rowIndex);
            }
        }
        return row;
    }

    OwnedRow getOrAddRow(RowKeys keys, int index) {
        OwnedRow row = findBusyRow(keys, index);
        return row != null ? row : addRow(keys, index);
    }

    void addLentRow(Loan loan, int rowIndex) {
        OwnedRow row = rowsByKey.findRow(loan.keys, rowIndex);
        if (row != null) {
            row.markLent(loan, rowIndex);
            return;
        }
        Loan indexedLoan = loansByPartition.putIfAbsent(loan.keys.getPartitionHash(rowIndex), loan);
        if (indexedLoan == null) {
            loan.indexedRowMask |= 1L << rowIndex;
        } else if (indexedLoan != loan) {
            addRow(loan.keys, rowIndex).markLent(loan, rowIndex);
        }
    }

    void removeLoan(Loan loan) {
        for (long mask = loan.indexedRowMask; mask != 0; mask &= mask - 1) {
            loansByPartition.remove(loan.keys.getPartitionHash(Long.numberOfTrailingZeros(mask)));
        }
    }

    void removeRow(OwnedRow row) {
        if (row.previousOfTable == null) {
            rowsByTable[getBucket(row.partitionHash, row.tableId)] = row.nextOfTable;
        } else {
            row.previousOfTable.nextOfTable = row.nextOfTable;
        }
        if (row.nextOfTable != null) {
            row.nextOfTable.previousOfTable = row.previousOfTable;
        }
        rowsByKey.removeRow(row);
    }

    /** Returns the rows that are lent, claimed or waited for, and tracks them from now on. */
    List<OwnedRow> listRowsOfTable(long partitionHash, int tableId) {
        Loan loan = loansByPartition.get(partitionHash);
        for (int index = 0; loan != null && index < loan.keys.getKeyCount(); index++) {
            if (loan.keys.getPartitionHash(index) == partitionHash) {
                findBusyRow(loan.keys, index);
            }
        }
        List<OwnedRow> rows = new ArrayList<>();
        for (OwnedRow row = rowsByTable[getBucket(partitionHash, tableId)]; row != null; row = row.nextOfTable) {
            if (row.partitionHash == partitionHash && row.tableId == tableId) {
                rows.add(row);
            }
        }
        return rows;
    }

    private OwnedRow addRow(RowKeys keys, int index) {
        if (4 * rowsByKey.getRowCount() == rowsByTable.length) {
            rowsByTable = new OwnedRow[2 * rowsByTable.length];
            rowsByKey.listRows().forEach(this::linkRow);
        }
        OwnedRow row = rowsByKey.addRow(keys, index);
        row.setPresent(true);
        linkRow(row);
        return row;
    }

    private void linkRow(OwnedRow row) {
        int bucket = getBucket(row.partitionHash, row.tableId);
        row.previousOfTable = null;
        row.nextOfTable = rowsByTable[bucket];
        if (row.nextOfTable != null) {
            row.nextOfTable.previousOfTable = row;
        }
        rowsByTable[bucket] = row;
    }

    private int getBucket(long partitionHash, int tableId) {
        return RowKey.hashKey(partitionHash, tableId, 0, 0) & (rowsByTable.length - 1);
    }
}
