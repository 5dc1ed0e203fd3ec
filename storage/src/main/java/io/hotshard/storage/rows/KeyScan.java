package io.hotshard.storage.rows;

import io.hotshard.storage.rows.RowStore.KeyVisitor;

/** Scans the keys of one table in one partition. Reusable. */
final class KeyScan extends RowScan {
    private static final KeyVisitor NO_VISITOR = (_, _) -> false;

    private KeyVisitor keyVisitor = NO_VISITOR;
    private int scannedTableId;

    KeyScan() {
        super(0, 0, 0, 0, (_, _, _, _, _, _) -> false);
    }

    void scanKeys(long entry, int tableId, long firstKey, long secondKey, KeyVisitor visitor) {
        keyVisitor = visitor;
        scannedTableId = tableId;
        startKey.setKey(tableId, firstKey, secondKey);
        scanPartition(entry, true);
        // The store outlives the visitor's leader.
        keyVisitor = NO_VISITOR;
    }

    /** Most scans of keys end at their first row. */
    @Override
    void prefetchBlock(long subtree, int usedBytes) {}

    @Override
    boolean visitRow(int tableId, long firstKey, long secondKey, long cell) {
        return tableId == scannedTableId && keyVisitor.visitKey(firstKey, secondKey);
    }
}
