package io.hotshard.bench.audit;

import io.hotshard.bench.workload.Traffic;
import java.util.Arrays;

/** Follows, as seats change, whether an event has a run of adjacent seats in one row that are certainly free. */
final class FreeRuns {
    private static final int MAX_QUANTITY = Traffic.MAX_QUANTITY;

    private final int[] claimCounts;
    private final int seatsPerRow;
    private final byte[] longestRunByRow;
    /** At index q, the number of rows with a free run of at least q seats. */
    private final int[] rowCountByQuantity = new int[MAX_QUANTITY + 1];
    /** At index q, the time at which the last period without such a row ended. */
    private final long[] lastSoldOutUs = new long[MAX_QUANTITY + 1];

    /** A seat is certainly free while its element of claimCounts, which the caller updates, is 0. */
    FreeRuns(int[] claimCounts, int seatsPerRow) {
        this.claimCounts = claimCounts;
        this.seatsPerRow = seatsPerRow;
        int longestRun = Math.min(seatsPerRow, MAX_QUANTITY);
        longestRunByRow = new byte[claimCounts.length / seatsPerRow];
        Arrays.fill(longestRunByRow, (byte) longestRun);
        Arrays.fill(rowCountByQuantity, 0, longestRun + 1, longestRunByRow.length);
        Arrays.fill(lastSoldOutUs, -1);
    }

    void updateSeats(int firstSeat, int quantity, long nowUs) {
        for (int row = firstSeat / seatsPerRow; row <= (firstSeat + quantity - 1) / seatsPerRow; row++) {
            int oldRun = longestRunByRow[row];
            int newRun = findLongestRun(row);
            longestRunByRow[row] = (byte) newRun;
            for (int run = newRun + 1; run <= oldRun; run++) {
                rowCountByQuantity[run]--;
            }
            for (int run = oldRun + 1; run <= newRun; run++) {
                if (rowCountByQuantity[run]++ == 0) {
                    lastSoldOutUs[run] = nowUs;
                }
            }
        }
    }

    boolean canBeSoldOutSince(int quantity, long sinceUs) {
        return rowCountByQuantity[quantity] == 0 || lastSoldOutUs[quantity] >= sinceUs;
    }

    private int findLongestRun(int row) {
        int longestRun = 0;
        int run = 0;
        for (int seat = row * seatsPerRow; seat < (row + 1) * seatsPerRow && longestRun < MAX_QUANTITY; seat++) {
            run = claimCounts[seat] == 0 ? run + 1 : 0;
            longestRun = Math.max(longestRun, run);
        }
        return longestRun;
    }
}
