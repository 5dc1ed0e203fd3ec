package io.hotshard.engine.loan;

import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeyView;
import org.jspecify.annotations.Nullable;

/**
 * A lendable row or an interval that is in use or in demand, with the claims of this shard's parked calls on it. Any number of calls
 * share a present row, since they execute one at a time. A {@link RowTable} reuses the object for other keys.
 */
abstract class TrackedRow extends KeyInterval {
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

    /** Returns whether a call that accesses key uses this row. */
    boolean providesKey(KeyView key) {
        return isSingleKey() && hasKey(key);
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

    /** Neither row may be present. The calls' lists keep their nodes, so an iteration over one can continue. */
    final void moveClaimsTo(TrackedRow target) {
        if (isPresent || target.isPresent) {
            throw new IllegalStateException(
                    "cannot move claims from key=" + getKey() + " to key=" + target.getKey() + " while one is present");
        }
        for (RowClaim claim = firstClaim; claim != null; claim = firstClaim) {
            removeClaim(claim);
            claim.row = target;
            target.addClaim(claim);
        }
    }

    final void checkClaimCounts() {
        int olderCount = 0;
        int readyCount = 0;
        for (RowClaim claim = firstClaim; claim != null; claim = claim.next) {
            olderCount += isOlderThanContender(claim) ? 1 : 0;
            readyCount += claim.reservation.isReady() ? 1 : 0;
        }
        assert olderCount == olderClaimCount && readyCount == readyClaimCount
                : "key=" + getKey() + " has olderClaimCount=" + olderClaimCount + " and readyClaimCount="
                        + readyClaimCount + " instead of " + olderCount + " and " + readyCount;
    }

    private void countClaim(RowClaim claim, int increment) {
        olderClaimCount += isOlderThanContender(claim) ? increment : 0;
        readyClaimCount += claim.reservation.isReady() ? increment : 0;
    }

    private boolean isOlderThanContender(RowClaim claim) {
        return claim.reservation.timestamp < contenderTimestamp;
    }
}
