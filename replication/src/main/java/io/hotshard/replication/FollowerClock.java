package io.hotshard.replication;

/**
 * Bounds the present reading of a follower's wall clock. The follower read it between a request and its response, so
 * the leader's monotonic clock bounds the time that has passed since.
 */
final class FollowerClock {
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long NO_SEQUENCE = Long.MAX_VALUE;

    /** Limits the error from a wrong monotonic clock. */
    private static final int MAX_AGE_ELECTION_TIMEOUTS = 3;

    private final long maxReportAgeNs;

    /** Requests after this sequence were sent no earlier than pendingRequestNs. */
    private long pendingSequence = NO_SEQUENCE;

    private long pendingRequestNs;
    private long pendingLeaderTimeMs;
    private long reportedTimeMs = Quorum.NO_VALUE;
    private long reportedLagMs;
    private long requestNs;
    /** The leader's wall time at requestNs. */
    private long requestLeaderTimeMs;

    private long responseNs = Long.MIN_VALUE;
    private long lastRoundTripNs;
    /** The shorter of the last two round trips, since a pause of the leader lengthens only one. */
    private long roundTripNs;

    FollowerClock(long electionTimeoutNs) {
        maxReportAgeNs = MAX_AGE_ELECTION_TIMEOUTS * electionTimeoutNs;
    }

    /** Times the next request, unless a timed one is unanswered. sentSequence is that of the follower's last one. */
    void prepareRequest(long sentSequence, long lastAllocatedSequence, long monotonicNs, long leaderTimeMs) {
        if (sentSequence <= pendingSequence) {
            pendingSequence = lastAllocatedSequence;
            pendingRequestNs = monotonicNs;
            pendingLeaderTimeMs = leaderTimeMs;
        }
    }

    void handleResponse(long sequence, long wallTimeMs, long clockLagMs, long monotonicNs) {
        if (sequence > pendingSequence) {
            pendingSequence = NO_SEQUENCE;
            reportedTimeMs = wallTimeMs;
            reportedLagMs = clockLagMs;
            requestNs = pendingRequestNs;
            requestLeaderTimeMs = pendingLeaderTimeMs;
            responseNs = monotonicNs;
            roundTripNs = Math.min(lastRoundTripNs, responseNs - requestNs);
            lastRoundTripNs = responseNs - requestNs;
        }
    }

    /** Returns Quorum.NO_VALUE without a recent report. */
    long getMinTimeMs(long monotonicNs) {
        return advanceReport(Math.floorDiv(monotonicNs - responseNs, NANOS_PER_MILLI), monotonicNs);
    }

    /** Returns Quorum.NO_VALUE without a recent report. */
    long getMaxTimeMs(long monotonicNs) {
        return advanceReport(Math.ceilDiv(monotonicNs - requestNs, NANOS_PER_MILLI), monotonicNs);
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

    /** Returns how much further the leader's wall clock has advanced than its monotonic clock since the report's request. */
    long computeLeaderStepMs(long leaderTimeMs, long monotonicNs) {
        return leaderTimeMs - requestLeaderTimeMs - Math.ceilDiv(monotonicNs - requestNs, NANOS_PER_MILLI);
    }

    /** Returns when the last report arrived, or Long.MIN_VALUE. */
    long getResponseNs() {
        return responseNs;
    }

    private long advanceReport(long elapsedMs, long monotonicNs) {
        // A report is one round trip old when it arrives, and the next arrives one round trip later.
        boolean isRecent =
                reportedTimeMs != Quorum.NO_VALUE && monotonicNs - requestNs <= maxReportAgeNs + 2 * roundTripNs;
        return isRecent ? reportedTimeMs + elapsedMs : Quorum.NO_VALUE;
    }
}
