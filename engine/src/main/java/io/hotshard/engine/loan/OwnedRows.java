package io.hotshard.engine.loan;

import io.hotshard.engine.batch.RowKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link OwnedRow}s of a shard, by key and, for scans, by partition and table. A partition usually has one or two,
 * and under contention thousands.
 */
final class OwnedRows {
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

    OwnedRow getOrAddRow(RowKeys keys, int index) {
        long partitionHash = keys.getPartitionHash(index);
        int tableId = keys.getTableId(index);
        OwnedRow row = findRow(partitionHash, tableId, keys.getFirstKey(index), keys.getSecondKey(index));
        if (row == null) {
            if (4 * rowsByKey.getRowCount() == rowsByTable.length) {
                rowsByTable = new OwnedRow[2 * rowsByTable.length];
                listRows().forEach(this::linkRow);
            }
            row = rowsByKey.addRow(partitionHash, tableId, keys.getFirstKey(index), keys.getSecondKey(index));
            row.setPresent(true);
            linkRow(row);
        }
        return row;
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

    List<OwnedRow> listRowsOfTable(long partitionHash, int tableId) {
        List<OwnedRow> rows = new ArrayList<>();
        for (OwnedRow row = rowsByTable[getBucket(partitionHash, tableId)]; row != null; row = row.nextOfTable) {
            if (row.partitionHash == partitionHash && row.tableId == tableId) {
                rows.add(row);
            }
        }
        return rows;
    }

    List<OwnedRow> listRows() {
        return rowsByKey.listRows();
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
