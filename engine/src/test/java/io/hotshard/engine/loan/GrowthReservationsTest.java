package io.hotshard.engine.loan;

import static io.hotshard.engine.loan.GrowthReservations.MIN_GROWTH_BYTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

final class GrowthReservationsTest {
    private static final long MIB = 1024 * 1024;

    private final GrowthReservations reservations = new GrowthReservations();
    private long lastLoanId;

    @Test
    void offersSpareMemoryOnceToBorrowersThatReturnNothing() {
        long spareBytes = 4096 * MIB;
        long totalBytes = 0;
        for (int shardId = 0; shardId < 100; shardId++) {
            long growthBytes = grantLoan(shardId, spareBytes);
            assertTrue(growthBytes >= MIN_GROWTH_BYTES, "growthBytes=" + growthBytes);
            totalBytes += growthBytes;
        }
        assertTrue(totalBytes <= spareBytes, "totalBytes=" + totalBytes);
    }

    @Test
    void keepsReplacedAllowanceReservedUntilItsLoansHaveEnded() {
        assertEquals(64 * MIB, grantLoan(1, 64 * MIB));
        grantLoan(1, 64 * MIB);
        assertEquals(MIN_GROWTH_BYTES, grantLoan(2, 64 * MIB));
        grantLoan(1, 64 * MIB);
        reservations.removeLoan(1, 1);
        assertEquals(MIN_GROWTH_BYTES, grantLoan(2, 64 * MIB));

        // Shard 1 always has a loan, as a hot borrower does.
        reservations.removeLoan(1, 2);
        for (long loanId = 4; loanId < 8; loanId = lastLoanId) {
            grantLoan(1, 64 * MIB);
            reservations.removeLoan(1, loanId);
        }
        assertTrue(grantLoan(2, 64 * MIB) > 8 * MIB);
    }

    @Test
    void allowsNoGrowthWithoutSpareMemory() {
        grantLoan(1, 64 * MIB);
        assertEquals(0, grantLoan(1, 0));
        assertEquals(0, grantLoan(2, 0));
    }

    private long grantLoan(int shardId, long spareBytes) {
        reservations.addLoan(shardId, ++lastLoanId);
        return reservations.reserveGrowth(shardId, spareBytes);
    }
}
