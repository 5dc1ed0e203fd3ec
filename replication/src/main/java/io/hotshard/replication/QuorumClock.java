package io.hotshard.replication;

import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * The wall time that a majority of the voters have reached. It is the leader's own reading while the followers' recent
 * reports agree with that, so correct clocks give the exact time. Otherwise it is the time that a majority has
 * certainly reached, so one wrong clock has no effect. See journal/design/shard-time.md.
 */
final class QuorumClock {
    /** After this long without a report, a voter no longer keeps the others from correcting the shard's time. */
    private static final long REPORT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    /** A confirmed time that is further ahead of all reporting wall clocks came from clocks that have been corrected. */
    private static final long MAX_CONFIRMED_LEAD_MS = 1_000;

    /** Up to this lead, the latest wall clock can be a correct one that was adjusted, so it keeps its confirmation. */
    private static final long MAX_ADJUSTMENT_MS = 60_000;

    /** How far a time that is confirmed without all reports can be behind the one that all would give. */
    private static final long MAX_UNDECIDED_MS = 1_000;

    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private final ReplicaContext context;
    private final Replicators replicators;
    private final long startNs;
    /** When the present wait for a decisive report ends, or NO_DEADLINE. */
    private long waitDeadlineNs = NO_DEADLINE;

    QuorumClock(ReplicaContext context, Replicators replicators) {
        this.context = context;
        this.replicators = replicators;
        this.startNs = context.clock.readMonotonicNs();
    }

    /** Call this before sending entries and heartbeats. */
    void prepareRequests() {
        // In this order, a pause between the two readings cannot later appear as a step of the wall clock.
        long monotonicNs = context.clock.readMonotonicNs();
        long ownTimeMs = context.clock.getWallTimeMs();
        for (Replicator replicator : replicators.getAll()) {
            replicator
                    .getClock()
                    .prepareRequest(replicator.getSentSequence(), context.getLastSequence(), monotonicNs, ownTimeMs);
        }
    }

    /** Returns {@link Replica#UNKNOWN_TIME} if the voters' recent reports do not suffice. */
    long readTimeMs() {
        // In this order, a pause between the two readings cannot make the wall clock appear to be ahead.
        long ownTimeMs = context.clock.getWallTimeMs();
        long nowNs = context.clock.readMonotonicNs();
        for (Replicator replicator : replicators.getAll()) {
            replicator.getClock().checkSuspension(ownTimeMs, nowNs);
        }
        long minTimeMs =
                computeQuorumTimeMs(ownTimeMs, follower -> follower.getClock().getMinTimeMs(nowNs));
        if (minTimeMs == Quorum.NO_VALUE) {
            waitDeadlineNs = NO_DEADLINE;
            return Replica.UNKNOWN_TIME;
        }
        if (awaitsDecisiveReport(ownTimeMs, minTimeMs, nowNs)) {
            return Replica.UNKNOWN_TIME;
        }
        long maxTimeMs =
                computeQuorumTimeMs(ownTimeMs, follower -> follower.getClock().getMaxTimeMs(nowNs));
        long timeMs = ownTimeMs <= maxTimeMs ? Math.max(ownTimeMs, minTimeMs) : minTimeMs;
        if (hasAllReports(nowNs)) {
            confirmTime(minTimeMs, nowNs);
            return timeMs;
        }
        if (isConfirmationNeeded(nowNs) && isDecided(ownTimeMs, minTimeMs, nowNs)) {
            confirmTime(minTimeMs, nowNs);
        }
        long lateTimeMs = computeQuorumTimeMs(
                ownTimeMs,
                follower -> follower.isReachable()
                        ? follower.getClock().getLateMinTimeMs(nowNs)
                        : follower.getClock().getMinTimeMs(nowNs));
        return Math.max(Math.max(timeMs, lateTimeMs), updateAdvancedTimeMs(ownTimeMs, minTimeMs, nowNs));
    }

    /** See {@link Replica#getMaxClockTimeMs}. */
    long readMaxTimeMs() {
        long ownTimeMs = context.clock.getWallTimeMs();
        long nowNs = context.clock.readMonotonicNs();
        if (computeQuorumTimeMs(ownTimeMs, follower -> follower.getClock().getMaxTimeMs(nowNs)) == Quorum.NO_VALUE) {
            return Long.MAX_VALUE;
        }
        long maxTimeMs = ownTimeMs;
        for (Replicator replicator : replicators.getAll()) {
            FollowerClock clock = replicator.getClock();
            if (replicator.isVoter() && nowNs - Math.max(startNs, clock.getResponseNs()) < REPORT_TIMEOUT_NS) {
                maxTimeMs = Math.max(maxTimeMs, clock.extrapolateLastReport(nowNs));
            }
        }
        return maxTimeMs;
    }

    /**
     * Returns whether the reported clocks disagree, and a reachable follower has yet to report. The wait lasts at most an
     * election timeout, so that one slow follower does not stop the shard.
     */
    private boolean awaitsDecisiveReport(long ownTimeMs, long minTimeMs, long nowNs) {
        long possibleTimeMs = computeQuorumTimeMs(ownTimeMs, follower -> {
            long reportedTimeMs = follower.getClock().getMinTimeMs(nowNs);
            return reportedTimeMs == Quorum.NO_VALUE && follower.isReachable() ? Long.MAX_VALUE : reportedTimeMs;
        });
        boolean isUndecided = possibleTimeMs > minTimeMs + TimeUnit.NANOSECONDS.toMillis(context.heartbeatIntervalNs);
        waitDeadlineNs = isUndecided ? Math.min(waitDeadlineNs, nowNs + context.electionTimeoutNs) : NO_DEADLINE;
        return isUndecided && nowNs < waitDeadlineNs;
    }

    private void confirmTime(long timeMs, long nowNs) {
        context.confirmedTime.confirmTime(timeMs);
        for (Replicator replicator : replicators.getAll()) {
            FollowerClock clock = replicator.getClock();
            if (clock.hasRestarted() && clock.getMinTimeMs(nowNs) != Quorum.NO_VALUE) {
                clock.setRestarted(false);
            }
        }
    }

    /** Returns whether this replica has no confirmed time, or a reporting voter has restarted since it was last sent one. */
    private boolean isConfirmationNeeded(long nowNs) {
        for (Replicator replicator : replicators.getAll()) {
            FollowerClock clock = replicator.getClock();
            if (replicator.isVoter() && clock.hasRestarted() && clock.getMinTimeMs(nowNs) != Quorum.NO_VALUE) {
                return true;
            }
        }
        return context.confirmedTime.readTimeMs() == ConfirmedTime.NONE;
    }

    /** Returns whether no readings of the missing voters could raise minTimeMs by more than MAX_UNDECIDED_MS. */
    private boolean isDecided(long ownTimeMs, long minTimeMs, long nowNs) {
        long possibleTimeMs = computeQuorumTimeMs(ownTimeMs, follower -> {
            long reportedTimeMs = follower.getClock().getMinTimeMs(nowNs);
            return reportedTimeMs == Quorum.NO_VALUE ? Long.MAX_VALUE : reportedTimeMs;
        });
        return possibleTimeMs <= minTimeMs + MAX_UNDECIDED_MS;
    }

    private boolean hasAllReports(long nowNs) {
        for (Replicator replicator : replicators.getAll()) {
            if (replicator.isVoter() && replicator.getClock().getMinTimeMs(nowNs) == Quorum.NO_VALUE) {
                return false;
            }
        }
        return true;
    }

    /**
     * Returns the time that a majority has reached, each voter by its wall clock or by its {@link ConfirmedTime}, and at
     * least one by its wall clock. Replaces a confirmed time that no wall clock agrees with, since a single clock that
     * steps ahead would otherwise have a majority.
     */
    private long updateAdvancedTimeMs(long ownTimeMs, long minTimeMs, long nowNs) {
        long ownAdvancedTimeMs = ownTimeMs + context.confirmedTime.readClockLagMs();
        long maxAdvancedTimeMs = ownAdvancedTimeMs;
        long maxWallTimeMs = ownTimeMs;
        for (Replicator replicator : replicators.getAll()) {
            if (replicator.isVoter()) {
                maxWallTimeMs = Math.max(maxWallTimeMs, replicator.getClock().getMinTimeMs(nowNs));
                maxAdvancedTimeMs =
                        Math.max(maxAdvancedTimeMs, replicator.getClock().getAdvancedTimeMs(nowNs));
            }
        }
        long majorityTimeMs = computeQuorumTimeMs(
                ownAdvancedTimeMs, follower -> follower.getClock().getAdvancedTimeMs(nowNs));
        long leadMs = maxAdvancedTimeMs - maxWallTimeMs;
        long advancedTimeMs = leadMs > MAX_ADJUSTMENT_MS ? minTimeMs : Math.min(majorityTimeMs, maxWallTimeMs);
        if (leadMs > MAX_CONFIRMED_LEAD_MS) {
            context.confirmedTime.confirmTime(advancedTimeMs);
        }
        return advancedTimeMs;
    }

    /** A clock is not part of the data directory, so unverified voters count. */
    private long computeQuorumTimeMs(long ownTimeMs, ToLongFunction<Replicator> followerTimeMs) {
        Quorum quorum = context.membership.getQuorum();
        quorum.addValue(context.options.nodeId(), ownTimeMs, Trust.VERIFIED);
        for (Replicator replicator : replicators.getAll()) {
            quorum.addValue(replicator.getNodeId(), followerTimeMs.applyAsLong(replicator), Trust.VERIFIED);
        }
        return quorum.takeResult();
    }
}
