package io.hotshard.engine.transaction;

import io.hotshard.api.Limits;
import io.hotshard.api.Table;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.RowKey;
import io.hotshard.engine.loan.LoanManager;
import io.hotshard.engine.loan.RowKeys;

/** The lendable rows that the running function has touched, and where each of them is. Reusable. */
public final class LendableAccesses {
    private final LoanManager loans;
    private final AccessSet accessSet;
    private final RowKeys keys = new RowKeys(Limits.MAX_LENDABLE_ROWS);
    /** A lent interval in the range of a scan, or none. */
    private final RowKeys scannedIntervals = new RowKeys(1);

    private long lastPartitionHash;
    private boolean isLastPartitionOwned;
    private int accessCount;
    private int scannedKeyCount;
    private boolean hasMissingRows;

    LendableAccesses(LoanManager loans, AccessSet accessSet) {
        this.accessSet = accessSet;
        this.loans = loans;
    }

    public boolean isEmpty() {
        return accessCount == 0;
    }

    /** Starts an execution. */
    void reset() {
        if (isEmpty()) {
            return;
        }
        accessCount = 0;
        scannedKeyCount = 0;
        scannedIntervals.clear();
        hasMissingRows = false;
    }

    /** Returns whether a touched row is elsewhere, so that the execution must be discarded. */
    public boolean hasMissingRows() {
        return hasMissingRows;
    }

    /** Returns whether another shard owns a touched row. */
    public boolean hasRemoteRow() {
        return !isEmpty() && loans.hasRemoteKey(getKeys());
    }

    /** Returns false only if every borrowed row can grow. */
    boolean mayHaveFullOwner() {
        return loans.hasSeenFullOwner();
    }

    /** Returns a new array with the shard of each missing row. */
    public int[] listAwaitedShardIds() {
        RowKeys missingKeys = collectKeys(true);
        int[] shardIds = new int[missingKeys.getKeyCount()];
        for (int index = 0; index < shardIds.length; index++) {
            shardIds[index] = loans.getHoldingShardId(missingKeys, index);
        }
        return shardIds;
    }

    /** Returns whether a missing row's key is not in expectedKeys, which must not be the result of {@link #getKeys}. */
    public boolean hasMissingRowOutside(RowKeys expectedKeys) {
        for (int index = 0; index < accessSet.getAccessCount(); index++) {
            RowAccess access = accessSet.getAccess(index);
            if (access.isMissing && !expectedKeys.containsKey(access)) {
                return true;
            }
        }
        return false;
    }

    /** The result is valid until the next use of this object. */
    public RowKeys getKeys() {
        return collectKeys(false);
    }

    /** Locates the row of a prepared access, and adds that to the access set. */
    RowAccess trackRow(RowAccess access) {
        if (accessCount - scannedKeyCount == Limits.MAX_LENDABLE_ROWS) {
            throw AccessSet.createLimitError(
                    "the function accesses more than " + Limits.MAX_LENDABLE_ROWS + " rows of lendable tables");
        }
        return addAccess(access);
    }

    /**
     * Notes a scan of one owned partition's table from firstKey through lastKey. If the call is parked, its claim on the
     * table's start stops further loans, so it need wait for only one lent row at a time.
     */
    void accessRange(Table<?> table, long partitionId, RowKey firstKey, RowKey lastKey) {
        if (loans.isTableContended(firstKey)) {
            addScannedKey(table, partitionId, firstKey.getTableStart());
            KeyInterval lentKey = loans.findLastLentKey(firstKey, lastKey);
            if (lentKey != null && lentKey.isSingleKey()) {
                addScannedKey(table, partitionId, lentKey.getKey());
            } else if (lentKey != null && scannedIntervals.getKeyCount() == 0) {
                scannedIntervals.addInterval(lentKey);
                hasMissingRows = true;
            }
        }
    }

    private void addScannedKey(Table<?> table, long partitionId, RowKey key) {
        if (accessSet.findAccess(table, key.tableId(), partitionId, key.firstKey(), key.secondKey()) == null) {
            addAccess(accessSet.prepareAccess(
                    table, key.tableId(), partitionId, key.partitionHash(), key.firstKey(), key.secondKey()));
            scannedKeyCount++;
        }
    }

    /** The last call lists the access, because the function's stack can overflow in any call. */
    private RowAccess addAccess(RowAccess access) {
        long partitionHash = access.partitionHash;
        if (accessCount == 0 || partitionHash != lastPartitionHash) {
            isLastPartitionOwned = loans.isOwned(partitionHash);
            lastPartitionHash = partitionHash;
        }
        if (isLastPartitionOwned) {
            access.isMissing = !loans.tryAccessOwnedRow(access);
        } else {
            access.borrowedRow = loans.findBorrowedRow(access);
            access.isMissing = access.borrowedRow == null;
        }
        access.isTracked = true;
        accessSet.addPreparedAccess(access);
        hasMissingRows |= access.isMissing;
        accessCount++;
        return access;
    }

    private RowKeys collectKeys(boolean onlyMissingRows) {
        keys.clear();
        for (int index = 0; index < accessSet.getAccessCount(); index++) {
            RowAccess access = accessSet.getAccess(index);
            if (onlyMissingRows ? access.isMissing : access.isTracked) {
                keys.addKey(access.partitionHash, access.tableId, access.firstKey, access.secondKey);
            }
        }
        keys.addKeys(scannedIntervals);
        return keys;
    }
}
