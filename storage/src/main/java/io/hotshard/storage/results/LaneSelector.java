package io.hotshard.storage.results;

import java.util.Arrays;

/**
 * Separates request IDs by the distance of their timestamp from the present, which it estimates from the IDs alone.
 *
 * <p>Each lane fills its own generations. A few IDs from a fast clock, or from long ago, therefore do not widen the
 * timestamp range of every file, which would send fresh IDs to the disk and old IDs to every file. The choice of lane
 * affects only speed.
 */
final class LaneSelector {
    static final int LANE_COUNT = 4;
    static final int PRESENT_LANE = 0;
    private static final int FUTURE_LANE = 1;
    private static final int RECENT_LANE = 2;
    private static final int OLD_LANE = 3;

    private static final long FUTURE_THRESHOLD_MS = 100;
    private static final long RECENT_THRESHOLD_MS = -2_000;
    private static final long OLD_THRESHOLD_MS = -120_000;
    private static final int SAMPLE_COUNT = 32;

    private final long[] samples = new long[SAMPLE_COUNT];
    private final int samplingInterval;
    private int sampleCount;
    private int callsUntilSample;
    private long presentMs;

    LaneSelector(int samplingInterval) {
        this.samplingInterval = samplingInterval;
    }

    int selectLane(long timestampMs) {
        if (--callsUntilSample < 0) {
            addSample(timestampMs);
        }
        long offsetMs = timestampMs - presentMs;
        if (offsetMs > FUTURE_THRESHOLD_MS) {
            return FUTURE_LANE;
        }
        if (offsetMs >= RECENT_THRESHOLD_MS) {
            return PRESENT_LANE;
        }
        return offsetMs >= OLD_THRESHOLD_MS ? RECENT_LANE : OLD_LANE;
    }

    private void addSample(long timestampMs) {
        callsUntilSample = samplingInterval - 1;
        if (presentMs == 0) {
            presentMs = timestampMs;
        }
        samples[sampleCount++] = timestampMs;
        if (sampleCount == SAMPLE_COUNT) {
            presentMs = estimatePresentMs();
            sampleCount = 0;
        }
    }

    /**
     * Returns the median of the samples near the previous estimate or, if there are few, of all samples. The median of
     * all samples alone would alternate between two equally busy clocks and mix their IDs in one lane.
     */
    private long estimatePresentMs() {
        Arrays.sort(samples);
        int start = countSamplesBelow(presentMs + RECENT_THRESHOLD_MS);
        int end = countSamplesBelow(presentMs - RECENT_THRESHOLD_MS);
        return end - start >= SAMPLE_COUNT / 8 ? samples[(start + end) / 2] : samples[SAMPLE_COUNT / 2];
    }

    private int countSamplesBelow(long timestampMs) {
        int count = 0;
        while (count < SAMPLE_COUNT && samples[count] < timestampMs) {
            count++;
        }
        return count;
    }
}
