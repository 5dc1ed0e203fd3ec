package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.engine.loan.LoanMessage.Grant;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an {@link OptimisticGroup} has borrowed for the running call alone. They are never tracked: the call
 * reads them in the grant, and writes them straight to the return.
 */
final class GrantedRows {
    /** The row at one index of the open group. */
    final class Row implements BorrowedValue {
        private final int rowIndex;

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
        public int getValueLength() {
            return getGroup().getGrant().getValueLength(rowIndex);
        }

        @Override
        public @Nullable ByteReader readValue(ByteReader reader) {
            Grant grant = getGroup().getGrant();
            int length = grant.getValueLength(rowIndex);
            return length < 0 ? null : reader.wrap(grant.values(), grant.getValueOffset(rowIndex), length);
        }

        @Override
        public void writeValue(byte[] value, int offset, int length) {
            unreturnedRowMask &= ~(1L << rowIndex);
            returnWriter.returnChangedRow(
                    getGroup().owner, getGroup().getGrant().loanId(), rowIndex, value, offset, length);
        }
    }

    private final ReturnWriter returnWriter;
    private final Row[] rowsByIndex = new Row[LoanMessage.MAX_ROW_COUNT];
    private @Nullable OptimisticGroup group;
    private long unreturnedRowMask;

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
    Row findRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        for (long mask = unreturnedRowMask; mask != 0; mask &= mask - 1) {
            int rowIndex = Long.numberOfTrailingZeros(mask);
            if (getGroup().keys.hasKeyAt(rowIndex, partitionHash, tableId, firstKey, secondKey)) {
                return rowsByIndex[rowIndex];
            }
        }
        return null;
    }

    /** Ends the call's access, and returns the mask of the rows that it has not changed. */
    long closeRows() {
        long rowMask = unreturnedRowMask;
        group = null;
        unreturnedRowMask = 0;
        return rowMask;
    }

    private OptimisticGroup getGroup() {
        return Objects.requireNonNull(group);
    }
}
