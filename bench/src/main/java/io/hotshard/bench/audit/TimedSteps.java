package io.hotshard.bench.audit;

import java.util.Arrays;

/** A list of (time, kind, payload) packed into longs, so that tens of millions sort quickly by time, then by kind. */
final class TimedSteps {
    static final long MAX_TIME_US = (1L << 32) - 1;

    private static final int PAYLOAD_BITS = 29;
    private static final int KIND_BITS = 3;

    private long[] steps = new long[8];
    private int size;

    void addStep(long timeUs, int kind, int payload) {
        if (payload >>> PAYLOAD_BITS != 0) {
            throw new IllegalStateException("payload=" + payload + " exceeds " + PAYLOAD_BITS + " bits");
        }
        if (size == steps.length) {
            steps = Arrays.copyOf(steps, size + size / 2);
        }
        steps[size++] = packStep(timeUs, kind, payload);
    }

    void sortSteps() {
        Arrays.parallelSort(steps, 0, size);
    }

    int getSize() {
        return size;
    }

    long getTimeUs(int index) {
        return (steps[index] ^ Long.MIN_VALUE) >>> (KIND_BITS + PAYLOAD_BITS);
    }

    int getKind(int index) {
        return (int) steps[index] >>> PAYLOAD_BITS;
    }

    int getPayload(int index) {
        return (int) steps[index] & ((1 << PAYLOAD_BITS) - 1);
    }

    /** Returns the index of the first step at or after timeUs. */
    int findFirstIndex(long timeUs) {
        int index = Arrays.binarySearch(steps, 0, size, packStep(timeUs, 0, 0));
        return index >= 0 ? index : -index - 1;
    }

    /** Inverting the sign bit makes signed order equal to the order of the unsigned time. */
    private static long packStep(long timeUs, int kind, int payload) {
        long timeAndKind = Math.clamp(timeUs, 0, MAX_TIME_US) << KIND_BITS | kind;
        return (timeAndKind << PAYLOAD_BITS | payload) ^ Long.MIN_VALUE;
    }
}
