package io.hotshard.engine.loan;

import io.hotshard.engine.link.ShardLinks;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects returned rows into one return per owner. The calls of a grant execute at about the same time, so a few buffers
 * serve all owners, and stay in the processor's cache. {@link #flushReturns} must precede the end of each batch.
 */
final class ReturnWriter {
    private static final int FULL_RETURN_BYTES = 2048;
    private static final int MAX_SPARE_BYTES = 2 * FULL_RETURN_BYTES;
    private static final int BUFFER_COUNT = Integer.SIZE;

    private static final class OpenReturn {
        final ReturnedRows.Writer rows = new ReturnedRows.Writer();

        @Nullable
        ReturnQueue destination;

        boolean hasChangedRow;
        int contendedRowCount;

        void flushIfFull() {
            if (rows.bytes.getLength() >= FULL_RETURN_BYTES) {
                flushReturn();
            }
        }

        void flushReturn() {
            if (destination != null) {
                destination.sendReturn(rows.bytes, hasChangedRow, contendedRowCount);
                destination = null;
                rows.clearAndTrim(MAX_SPARE_BYTES);
                hasChangedRow = false;
                contendedRowCount = 0;
            }
        }
    }

    private final ShardLinks links;

    /** By the owner's shard ID modulo BUFFER_COUNT. */
    private final OpenReturn[] openReturns = new OpenReturn[BUFFER_COUNT];

    private int usedBufferMask;

    ReturnWriter(ShardLinks links) {
        this.links = links;
        Arrays.setAll(openReturns, _ -> new OpenReturn());
    }

    void returnRow(BorrowedRow row) {
        OpenReturn openReturn = selectReturn(row.getGroup().owner);
        openReturn.hasChangedRow |= row.isChanged;
        if (row.isContended) {
            openReturn.contendedRowCount++;
            links.closeBatchEarly();
        }
        row.writeReturn(openReturn.rows);
        openReturn.flushIfFull();
    }

    /** Returns an untracked row, which is deleted if length is negative. */
    void returnChangedRow(RemoteOwner owner, long loanId, int rowIndex, byte[] value, int offset, int length) {
        OpenReturn openReturn = selectReturn(owner);
        openReturn.hasChangedRow = true;
        openReturn.rows.writeChangedRow(loanId, rowIndex, value, offset, length);
        openReturn.flushIfFull();
    }

    void returnUnchangedRows(RemoteOwner owner, long loanId, long rowMask) {
        if (rowMask != 0) {
            OpenReturn openReturn = selectReturn(owner);
            openReturn.rows.writeUnchangedRows(loanId, rowMask);
            openReturn.flushIfFull();
        }
    }

    void flushReturns() {
        for (; usedBufferMask != 0; usedBufferMask &= usedBufferMask - 1) {
            openReturns[Integer.numberOfTrailingZeros(usedBufferMask)].flushReturn();
        }
    }

    private OpenReturn selectReturn(RemoteOwner owner) {
        int index = owner.getShardId() & (BUFFER_COUNT - 1);
        OpenReturn openReturn = openReturns[index];
        if (openReturn.destination != owner.returns) {
            openReturn.flushReturn();
            openReturn.destination = owner.returns;
            usedBufferMask |= 1 << index;
        }
        return openReturn;
    }
}
