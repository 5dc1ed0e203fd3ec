package io.hotshard.replication;

/**
 * Bounds the present reading of a follower's wall clock. The follower read it between a request and its response, so
 * the leader's monotonic clock bounds the time that has passed since, unless a suspension has stopped that clock.
 */
final class FollowerClock {
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long NO_SEQUENCE = Long.MAX_VALUE;

    /** Limits the error from a wrong monotonic clock. */
    private static final int MAX_AGE_ELECTION_TIMEOUTS = 3;

    private static final long MAX_ROUNDING_ERROR_MS = 1;

    private final long maxReportAgeNs;

    /** Requests after this sequence were sent no earlier than pendingRequestNs. */
    private long pendingSequence = NO_SEQUENCE;

    private long pendingRequestNs;
    private long pendingOffsetMs;
    private long reportedTimeMs = Quorum.NO_VALUE;
    private long reportedLagMs;
    private long requestNs;
    private long responseNs = Long.MIN_VALUE;
    private long lastRoundTripNs;
    /** The shorter of the last two round trips, since a pause of the leader lengthens only one. */
    private long roundTripNs;

    /** The leader's wall clock minus its monotonic clock, at requestNs. */
    private long requestOffsetMs;

    private long lastOffsetGrowthMs;
    /** The lesser growth of that offset in the last two round trips. Only a slow monotonic clock causes it in both. */
    private long offsetGrowthMs;

    private boolean predatesSuspension;
    /** How far the leader's wall clock had advanced since the request, at the last check. */
    private long elapsedWallMs;

    /** Whether the follower's process has started, and so lost its {@link ConfirmedTime}, since the last confirmation. */
    private boolean restarted;

    FollowerClock(long electionTimeoutNs) {
        maxReportAgeNs = MAX_AGE_ELECTION_TIMEOUTS * electionTimeoutNs;
    }

    /** Times the next request, unless a timed one is unanswered. sentSequence is that of the follower's last one. */
    void prepareRequest(long sentSequence, long lastAllocatedSequence, long monotonicNs, long leaderTimeMs) {
        if (sentSequence <= pendingSequence) {
            pendingSequence = lastAllocatedSequence;
            pendingRequestNs = monotonicNs;
            pendingOffsetMs = computeOffsetMs(leaderTimeMs, monotonicNs);
        }
    }

    void handleResponse(long sequence, long wallTimeMs, long clockLagMs, long leaderTimeMs, long monotonicNs) {
        if (sequence > pendingSequence) {
            pendingSequence = NO_SEQUENCE;
            reportedTimeMs = wallTimeMs;
            reportedLagMs = clockLagMs;
            requestNs = pendingRequestNs;
            responseNs = monotonicNs;
            roundTripNs = Math.min(lastRoundTripNs, responseNs - requestNs);
            lastRoundTripNs = responseNs - requestNs;
            requestOffsetMs = pendingOffsetMs;
            long growthMs = Math.max(0, computeOffsetMs(leaderTimeMs, monotonicNs) - requestOffsetMs);
            offsetGrowthMs = Math.min(lastOffsetGrowthMs, growthMs);
            lastOffsetGrowthMs = growthMs;
            predatesSuspension = false;
            elapsedWallMs = 0;
        }
    }

    boolean hasRestarted() {
        return restarted;
    }

    void setRestarted(boolean restarted) {
        this.restarted = restarted;
    }

    /**
     * Expires the report if the leader's wall clock has stepped ahead since the request, as it does in a suspension. A step that is
     * too small to tell from rounding raises the upper bound instead.
     */
    void checkSuspension(long leaderTimeMs, long monotonicNs) {
        long growthMs = computeOffsetMs(leaderTimeMs, monotonicNs) - requestOffsetMs;
        predatesSuspension |= growthMs > MAX_ROUNDING_ERROR_MS + 2 * offsetGrowthMs;
        elapsedWallMs = leaderTimeMs - requestOffsetMs - Math.floorDiv(requestNs, NANOS_PER_MILLI);
    }

    /** Returns Quorum.NO_VALUE without a recent report. */
    long getMinTimeMs(long monotonicNs) {
        return advanceReport(Math.floorDiv(monotonicNs - responseNs, NANOS_PER_MILLI), monotonicNs);
    }

    /** Returns Quorum.NO_VALUE without a recent report. */
    long getMaxTimeMs(long monotonicNs) {
        return advanceReport(
                Math.max(Math.ceilDiv(monotonicNs - requestNs, NANOS_PER_MILLI), elapsedWallMs), monotonicNs);
    }

    /** Like {@link #getMinTimeMs}, but also from the first slow round trip, which bounds the clock only from below. */
    long getLateMinTimeMs(long monotonicNs) {
        long ageNs = monotonicNs - responseNs;
        return reportedTimeMs != Quorum.NO_VALUE && ageNs <= maxReportAgeNs + lastRoundTripNs
                ? reportedTimeMs + Math.floorDiv(ageNs, NANOS_PER_MILLI)
                : Quorum.NO_VALUE;
    }

    /** Like {@link #getMinTimeMs}, but the follower's {@link ConfirmedTime} counts if its wall clock is behind that. */
    long getAdvancedTimeMs(long monotonicNs) {
        long minTimeMs = getMinTimeMs(monotonicNs);
        return minTimeMs == Quorum.NO_VALUE ? minTimeMs : minTimeMs + reportedLagMs;
    }

    /** Returns the upper bound from the last report, however old it is, or Long.MAX_VALUE before the first. */
    long extrapolateLastReport(long monotonicNs) {
        return reportedTimeMs == Quorum.NO_VALUE
                ? Long.MAX_VALUE
                : reportedTimeMs + Math.ceilDiv(monotonicNs - requestNs, NANOS_PER_MILLI);
    }

    /** Returns when the last report arrived, or Long.MIN_VALUE. */
    long getResponseNs() {
        return responseNs;
    }

    private long advanceReport(long elapsedMs, long monotonicNs) {
        // A report is one round trip old when it arrives, and the next arrives one round trip later.
        boolean isRecent = reportedTimeMs != Quorum.NO_VALUE
                && !predatesSuspension
                && monotonicNs - requestNs <= maxReportAgeNs + 2 * roundTripNs;
        return isRecent ? reportedTimeMs + elapsedMs : Quorum.NO_VALUE;
    }

    private static long computeOffsetMs(long wallTimeMs, long monotonicNs) {
        return wallTimeMs - Math.floorDiv(monotonicNs, NANOS_PER_MILLI);
    }
}
