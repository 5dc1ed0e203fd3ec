package io.hotshard.engine.loan;

import org.jspecify.annotations.Nullable;

/**
 * A lendable row that is in use or in demand, with the claims of this shard's parked calls on it. Any number of calls
 * share a present row, since they execute one at a time. A {@link RowTable} reuses the object for other keys.
 */
abstract class TrackedRow {
    long partitionHash;
    int tableId;
    long firstKey;
    long secondKey;
    int keyHash;

    /** The index in the acquire that requested the row, and so in its loan. */
    int rowIndex;

    @Nullable
    TrackedRow nextInBucket;

    private @Nullable RowClaim firstClaim;
    private @Nullable RowClaim lastClaim;
    private boolean isPresent;

    /** The timestamp of the oldest known call of another shard that waits for the row. */
    private long contenderTimestamp = CallTimestamps.NONE;

    /** The claims whose timestamp is below contenderTimestamp. */
    private int olderClaimCount;

    /** The claims whose call has all its rows, and waits only for the executor. */
    private int readyClaimCount;

    /** Lends or returns the row unless {@link #isRetained}. It must follow each change that can make that false. */
    abstract void releaseUnlessRetained();

    /** Returns the shard from which the row will arrive. It must not be present. */
    abstract int getAwaitedShardId();

    final boolean hasKey(long otherPartitionHash, int otherTableId, long otherFirstKey, long otherSecondKey) {
        return partitionHash == otherPartitionHash
                && tableId == otherTableId
                && firstKey == otherFirstKey
                && secondKey == otherSecondKey;
    }

    /** Returns whether this shard's calls can use the row now. */
    final boolean isPresent() {
        return isPresent;
    }

    final void setPresent(boolean newIsPresent) {
        if (isPresent != newIsPresent) {
            isPresent = newIsPresent;
            for (RowClaim claim = firstClaim; claim != null; claim = claim.next) {
                claim.reservation.addMissingRows(newIsPresent ? -1 : 1);
            }
        }
    }

    final boolean hasClaims() {
        return firstClaim != null;
    }

    /** Returns whether the row must stay here: a call is about to use it, or is older than every contender. */
    final boolean isRetained() {
        return readyClaimCount > 0 || olderClaimCount > 0;
    }

    final long getContenderTimestamp() {
        return contenderTimestamp;
    }

    final void setContenderTimestamp(long timestamp) {
        if (timestamp != contenderTimestamp) {
            contenderTimestamp = timestamp;
            olderClaimCount = 0;
            for (RowClaim claim = firstClaim; claim != null; claim = claim.next) {
                olderClaimCount += isOlderThanContender(claim) ? 1 : 0;
            }
        }
    }

    /** Returns the lowest timestamp of a claim, or NONE. */
    final long findOldestClaimTimestamp() {
        long timestamp = CallTimestamps.NONE;
        for (RowClaim claim = firstClaim; claim != null; claim = claim.next) {
            timestamp = Math.min(timestamp, claim.reservation.timestamp);
        }
        return timestamp;
    }

    final @Nullable Reservation getFirstClaimant() {
        return firstClaim == null ? null : firstClaim.reservation;
    }

    final void addReadyClaims(int claimCount) {
        readyClaimCount += claimCount;
    }

    final void addClaim(RowClaim claim) {
        claim.previous = lastClaim;
        claim.next = null;
        if (lastClaim == null) {
            firstClaim = claim;
        } else {
            lastClaim.next = claim;
        }
        lastClaim = claim;
        countClaim(claim, 1);
    }

    final void removeClaim(RowClaim claim) {
        if (claim.previous == null) {
            firstClaim = claim.next;
        } else {
            claim.previous.next = claim.next;
        }
        if (claim.next == null) {
            lastClaim = claim.previous;
        } else {
            claim.next.previous = claim.previous;
        }
        countClaim(claim, -1);
    }

    private void countClaim(RowClaim claim, int increment) {
        olderClaimCount += isOlderThanContender(claim) ? increment : 0;
        readyClaimCount += claim.reservation.isReady() ? increment : 0;
    }

    private boolean isOlderThanContender(RowClaim claim) {
        return claim.reservation.timestamp < contenderTimestamp;
    }
}
