package io.hotshard.replication;

import java.util.Arrays;

/**
 * The quorum rule of elections, commits and read rounds: a majority of the voters that are all verified, or else all
 * voters. Add one value per voter, then take a result, which also resets the instance.
 */
final class Quorum {
    private final int voterCount;
    private final long[] verifiedValues;
    private int verifiedCount;
    private int addedCount;
    private long minValue = Long.MAX_VALUE;

    Quorum(int voterCount) {
        this.voterCount = voterCount;
        verifiedValues = new long[voterCount];
    }

    int getMajoritySize() {
        return voterCount / 2 + 1;
    }

    void addValue(long value, boolean verified) {
        addedCount++;
        minValue = Math.min(minValue, value);
        if (verified) {
            verifiedValues[verifiedCount++] = value;
        }
    }

    /** Returns the greatest value that every member of some quorum has reached. */
    long takeResult() {
        if (addedCount != voterCount) {
            throw new IllegalStateException("addedCount=" + addedCount + " differs from voterCount=" + voterCount);
        }
        long result = minValue;
        if (verifiedCount >= getMajoritySize()) {
            Arrays.sort(verifiedValues, 0, verifiedCount);
            result = verifiedValues[verifiedCount - getMajoritySize()];
        }
        verifiedCount = 0;
        addedCount = 0;
        minValue = Long.MAX_VALUE;
        return result;
    }
}
