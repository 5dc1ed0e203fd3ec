package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeyView;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.storage.rows.RowStore;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an {@link OptimisticGroup} has borrowed for the running call alone. They are never tracked: the call
 * reads them in the grant, and writes them straight to the return. An interval has one entry there, so its rows are collected first.
 */
final class GrantedRows {
    /** The row at one index of the open group. */
    final class Row implements BorrowedValue {
        private final int rowIndex;
        private final ByteWriter insertedRows = new ByteWriter();

        private Row(int rowIndex) {
            this.rowIndex = rowIndex;
        }

        @Override
        public int getOwnerShardId() {
            return getGroup().owner.getShardId();
        }

        @Override
        public boolean canGrow() {
            return getGroup().owner.returns.canOwnerGrow();
        }

        @Override
        public int getValueLength(KeyView key) {
            return getGroup().keys.isSingleKey(rowIndex)
                    ? getGroup().getGrant().getValueLength(rowIndex)
                    : RowStore.ABSENT;
        }

        @Override
        public @Nullable ByteReader readValue(KeyView key, ByteReader reader) {
            Grant grant = getGroup().getGrant();
            int length = getValueLength(key);
            return length < 0 ? null : reader.wrap(grant.values(), grant.getValueOffset(rowIndex), length);
        }

        @Override
        public void writeValue(KeyView key, byte[] value, int offset, int length) {
            RowKeys keys = getGroup().keys;
            if (keys.isSingleKey(rowIndex)) {
                returnValue(value, offset, length);
            } else if (length >= 0) {
                ReturnedRows.writeInsertedRow(
                        keys.readKey(rowIndex, interval),
                        key.firstKey,
                        key.secondKey,
                        value,
                        offset,
                        length,
                        insertedRows);
                changedIntervalMask |= 1L << rowIndex;
            }
        }

        private void returnValue(byte[] value, int offset, int length) {
            unreturnedRowMask &= ~(1L << rowIndex);
            returnWriter.returnChangedRow(
                    getGroup().owner, getGroup().getGrant().loanId(), rowIndex, value, offset, length);
        }

        private boolean isExcluded(KeyView key) {
            Grant grant = getGroup().getGrant();
            return ExcludedKeys.isExcluded(
                    key, grant.values(), grant.getValueOffset(rowIndex), grant.getValueLength(rowIndex));
        }
    }

    private static final int MAX_SPARE_BYTES = 1024;

    private final ReturnWriter returnWriter;
    private final KeyInterval interval = new KeyInterval();
    private final Row[] rowsByIndex = new Row[LoanMessage.MAX_ROW_COUNT];
    private @Nullable OptimisticGroup group;
    private long unreturnedRowMask;
    private long changedIntervalMask;

    GrantedRows(ReturnWriter returnWriter) {
        this.returnWriter = returnWriter;
        Arrays.setAll(rowsByIndex, Row::new);
    }

    /** Returns whether the running call has rows here. */
    boolean isOpen() {
        return group != null;
    }

    void openRows(OptimisticGroup newGroup, long rowMask) {
        group = newGroup;
        unreturnedRowMask = rowMask;
    }

    @Nullable
    Row findRow(KeyView key) {
        for (long mask = unreturnedRowMask; mask != 0; mask &= mask - 1) {
            int rowIndex = Long.numberOfTrailingZeros(mask);
            RowKeys keys = getGroup().keys;
            if (keys.containsKeyAt(rowIndex, key)
                    && (keys.isSingleKey(rowIndex) || !rowsByIndex[rowIndex].isExcluded(key))) {
                return rowsByIndex[rowIndex];
            }
        }
        return null;
    }

    /** Ends the call's access, and returns the mask of the rows that it has not changed. */
    long closeRows() {
        for (; changedIntervalMask != 0; changedIntervalMask &= changedIntervalMask - 1) {
            Row row = rowsByIndex[Long.numberOfTrailingZeros(changedIntervalMask)];
            row.returnValue(row.insertedRows.getArray(), 0, row.insertedRows.getLength());
            row.insertedRows.clearAndTrim(MAX_SPARE_BYTES);
        }
        long rowMask = unreturnedRowMask;
        group = null;
        unreturnedRowMask = 0;
        return rowMask;
    }

    private OptimisticGroup getGroup() {
        return Objects.requireNonNull(group);
    }
}
