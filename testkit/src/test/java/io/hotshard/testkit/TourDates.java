package io.hotshard.testkit;

import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.PartitionRate;
import java.util.stream.IntStream;

/**
 * The dates of a tour, with 640,000 purchase attempts/s in all and 120,000 on the hottest, and two that are not announced.
 * A date's event ID is its negated index, since the background has the positive IDs.
 *
 * @param loadFraction scales the rates and the nodes' declared capacity alike, so the placement does not depend on it
 */
record TourDates(double loadFraction) {
    static final int ANNOUNCED_COUNT = 50;
    static final int COUNT = ANNOUNCED_COUNT + 2;

    private static final int HOTTEST_ATTEMPTS_PER_SECOND = 120_000;
    private static final int UNANNOUNCED_ATTEMPTS_PER_SECOND = 12_000;
    private static final double ZIPF_EXPONENT = 0.9;
    private static final double PURCHASES_PER_ATTEMPT = 57.0 / 80;
    private static final double CALLS_PER_ATTEMPT = 1 + PURCHASES_PER_ATTEMPT;

    /** The default of --node-capacity. */
    private static final int NODE_CALLS_PER_SECOND = 150_000;

    double getPurchasesPerSecond(int dateIndex) {
        return PURCHASES_PER_ATTEMPT * getAttemptsPerSecond(dateIndex);
    }

    /** The hottest date exceeds the default capacity of a leader, so the command needs force, as the benchmark's does. */
    Command.IsolatePartitions createCommand() {
        return new Command.IsolatePartitions(
                IntStream.range(0, ANNOUNCED_COUNT)
                        .mapToObj(index -> new PartitionRate(
                                "event:" + -index, Math.round(CALLS_PER_ATTEMPT * getAttemptsPerSecond(index))))
                        .toList(),
                Math.round(loadFraction * NODE_CALLS_PER_SECOND),
                false,
                /* force= */ true);
    }

    private double getAttemptsPerSecond(int dateIndex) {
        return loadFraction
                * (dateIndex < ANNOUNCED_COUNT
                        ? HOTTEST_ATTEMPTS_PER_SECOND * StrictMath.pow(dateIndex + 1, -ZIPF_EXPONENT)
                        : UNANNOUNCED_ATTEMPTS_PER_SECOND);
    }
}
