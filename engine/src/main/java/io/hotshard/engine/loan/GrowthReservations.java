package io.hotshard.engine.loan;

import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Counts an owner's loans to each borrower, and reserves the growth that their grants allow. An owner cannot refuse a return, so it
 * must not offer the same spare memory to several borrowers.
 */
final class GrowthReservations {
    /** Needs no unreserved memory, so that an unavailable borrower's reservation stops no other borrower. */
    static final long MIN_GROWTH_BYTES = 1024 * 1024;

    /** The unreserved memory is divided as if there were this many further borrowers. */
    private static final int FUTURE_BORROWER_COUNT = 3;

    /**
     * A grant replaces the earlier allowance, but unapplied returns can have used that. So an allowance stays reserved until all loans
     * of its generation have ended.
     */
    private static final class Account {
        int loanCount;
        long lastLoanId;
        long lastGrowthBytes;
        long newGenerationBytes;

        int oldLoanCount;
        long lastOldLoanId;
        long oldGenerationBytes;

        long getReservedBytes() {
            return Math.max(oldGenerationBytes, newGenerationBytes);
        }
    }

    /** Keeps the accounts without loans, so that a loan allocates nothing. */
    private final Int2ObjectHashMap<Account> accountsByShardId = new Int2ObjectHashMap<>();

    private int borrowerCount;
    private long reservedBytes;

    boolean hasLoans(int shardId) {
        Account account = accountsByShardId.get(shardId);
        return account != null && account.loanCount > 0;
    }

    void addLoan(int shardId, long loanId) {
        Account account = accountsByShardId.computeIfAbsent(shardId, _ -> new Account());
        borrowerCount += account.loanCount++ == 0 ? 1 : 0;
        account.lastLoanId = Math.max(account.lastLoanId, loanId);
        // Only a restored loan can be that old.
        account.oldLoanCount += loanId <= account.lastOldLoanId ? 1 : 0;
    }

    /** Returns the allowance for the grant of the loan that was last added for shardId. */
    long reserveGrowth(int shardId, long spareBytes) {
        Account account = getAccount(shardId);
        reservedBytes -= account.getReservedBytes();
        long unreservedShareBytes = (spareBytes - reservedBytes) / (borrowerCount + FUTURE_BORROWER_COUNT);
        long growthBytes = Math.min(Math.ceilDiv(spareBytes, borrowerCount), Math.max(MIN_GROWTH_BYTES, unreservedShareBytes));
        account.lastGrowthBytes = growthBytes;
        account.newGenerationBytes = Math.max(account.newGenerationBytes, growthBytes);
        reservedBytes += account.getReservedBytes();
        return growthBytes;
    }

    void removeLoan(int shardId, long loanId) {
        Account account = getAccount(shardId);
        reservedBytes -= account.getReservedBytes();
        account.oldLoanCount -= loanId <= account.lastOldLoanId ? 1 : 0;
        if (--account.loanCount == 0) {
            borrowerCount--;
            account.newGenerationBytes = 0;
            account.lastGrowthBytes = 0;
        }
        if (account.oldLoanCount == 0) {
            account.oldLoanCount = account.loanCount;
            account.lastOldLoanId = account.lastLoanId;
            account.oldGenerationBytes = account.newGenerationBytes;
            account.newGenerationBytes = account.lastGrowthBytes;
        }
        reservedBytes += account.getReservedBytes();
    }

    void checkInvariants() {
        assert reservedBytes >= 0 && (borrowerCount > 0 || reservedBytes == 0)
                : "borrowerCount=" + borrowerCount + " has reservedBytes=" + reservedBytes;
    }

    private Account getAccount(int shardId) {
        return Objects.requireNonNull(accountsByShardId.get(shardId));
    }
}
