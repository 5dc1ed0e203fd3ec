package io.hotshard.engine.transaction;

import io.hotshard.api.Limits;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.engine.batch.RowKey;
import io.hotshard.engine.loan.BorrowedValue;
import io.hotshard.engine.loan.Loans;
import io.hotshard.engine.loan.RowKeys;
import io.hotshard.protocol.Frames;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The lendable rows that the running function has touched, and where each of them is. Reusable. */
public final class LendableAccesses {
    /** The index of a row that is not tracked. It is neither missing nor borrowed. */
    public static final int NO_ACCESS = -1;

    private final Loans loans;
    private final RowKeys keys = new RowKeys(Limits.MAX_LENDABLE_ROWS);

    /** A row is borrowed, or missing, or else stored on this shard. */
    private @Nullable BorrowedValue[] borrowedRows = new BorrowedValue[Limits.MAX_LENDABLE_ROWS];

    private boolean[] missingFlags = new boolean[Limits.MAX_LENDABLE_ROWS];
    private int scannedKeyCount;
    private boolean hasMissingRows;
    // The partition of the last key, which the next one usually shares.
    private long lastPartitionHash;
    private boolean isLastPartitionOwned;

    public LendableAccesses(Loans loans) {
        this.loans = loans;
    }

    public boolean isEmpty() {
        return keys.getKeyCount() == 0;
    }

    /** Starts an execution. */
    public void reset() {
        if (isEmpty()) {
            return;
        }
        loans.limitUnloggedBytes();
        keys.clear();
        scannedKeyCount = 0;
        hasMissingRows = false;
    }

    /** Returns whether a touched row is elsewhere, so that the execution must be discarded. */
    public boolean hasMissingRows() {
        return hasMissingRows;
    }

    /** Returns whether there are touched rows, and one other shard owns them all. */
    public boolean hasSoleRemoteOwner() {
        return !isEmpty() && loans.findSoleOwnerShardId(keys) != Frames.NO_SHARD;
    }

    public boolean isMissing(int accessIndex) {
        return accessIndex != NO_ACCESS && missingFlags[accessIndex];
    }

    public boolean isBorrowed(int accessIndex) {
        return accessIndex != NO_ACCESS && borrowedRows[accessIndex] != null;
    }

    /** Points reader at the row's value and returns it, or returns null if the row is absent. */
    public @Nullable ByteReader readBorrowedValue(int accessIndex, ByteReader reader) {
        return getBorrowedRow(accessIndex).readValue(reader);
    }

    public int getBorrowedLength(int accessIndex) {
        return getBorrowedRow(accessIndex).getValueLength();
    }

    /** Copies the row's new value, or deletes the row if length is negative. Only for a call that has succeeded. */
    public void writeBorrowedValue(int accessIndex, byte[] value, int offset, int length) {
        getBorrowedRow(accessIndex).writeValue(value, offset, length);
    }

    /** Returns false only if every borrowed row can grow. */
    public boolean mayHaveFullOwner() {
        return loans.hasSeenFullOwner();
    }

    public boolean canGrow(int accessIndex) {
        return getBorrowedRow(accessIndex).canGrow();
    }

    public int getOwnerShardId(int accessIndex) {
        return getBorrowedRow(accessIndex).getOwnerShardId();
    }

    private BorrowedValue getBorrowedRow(int accessIndex) {
        return Objects.requireNonNull(borrowedRows[accessIndex]);
    }

    public IntStream streamAwaitedShardIds() {
        return IntStream.range(0, keys.getKeyCount())
                .filter(this::isMissing)
                .map(index -> loans.getHoldingShardId(keys, index));
    }

    public RowKeys getKeys() {
        return keys;
    }

    /** Returns the index of the access, which is valid until {@link #reset}. */
    public int accessRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        int accessIndex = keys.findKey(partitionHash, tableId, firstKey, secondKey);
        if (accessIndex >= 0) {
            return accessIndex;
        }
        if (keys.getKeyCount() - scannedKeyCount == Limits.MAX_LENDABLE_ROWS) {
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
        if (keys.findKey(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey()) < 0) {
            addAccess(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey());
            scannedKeyCount++;
        }
    }

    private int addAccess(long partitionHash, int tableId, long firstKey, long secondKey) {
        int accessIndex = keys.addKey(partitionHash, tableId, firstKey, secondKey);
        if (accessIndex == missingFlags.length) {
            missingFlags = Arrays.copyOf(missingFlags, 2 * accessIndex);
            borrowedRows = Arrays.copyOf(borrowedRows, 2 * accessIndex);
        }
        if (accessIndex == 0 || partitionHash != lastPartitionHash) {
            isLastPartitionOwned = loans.isOwned(partitionHash);
            lastPartitionHash = partitionHash;
        }
        BorrowedValue row =
                isLastPartitionOwned ? null : loans.findBorrowedRow(partitionHash, tableId, firstKey, secondKey);
        borrowedRows[accessIndex] = row;
        missingFlags[accessIndex] = isLastPartitionOwned
                ? !loans.tryAccessOwnedRow(partitionHash, tableId, firstKey, secondKey)
                : row == null;
        hasMissingRows |= missingFlags[accessIndex];
        return accessIndex;
    }
}
