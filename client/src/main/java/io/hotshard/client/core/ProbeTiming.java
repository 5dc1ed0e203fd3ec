package io.hotshard.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.hotshard.protocol.CallFrame;

/** A probe's call ID holds its send time, so a follower's offer, which repeats the ID, shows the network's delay. */
final class ProbeTiming {
    private ProbeTiming() {}

    /** Returns the low 31 bits of the time in milliseconds, with the sign bit that marks a probe. */
    static int createCallId(long nowNs) {
        return (int) Math.floorDiv(nowNs, MILLISECONDS.toNanos(1)) | Integer.MIN_VALUE;
    }

    /** Returns the age of a held probe without the hold, or 0 if callId is not a probe's. */
    static long computeRoundTripNs(int callId, long nowNs) {
        long ageMs = callId < 0 ? (createCallId(nowNs) - callId) & Integer.MAX_VALUE : 0;
        return Math.max(0, MILLISECONDS.toNanos(ageMs) - CallFrame.PROBE_HOLD_NS);
    }
}
