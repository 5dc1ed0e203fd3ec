package io.hotshard.cluster;

import io.hotshard.protocol.Frames;
import io.hotshard.replication.ReplicaStatus.FollowerStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Compares the CPU speed of one replica's node with those that its followers report. A speed does not depend on the
 * node's own load, and 0 means that it is unknown. See journal/design/slow-leaders.md.
 */
final class SlowLeaderDetector {
    private static final long CONFIRMATION_NS = TimeUnit.SECONDS.toNanos(3);
    /** Applies to a follower that is twice as fast. */
    private static final long SHORT_CONFIRMATION_NS = TimeUnit.SECONDS.toNanos(1);
    /** Ordinary steal halves a speed for seconds. A lightly loaded leader ignores that, so that leaders stay spread. */
    private static final int LIGHT_LOAD_PERCENT = 150;

    private static final long LIGHT_LOAD_CONFIRMATION_NS = TimeUnit.SECONDS.toNanos(10);
    /** Steal and quotas slow only a busy node, so a former leader would otherwise look fast, and lead again. */
    private static final long SPEED_LIMIT_NS = TimeUnit.MINUTES.toNanos(10);
    /** After a transfer under light load, that limit does not apply while the shard logs this many times more. */
    private static final int LOAD_INCREASE_FACTOR = 4;

    private static final long MIN_INCREASED_BYTES_PER_SECOND = 256 * 1024;

    /** Steal moves within seconds, so after a transfer under load, the limit is shorter. Each further transfer multiplies it. */
    private static final long FIRST_LOADED_SPEED_LIMIT_NS = TimeUnit.SECONDS.toNanos(15);

    private static final int SPEED_LIMIT_GROWTH_FACTOR = 4;
    /** The log's rate is an average with this time constant. */
    private static final double LOG_RATE_DECAY_NS = 1e9;
    /** Leadership returns to a replica that is at most this part of slowLeaderPercent slower. */
    private static final double RETURN_THRESHOLD_RATIO = 0.4;

    /** speedRatio is the speed of nodeId divided by this replica's, or 1 if nodeId is not slow. */
    record Destination(int nodeId, double speedRatio) {}

    private final IntSupplier cpuSpeed;
    private final int slowLeaderPercent;
    private List<FollowerStatus> followers = List.of();
    private Map<Integer, Long> fasterSinceNsByNodeId = Map.of();
    private Map<Integer, Long> muchFasterSinceNsByNodeId = Map.of();
    private int speedBeforeLeading;
    private int speedLimit;
    private long speedLimitEndNs = Long.MIN_VALUE;
    private long loadedLimitDurationNs;
    private double maxLimitedBytesPerSecond;
    private double logBytesPerSecond;
    private long lastReplicatedBytes;
    private long lastLogSampleNs;

    /** With slowLeaderPercent=0, no leader is slow. */
    SlowLeaderDetector(IntSupplier cpuSpeed, int slowLeaderPercent) {
        this.cpuSpeed = cpuSpeed;
        this.slowLeaderPercent = slowLeaderPercent;
    }

    /** Returns the speed that this replica can be expected to have as a leader. */
    int getReportedSpeed(long nowNs) {
        boolean isLimited = nowNs < speedLimitEndNs && logBytesPerSecond <= maxLimitedBytesPerSecond;
        return Math.min(cpuSpeed.getAsInt(), isLimited ? speedLimit : Integer.MAX_VALUE);
    }

    /** replicatedBytes is the total since the replica opened. */
    void updateLogRate(long replicatedBytes, long nowNs) {
        long elapsedNs = Math.max(1, nowNs - lastLogSampleNs);
        double measuredRate = (replicatedBytes - lastReplicatedBytes) * 1e9 / elapsedNs;
        logBytesPerSecond += (measuredRate - logBytesPerSecond) * Math.min(1, elapsedNs / LOG_RATE_DECAY_NS);
        lastReplicatedBytes = replicatedBytes;
        lastLogSampleNs = nowNs;
    }

    /**
     * newFollowers is empty unless this replica leads. A small difference counts only while needsCpu holds, or else the
     * transfer would fall into a sale's first second.
     */
    void addSample(List<FollowerStatus> newFollowers, boolean needsCpu, long nowNs) {
        followers = newFollowers;
        if (followers.isEmpty()) {
            speedBeforeLeading = cpuSpeed.getAsInt();
        }
        fasterSinceNsByNodeId = needsCpu ? updateStartTimes(fasterSinceNsByNodeId, slowLeaderPercent, nowNs) : Map.of();
        muchFasterSinceNsByNodeId =
                updateStartTimes(muchFasterSinceNsByNodeId, Math.max(slowLeaderPercent, LIGHT_LOAD_PERCENT), nowNs);
    }

    private Map<Integer, Long> updateStartTimes(Map<Integer, Long> startNsByNodeId, int percent, long nowNs) {
        Map<Integer, Long> newStartNsByNodeId = new HashMap<>();
        for (FollowerStatus follower : followers) {
            if (isFaster(follower.cpuSpeed(), cpuSpeed.getAsInt(), percent)) {
                newStartNsByNodeId.put(follower.nodeId(), startNsByNodeId.getOrDefault(follower.nodeId(), nowNs));
            }
        }
        return newStartNsByNodeId;
    }

    private boolean isConfirmedFaster(FollowerStatus follower, boolean needsCpu, long nowNs) {
        if (!needsCpu) {
            return nowNs - muchFasterSinceNsByNodeId.getOrDefault(follower.nodeId(), nowNs)
                    >= LIGHT_LOAD_CONFIRMATION_NS;
        }
        return nowNs - fasterSinceNsByNodeId.getOrDefault(follower.nodeId(), nowNs)
                >= (isFaster(follower.cpuSpeed(), cpuSpeed.getAsInt(), 100) ? SHORT_CONFIRMATION_NS : CONFIRMATION_NS);
    }

    /** Returns the followers that should lead instead of this replica, the fastest first. See {@link LeaderLoad#needsCpu}. */
    List<FollowerStatus> listFasterFollowers(boolean needsCpu, long nowNs) {
        return followers.stream()
                .filter(follower -> isConfirmedFaster(follower, needsCpu, nowNs))
                .sorted(Comparator.comparingInt(FollowerStatus::cpuSpeed).reversed())
                .toList();
    }

    /** Returns how many times this node's calls a faster follower can execute, and still be slowLeaderPercent less busy. */
    double computeCapacityRatio(FollowerStatus follower) {
        return follower.cpuSpeed() / (Math.max(1, cpuSpeed.getAsInt()) * (1 + slowLeaderPercent / 100.0));
    }

    void recordTransfer(boolean needsCpu, long nowNs) {
        speedLimit = cpuSpeed.getAsInt();
        long grownDurationNs = nowNs < speedLimitEndNs + SPEED_LIMIT_NS
                ? Math.min(SPEED_LIMIT_NS, SPEED_LIMIT_GROWTH_FACTOR * loadedLimitDurationNs)
                : 0;
        loadedLimitDurationNs = needsCpu ? Math.max(FIRST_LOADED_SPEED_LIMIT_NS, grownDurationNs) : 0;
        speedLimitEndNs = nowNs + (needsCpu ? loadedLimitDurationNs : SPEED_LIMIT_NS);
        // A slower leader logs less of the same load, so a transfer under load must not lift its own limit.
        maxLimitedBytesPerSecond = needsCpu
                ? Double.POSITIVE_INFINITY
                : Math.max(MIN_INCREASED_BYTES_PER_SECOND, LOAD_INCREASE_FACTOR * logBytesPerSecond);
    }

    /** Returns whether the follower nodeId would hand leadership back to this replica. */
    boolean isFollowerSlow(int nodeId) {
        return isFasterThanFollower(nodeId, slowLeaderPercent);
    }

    /**
     * Returns the followers to which this leader may leave a contended thread, or only NO_NODE if none is slow. One that is slow, but over
     * half as fast as this replica, is listed only if acceptsSlowNode.
     */
    List<Destination> listDestinations(boolean acceptsSlowNode) {
        if (followers.stream().noneMatch(follower -> isFollowerSlow(follower.nodeId()))) {
            return List.of(new Destination(Frames.NO_NODE, 1));
        }
        return followers.stream()
                .map(follower -> new Destination(
                        follower.nodeId(),
                        isFollowerSlow(follower.nodeId()) ? (double) follower.cpuSpeed() / getFollowerSpeed() : 1))
                .filter(destination ->
                        destination.speedRatio() == 1 || (acceptsSlowNode && destination.speedRatio() > 0.5))
                .sorted(Comparator.comparingDouble(Destination::speedRatio).reversed())
                .toList();
    }

    boolean canReturnLeadership(int nodeId) {
        return !isFasterThanFollower(nodeId, RETURN_THRESHOLD_RATIO * slowLeaderPercent);
    }

    /** Returns the speed that this replica would report once it had stepped down. */
    private int getFollowerSpeed() {
        return Math.max(cpuSpeed.getAsInt(), speedBeforeLeading);
    }

    private boolean isFasterThanFollower(int nodeId, double percent) {
        int speed = getFollowerSpeed();
        return followers.stream()
                .anyMatch(follower -> follower.nodeId() == nodeId && isFaster(speed, follower.cpuSpeed(), percent));
    }

    private boolean isFaster(int speed, int otherSpeed, double percent) {
        return slowLeaderPercent > 0 && otherSpeed > 0 && speed >= otherSpeed * (1 + percent / 100);
    }
}
