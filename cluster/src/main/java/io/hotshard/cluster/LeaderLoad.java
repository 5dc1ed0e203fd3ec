package io.hotshard.cluster;

/** Measures the call rate of one replica while it leads, and compares it with the other leaders of its thread. */
final class LeaderLoad {
    /** Leaders with fewer calls do not fill even a one-core server. Once they compete, they do so down to half of it. */
    private static final long MIN_COMPETING_CALLS_PER_SECOND = ControlOptions.DEFAULT_HOT_CALLS_PER_SECOND;
    /** The rate rises at once, and falls with this time constant, so that leadership does not move between bursts. */
    private static final double DECAY_NS = 5e9;

    /** A quarter of an on-sale's purchases. */
    private static final long HEAVY_CALLS_PER_SECOND = 20_000;
    /** A queue is a backlog if it holds the calls of this time, and at least MIN_BACKLOG_CALL_COUNT. */
    private static final int BACKLOG_MS = 50;

    private static final int MIN_BACKLOG_CALL_COUNT = 64;
    /** One stall causes a backlog in fewer consecutive samples. */
    private static final int MIN_BACKLOG_SAMPLE_COUNT = 4;

    /** A leader's batches and loans cost about as much as this many calls a second, and the rest of its machine twice that. */
    private static final int FIXED_CALLS_PER_SECOND = 500;

    /** The time in which a machine's measured utilization follows the arrival or departure of a leader. */
    private static final long UTILIZATION_LAG_NS = 700_000_000;

    private LeaderThread thread = new LeaderThread();
    private long callsPerSecond;
    private boolean contended;
    private boolean isLeading;
    private int lastLeaderCount;
    private long leaderCountChangeNs;
    private long backlogSampleCount;
    private long lastReplyCount;
    private long lastUpdateNs;

    /** Call it before the first update. */
    void setThread(LeaderThread leaderThread) {
        thread = leaderThread;
    }

    /** Returns whether the thread's other leaders together have more calls than this one, and enough to delay it. */
    boolean hasBusierLeader() {
        return getCompetingCallsPerSecond() > callsPerSecond;
    }

    /** Returns whether this leader may now leave for a node with less load. On a lightly loaded thread it always may. */
    boolean canDepart(long nowNs) {
        return getCompetingCallsPerSecond() == 0 || thread.allowsDeparture(nowNs);
    }

    void recordDeparture(long nowNs) {
        thread.recordDeparture(nowNs);
    }

    /** Returns whether this leader has lately had many calls, even if it has just paused. */
    boolean isBusy() {
        return callsPerSecond >= MIN_COMPETING_CALLS_PER_SECOND;
    }

    /** Returns the call rate of the thread's other leaders, or 0 if it is too low to delay this replica. */
    long getCompetingCallsPerSecond() {
        long otherCallsPerSecond = thread.getCallsPerSecond() - callsPerSecond;
        return otherCallsPerSecond >= MIN_COMPETING_CALLS_PER_SECOND / (contended ? 2 : 1) ? otherCallsPerSecond : 0;
    }

    /**
     * Returns the most calls per second that other leaders may have on a thread with capacityRatio times this one's capacity,
     * so that this leader gains by moving there. {@link #computeMaxDestinationRate} then does not let it return.
     */
    long computeMaxCompetingRate(double capacityRatio) {
        long competingRate = getCompetingCallsPerSecond();
        long spareRate = (long) (capacityRatio * (callsPerSecond + competingRate)) - callsPerSecond;
        return Math.max(competingRate, spareRate);
    }

    /**
     * Returns the most calls per second that other leaders may have on a thread with speedRatio times this one's speed, if this leader
     * is to leave for it. That thread then is no busier than this one would be with half of its other load. The result can be negative.
     */
    long computeMaxDestinationRate(double speedRatio) {
        return (long) (speedRatio * (callsPerSecond + getCompetingCallsPerSecond() / 2)) - callsPerSecond;
    }

    /** Returns the estimated part of its machine's utilization that this leader causes. */
    double computeMachineShare() {
        return (double) (callsPerSecond + FIXED_CALLS_PER_SECOND)
                / (thread.getCallsPerSecond() + FIXED_CALLS_PER_SECOND * (thread.getLeaderCount() + 2L));
    }

    /** Returns whether the measured utilization is that of the thread's present leaders. Call it periodically. */
    boolean isUtilizationCurrent(long nowNs) {
        if (thread.getLeaderCount() != lastLeaderCount) {
            lastLeaderCount = thread.getLeaderCount();
            leaderCountChangeNs = nowNs;
        }
        return nowNs - leaderCountChangeNs >= UTILIZATION_LAG_NS;
    }

    /** A heavy leader would fill any machine, so only a faster CPU moves it. */
    boolean canDepartForBalance(long nowNs) {
        return callsPerSecond < HEAVY_CALLS_PER_SECOND && thread.allowsDeparture(nowNs);
    }

    boolean isThreadHeavilyLoaded() {
        return thread.getCallsPerSecond() >= HEAVY_CALLS_PER_SECOND;
    }

    /** Returns whether a faster CPU would shorten this leader's replies noticeably. */
    boolean needsCpu() {
        return callsPerSecond >= HEAVY_CALLS_PER_SECOND || backlogSampleCount >= MIN_BACKLOG_SAMPLE_COUNT;
    }

    /** queuedCallCount includes the calls that wait in clients. */
    void sampleQueue(int queuedCallCount) {
        boolean hasBacklog = queuedCallCount >= Math.max(MIN_BACKLOG_CALL_COUNT, callsPerSecond * BACKLOG_MS / 1_000);
        backlogSampleCount = hasBacklog ? backlogSampleCount + 1 : 0;
    }

    /** replyCount is the total since the replica opened. */
    void updateRate(long replyCount, long nowNs) {
        long elapsedNs = Math.max(1, nowNs - lastUpdateNs);
        double measuredRate = (replyCount - lastReplyCount) * 1e9 / elapsedNs;
        setRate((long) Math.max(measuredRate, callsPerSecond * (1 - elapsedNs / DECAY_NS)));
        startMeasurement(replyCount, nowNs);
    }

    void startMeasurement(long replyCount, long nowNs) {
        lastReplyCount = replyCount;
        lastUpdateNs = nowNs;
        setLeading(true);
    }

    /** Call it when the replica no longer leads. */
    void clearRate() {
        setRate(0);
        setLeading(false);
    }

    private void setLeading(boolean value) {
        thread.addLeaders(Boolean.compare(value, isLeading));
        isLeading = value;
    }

    private void setRate(long newCallsPerSecond) {
        thread.addCallsPerSecond(newCallsPerSecond - callsPerSecond);
        thread.addHeavyLeaders(
                Boolean.compare(newCallsPerSecond >= HEAVY_CALLS_PER_SECOND, callsPerSecond >= HEAVY_CALLS_PER_SECOND));
        callsPerSecond = newCallsPerSecond;
        contended = getCompetingCallsPerSecond() > 0;
    }
}
