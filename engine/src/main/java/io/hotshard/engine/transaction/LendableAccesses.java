package io.hotshard.engine.transaction;

import io.hotshard.api.Limits;
import io.hotshard.engine.batch.RowKey;
import io.hotshard.engine.loan.BorrowedValue;
import io.hotshard.engine.loan.Loans;
import io.hotshard.engine.loan.RowKeys;
import io.hotshard.protocol.Frames;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The lendable rows that the running function has touched, and where each of them is. Reusable. */
public final class LendableAccesses {
    /** A row that is borrowed, or missing, or else stored on this shard. It is valid until {@link #reset}. */
    static final class Access {
        boolean isMissing;

        @Nullable
        BorrowedValue borrowedRow;

        private long partitionHash;
        private int tableId;
        private long firstKey;
        private long secondKey;
        private boolean isOwned;
        /** The list continues beyond lastAccess with spare objects. */
        private @Nullable Access next;
    }

    /** Stands for any row that is not tracked. It is neither missing nor borrowed. */
    static final Access NO_ACCESS = new Access();

    private final Loans loans;
    private final RowKeys keys = new RowKeys(Limits.MAX_LENDABLE_ROWS);
    private final Access head = new Access();
    private Access lastAccess = head;
    private int accessCount;
    private int scannedKeyCount;
    private boolean hasMissingRows;

    public LendableAccesses(Loans loans) {
        this.loans = loans;
    }

    public boolean isEmpty() {
        return accessCount == 0;
    }

    /** Starts an execution. */
    public void reset() {
        if (isEmpty()) {
            return;
        }
        loans.limitUnloggedBytes();
        lastAccess = head;
        accessCount = 0;
        scannedKeyCount = 0;
        hasMissingRows = false;
    }

    /** Returns whether a touched row is elsewhere, so that the execution must be discarded. */
    public boolean hasMissingRows() {
        return hasMissingRows;
    }

    /** Returns whether there are touched rows, and one other shard owns them all. */
    public boolean hasSoleRemoteOwner() {
        return !isEmpty() && loans.findSoleOwnerShardId(getKeys()) != Frames.NO_SHARD;
    }

    /** Returns false only if every borrowed row can grow. */
    boolean mayHaveFullOwner() {
        return loans.hasSeenFullOwner();
    }

    public IntStream streamAwaitedShardIds() {
        RowKeys missingKeys = collectKeys(true);
        return IntStream.range(0, missingKeys.getKeyCount()).map(index -> loans.getHoldingShardId(missingKeys, index));
    }

    /** The result is valid until the next use of this object. */
    public RowKeys getKeys() {
        return collectKeys(false);
    }

    Access accessRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        Access access = findAccess(partitionHash, tableId, firstKey, secondKey);
        if (access != null) {
            return access;
        }
        if (accessCount - scannedKeyCount == Limits.MAX_LENDABLE_ROWS) {
            throw WriteSet.createLimitError(
                    "the function accesses more than " + Limits.MAX_LENDABLE_ROWS + " rows of lendable tables");
        }
        return addAccess(partitionHash, tableId, firstKey, secondKey);
    }

    /**
     * Notes a scan of one owned partition's table from firstKey through lastKey. If the call is parked, its claim on the
     * table's start stops further loans, so it need wait for only one lent row at a time.
     */
    public void accessRange(RowKey firstKey, RowKey lastKey) {
        if (loans.isTableContended(firstKey)) {
            addScannedKey(firstKey.getTableStart());
            RowKey lentKey = loans.findLastLentKey(firstKey, lastKey);
            if (lentKey != null) {
                addScannedKey(lentKey);
            }
        }
    }

    private void addScannedKey(RowKey key) {
        if (findAccess(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey()) == null) {
            addAccess(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey());
            scannedKeyCount++;
        }
    }

    private @Nullable Access findAccess(long partitionHash, int tableId, long firstKey, long secondKey) {
        for (Access access = head; access != lastAccess; ) {
            access = Objects.requireNonNull(access.next);
            if (access.tableId == tableId
                    && access.partitionHash == partitionHash
                    && access.firstKey == firstKey
                    && access.secondKey == secondKey) {
                return access;
            }
        }
        return null;
    }

    /** The access is listed last, because the function's stack can overflow in any method that it calls. */
    private Access addAccess(long partitionHash, int tableId, long firstKey, long secondKey) {
        Access previous = lastAccess;
        if (previous.next == null) {
            previous.next = new Access();
        }
        Access access = previous.next;
        access.partitionHash = partitionHash;
        access.tableId = tableId;
        access.firstKey = firstKey;
        access.secondKey = secondKey;
        boolean isSamePartition = previous != head && previous.partitionHash == partitionHash;
        access.isOwned = isSamePartition ? previous.isOwned : loans.isOwned(partitionHash);
        if (access.isOwned) {
            access.borrowedRow = null;
            access.isMissing = !loans.tryAccessOwnedRow(partitionHash, tableId, firstKey, secondKey);
        } else {
            access.borrowedRow = loans.findBorrowedRow(partitionHash, tableId, firstKey, secondKey);
            access.isMissing = access.borrowedRow == null;
        }
        hasMissingRows |= access.isMissing;
        lastAccess = access;
        accessCount++;
        return access;
    }

    private RowKeys collectKeys(boolean onlyMissingRows) {
        keys.clear();
        for (Access access = head; access != lastAccess; ) {
            access = Objects.requireNonNull(access.next);
            if (access.isMissing || !onlyMissingRows) {
                keys.addKey(access.partitionHash, access.tableId, access.firstKey, access.secondKey);
            }
        }
        return keys;
    }
}
