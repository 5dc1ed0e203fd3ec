package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeyView;
import io.hotshard.storage.rows.RowStore;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows that {@link OptimisticGroup}s have borrowed for the running call alone. They are never tracked: the call reads
 * them in the grants, and writes them straight to the returns. An interval has one entry there, so its rows are collected first.
 */
final class GrantedRows {
    /** One row or interval of the running call. */
    final class Row extends KeyInterval implements BorrowedValue {
        private final ByteWriter insertedRows = new ByteWriter();
        private @Nullable OptimisticGroup group;
        private int rowIndex;
        private int valueOffset;
        private int valueLength;
        private boolean isChanged;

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
            return isSingleKey() ? valueLength : RowStore.ABSENT;
        }

        @Override
        public @Nullable ByteReader readValue(KeyView key, ByteReader reader) {
            return getValueLength(key) < 0 ? null : reader.wrap(getValues(), valueOffset, valueLength);
        }

        @Override
        public void writeValue(KeyView key, byte[] value, int offset, int length) {
            if (isSingleKey()) {
                isChanged = true;
                returnValue(value, offset, length);
            } else if (length >= 0) {
                isChanged = true;
                ReturnedRows.writeInsertedRow(this, key.firstKey, key.secondKey, value, offset, length, insertedRows);
            }
        }

        private void returnValue(byte[] value, int offset, int length) {
            returnWriter.returnChangedRow(getGroup().owner, getGroup().loanId, rowIndex, value, offset, length);
        }

        private void finishReturn() {
            if (!isChanged) {
                returnWriter.returnUnchangedRows(getGroup().owner, getGroup().loanId, 1L << rowIndex);
            } else if (!isSingleKey()) {
                returnValue(insertedRows.getArray(), 0, insertedRows.getLength());
                insertedRows.clearAndTrim(MAX_SPARE_BYTES);
            }
        }

        private boolean providesKey(KeyView key) {
            if (isSingleKey()) {
                return hasKey(key);
            }
            return containsKey(key)
                    && (valueLength <= 0 || !ExcludedKeys.isExcluded(key, getValues(), valueOffset, valueLength));
        }

        private byte[] getValues() {
            return getGroup().getGrant().values();
        }

        private OptimisticGroup getGroup() {
            return Objects.requireNonNull(group);
        }
    }

    private static final int MAX_SPARE_BYTES = 1024;

    private final ReturnWriter returnWriter;
    private final Row[] rows = new Row[LoanMessage.MAX_ROW_COUNT];
    private int rowCount;

    /** A search starts here, because a call usually accesses its rows in the order of its request. */
    private int expectedIndex;

    GrantedRows(ReturnWriter returnWriter) {
        this.returnWriter = returnWriter;
        Arrays.setAll(rows, _ -> new Row());
    }

    /** Returns whether the running call has rows here. */
    boolean isOpen() {
        return rowCount > 0;
    }

    /** Adds the rows of one share of the call, which are consecutive and all granted. */
    void openRows(OptimisticGroup group, long rowMask) {
        byte[] values = group.getGrant().values();
        int valueIndex = group.getGrant().getValueIndex(Long.numberOfTrailingZeros(rowMask));
        for (long mask = rowMask; mask != 0; mask &= mask - 1) {
            Row row = rows[rowCount++];
            row.group = group;
            row.rowIndex = Long.numberOfTrailingZeros(mask);
            row.valueOffset = GrantedValues.getOffset(values, valueIndex);
            row.valueLength = GrantedValues.getLength(values, valueIndex++);
            row.isChanged = false;
            group.keys.readKey(row.rowIndex, row);
        }
    }

    /** At most one row provides key, since the owner lends no key twice. */
    @Nullable
    Row findRow(KeyView key) {
        int index = expectedIndex;
        for (int count = 0; count < rowCount; count++, index++) {
            index = index == rowCount ? 0 : index;
            if (rows[index].providesKey(key)) {
                expectedIndex = index + 1;
                return rows[index];
            }
        }
        return null;
    }

    /** Returns the rows of a call that has ended. */
    void returnRows() {
        for (int index = 0; index < rowCount; index++) {
            rows[index].finishReturn();
        }
        closeRows();
    }

    /** Ends the call's access. Its unchanged rows stay in their groups. */
    void closeRows() {
        while (rowCount > 0) {
            rows[--rowCount].group = null;
        }
        expectedIndex = 0;
    }
}
