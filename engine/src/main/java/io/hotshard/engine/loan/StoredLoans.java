package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.storage.rows.RowStore;
import java.util.BitSet;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;
import org.agrona.collections.MutableBoolean;

/** Reads the rows of the LOANS and LENDING_EPOCHS system tables for the change feed. */
public final class StoredLoans {
    private StoredLoans() {}

    /** Returns the hash of each partition of which a loan record has a row of tableIds. */
    public static Stream<Long> decodeLentHashes(long loanId, ByteReader value, BitSet tableIds) {
        return Loan.decode(loanId, value).streamLentHashes(tableIds).distinct();
    }

    /** Summarizes the IDs of the open loans. Shard thread only. */
    public static LongSummaryStatistics summarizeLoanIds(RowStore rows) {
        LongSummaryStatistics loanIds = new LongSummaryStatistics();
        rows.scanPartition(SystemTables.PARTITION_HASH, SystemTables.LOANS, 0, 0, (_, _, loanId, _, _, _) -> {
            loanIds.accept(loanId);
            return true;
        });
        return loanIds;
    }

    /** Returns whether any fence is pending. Shard thread only. */
    public static boolean hasFence(RowStore rows) {
        MutableBoolean hasFence = new MutableBoolean();
        rows.scanPartition(
                SystemTables.PARTITION_HASH, SystemTables.LENDING_EPOCHS, 0, 0, (_, _, _, _, value, length) -> {
                    hasFence.set(isFence(new ByteReader(value, 0, length)));
                    return !hasFence.get();
                });
        return hasFence.get();
    }

    /** Returns whether the value of a lending epoch's row holds a pending fence. See {@link Fences}. */
    public static boolean isFence(ByteReader value) {
        return value.hasRemaining();
    }
}
