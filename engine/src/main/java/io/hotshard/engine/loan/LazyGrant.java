package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.link.LazyMessage;
import io.hotshard.storage.rows.RowStore;
import java.util.Objects;

/**
 * A grant whose values stay in the owner's rows until a frame needs them. They cannot change while they are lent, and a
 * row's return shows that the grant has been delivered.
 *
 * @param rowMask that of loan when it was granted
 */
record LazyGrant(
        RowStore rows, Loan loan, long rowMask, boolean isEarly, long growthBytes, long latestTimeMs, int valueBytes)
        implements LazyMessage {
    LazyGrant(RowStore rows, Loan loan, boolean isEarly, long growthBytes, long latestTimeMs) {
        this(
                rows,
                loan,
                loan.rowMask,
                isEarly,
                growthBytes,
                latestTimeMs,
                GrantedValues.measureValues(rows, loan, loan.rowMask));
    }

    @Override
    public int getContentBytes() {
        return valueBytes;
    }

    @Override
    public void encode(ByteWriter writer) {
        if (loan.rowMask == rowMask) {
            byte[] values =
                    GrantedValues.encodeValues(rows, loan, rowMask, Integer.MAX_VALUE, new ByteWriter(valueBytes));
            loan.createGrant(isEarly, growthBytes, latestTimeMs, Objects.requireNonNull(values))
                    .encode(writer);
        } else {
            LoanMessage.Return.EMPTY.encode(writer);
        }
    }
}
