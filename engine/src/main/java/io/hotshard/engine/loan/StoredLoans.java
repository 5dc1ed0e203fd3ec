package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import java.util.BitSet;
import java.util.stream.Stream;

/** Reads the rows of the LOANS and LENDING_EPOCHS system tables for the change feed, on any thread. */
public final class StoredLoans {
    private StoredLoans() {}

    /** Returns the hash of each partition of which a loan record has a row of tableIds. */
    public static Stream<Long> decodeLentHashes(long loanId, ByteReader value, BitSet tableIds) {
        return Loan.decode(loanId, value).streamLentHashes(tableIds).distinct();
    }

    /** Returns whether the value of a lending epoch's row holds a pending fence. See {@link Fences}. */
    public static boolean isFence(ByteReader value) {
        return value.hasRemaining();
    }
}
