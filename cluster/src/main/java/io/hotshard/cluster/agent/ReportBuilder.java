package io.hotshard.cluster.agent;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.tree.LeaderReport;
import io.hotshard.cluster.tree.LeaderReport.Load;
import io.hotshard.cluster.tree.NodeReport;
import io.hotshard.engine.move.MoveRefusal;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.engine.statistics.HotPartition;
import io.hotshard.protocol.ShardRange;
import io.hotshard.replication.ReplicaStatus.FollowerStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Condenses the replicas' statuses into the node's report. Small changes of load leave the report as it is. */
final class ReportBuilder {
    /** A figure is reported again when it has changed by an eighth. */
    private static final int MIN_CHANGE_DIVISOR = 8;

    private static final long MIN_BYTES_CHANGE = 1024 * 1024;
    private static final long MIN_BUSY_PERCENT_CHANGE = 10;

    /**
     * A leader's report as of timeMs, its last measured rate of replies, and the start of the interval over which the next
     * rate is being measured.
     */
    private record Sample(
            LeaderReport report, long timeMs, long repliesPerSecond, long rateStartMs, long rateStartReplyCount) {}

    private ControlOptions options;
    private final SortedMap<Integer, Sample> samplesByShardId = new TreeMap<>();
    private NodeReport report;
    private int busyPercent;
    private long lastBusyMeasurementMs = Long.MIN_VALUE;
    private int cpuSpeed;
    private List<NodeReport.Retransmissions> retransmissions = List.of();
    private long directoryRestartId;
    /** Until the first measurement, the disk must not count as full. */
    private long usableDiskBytes = Long.MAX_VALUE;

    ReportBuilder(int nodeId, long incarnation, ControlOptions options) {
        this.options = options;
        report = new NodeReport(
                nodeId,
                incarnation,
                0,
                options.rowMemoryBytes(),
                usableDiskBytes,
                0,
                0,
                List.of(),
                List.of(),
                List.of());
    }

    /**
     * The isolation of a hot partition waits for its leader's busyPercent, and a long interval would average the start
     * of the load with the idle time before it. Other nodes measure less often, which keeps their reports constant.
     */
    boolean isBusyMeasurementDue(long nowMs) {
        return lastBusyMeasurementMs
                <= nowMs - (leadsHotPartition() ? options.pollIntervalMs() : options.getChildTimeoutMs());
    }

    void addBusyPercent(int measuredPercent, long nowMs) {
        lastBusyMeasurementMs = nowMs;
        busyPercent =
                (int) suppressNoise(busyPercent, measuredPercent, leadsHotPartition() ? 0 : MIN_BUSY_PERCENT_CHANGE);
    }

    private boolean leadsHotPartition() {
        return samplesByShardId.values().stream()
                .anyMatch(sample -> !sample.report().load().hotPartitions().isEmpty());
    }

    void addCpuSpeed(int measuredSpeed) {
        cpuSpeed = (int) suppressNoise(cpuSpeed, measuredSpeed, 0);
    }

    void setRetransmissions(List<NodeReport.Retransmissions> value) {
        retransmissions = value;
    }

    void addUsableDiskBytes(long measuredBytes) {
        long spareBytes = Math.max(0, measuredBytes - options.minUsableDiskBytes());
        usableDiskBytes = suppressNoise(usableDiskBytes, spareBytes, MIN_BYTES_CHANGE);
    }

    void addStatus(ShardStatus status, ClusterState state, long nowMs) {
        Sample previous = samplesByShardId.remove(status.shardId());
        if (status.ranges() == null) {
            return;
        }
        if (status.shardId() == DirectoryShard.SHARD_ID) {
            directoryRestartId = status.replica().fullRestartId();
        }
        List<ShardRange> ranges = status.shardId() == DirectoryShard.SHARD_ID
                ? List.of()
                : status.ranges().listConfirmedRanges();
        long replyCount = status.engine().replyCount();
        Sample sample;
        if (previous == null || previous.report().term() != status.replica().term()) {
            Load load = new Load(status.rowMemoryBytes(), 0, List.of());
            sample = new Sample(createLeaderReport(status, state, ranges, load), nowMs, 0, nowMs, replyCount);
        } else {
            long elapsedMs = nowMs - previous.rateStartMs();
            boolean intervalEnded = elapsedMs >= options.pollIntervalMs();
            long repliesPerSecond = intervalEnded
                    ? (replyCount - previous.rateStartReplyCount()) * 1000 / elapsedMs
                    : previous.repliesPerSecond();
            Load load = updateLoad(
                    previous.report().load(),
                    status.rowMemoryBytes(),
                    repliesPerSecond,
                    status.engine().hotPartitions(),
                    state.findShard(status.shardId()));
            sample = new Sample(
                    createLeaderReport(status, state, ranges, load),
                    nowMs,
                    repliesPerSecond,
                    intervalEnded ? nowMs : previous.rateStartMs(),
                    intervalEnded ? replyCount : previous.rateStartReplyCount());
        }
        samplesByShardId.put(status.shardId(), sample);
    }

    boolean isLeading(int shardId) {
        return samplesByShardId.containsKey(shardId);
    }

    /** Returns the term of a shard that this node leads. */
    long getLeaderTerm(int shardId) {
        return Objects.requireNonNull(samplesByShardId.get(shardId)).report().term();
    }

    /** Requires that this node leads the directory shard. */
    long getDirectoryRestartId() {
        return directoryRestartId;
    }

    NodeReport buildReport(List<Integer> shardIds, long nowMs) {
        // A replica that has closed gives no further status.
        samplesByShardId.values().removeIf(sample -> nowMs - sample.timeMs() > options.getChildTimeoutMs());
        List<LeaderReport> leaders =
                samplesByShardId.values().stream().map(Sample::report).toList();
        if (busyPercent != report.busyPercent()
                || cpuSpeed != report.cpuSpeed()
                || usableDiskBytes != report.usableDiskBytes()
                || !shardIds.equals(report.shardIds())
                || !leaders.equals(report.leaders())
                || !retransmissions.equals(report.retransmissions())) {
            report = new NodeReport(
                    report.nodeId(),
                    report.incarnation(),
                    report.sequence() + 1,
                    report.rowMemoryBytes(),
                    usableDiskBytes,
                    busyPercent,
                    cpuSpeed,
                    shardIds,
                    leaders,
                    retransmissions);
        }
        return report;
    }

    /** Returns the load to report after previous. */
    Load updateLoad(
            Load previous,
            long rowBytes,
            long repliesPerSecond,
            List<HotPartition> measuredPartitions,
            @Nullable ShardRecord shard) {
        long executedPerSecond = Math.max(
                repliesPerSecond,
                measuredPartitions.stream()
                        .mapToLong(HotPartition::callsPerSecond)
                        .sum());
        long callsPerSecond = repliesPerSecond;
        List<PartitionRate> hotPartitions = new ArrayList<>();
        for (HotPartition hot : measuredPartitions) {
            long refusalsPerSecond = countRefusals(hot, executedPerSecond);
            callsPerSecond += refusalsPerSecond;
            long partitionCallsPerSecond = hot.callsPerSecond() + refusalsPerSecond;
            boolean wasHot = previous.getCallsPerSecond(hot.partition()) > 0 || isIsolatedOn(shard, hot.partition());
            if (partitionCallsPerSecond >= (wasHot ? options.getCooledCallsPerSecond() : options.hotCallsPerSecond())) {
                hotPartitions.add(new PartitionRate(hot.partition(), partitionCallsPerSecond));
            }
        }
        // A fixed step could leave the rate of a cooled partition above a low threshold for ever.
        long minRateChange = options.hotCallsPerSecond() / 20;

        // The controller subtracts one rate from the other, so they are reported together.
        boolean ratesChanged = hasChanged(previous.callsPerSecond(), callsPerSecond, minRateChange)
                || hotPartitions.size() != previous.hotPartitions().size()
                || hotPartitions.stream()
                        .anyMatch(hot -> hasChanged(
                                previous.getCallsPerSecond(hot.partition()), hot.callsPerSecond(), minRateChange));
        return new Load(
                suppressNoise(previous.rowBytes(), rowBytes, MIN_BYTES_CHANGE),
                ratesChanged ? callsPerSecond : previous.callsPerSecond(),
                ratesChanged ? hotPartitions : previous.hotPartitions());
    }

    /**
     * Returns the share of the shard's refusals for a partition with the majority of the executed calls. Retries inflate
     * them, so they raise its rate only up to hotCallsPerSecond.
     */
    private long countRefusals(HotPartition hot, long executedPerSecond) {
        if (2 * hot.callsPerSecond() <= executedPerSecond) {
            return 0;
        }
        return Math.min(
                hot.shardRefusalsPerSecond() * hot.callsPerSecond() / executedPerSecond,
                Math.max(0, options.hotCallsPerSecond() - hot.callsPerSecond()));
    }

    /** The leader of such a partition can lack an earlier report of it, as after its move. */
    private static boolean isIsolatedOn(@Nullable ShardRecord shard, String partition) {
        return shard != null
                && shard.isolations().stream()
                        .anyMatch(isolation -> isolation.partition().equals(partition));
    }

    private static LeaderReport createLeaderReport(
            ShardStatus status, ClusterState state, List<ShardRange> ranges, Load load) {
        List<FollowerStatus> followers = status.replica().followers();
        RangeStatus rangeStatus = Objects.requireNonNull(status.ranges());
        MoveRefusal refusal = rangeStatus.refusal();
        return new LeaderReport(
                status.shardId(),
                status.nodeId(),
                status.replica().term(),
                status.replica().membership().committedVersion(),
                listReplicaNodeIds(status, FollowerStatus::reachable),
                listReplicaNodeIds(status, ReportBuilder::isPromotable),
                !rangeStatus.restoring()
                        && !status.replica().membership().hasArbiter()
                        && followers.stream().allMatch(ReportBuilder::isReady),
                ranges,
                refusal != null && refusal.isOrdered() ? refusal.range() : null,
                Stream.concat(
                                Stream.of(LeaderReport.COMMITTED_STATE_MARKER),
                                streamReferencedShardIds(status, rangeStatus, state)
                                        .filter(shardId -> isSpare(state.findShard(shardId))))
                        .toList(),
                load);
    }

    /** The state of a leader that commits nothing can be lost, so it proves nothing about any shard. */
    private static Stream<Integer> streamReferencedShardIds(
            ShardStatus leader, RangeStatus ranges, ClusterState state) {
        if (leader.progress().commitStalled()) {
            return state.getDataShards().stream().map(ShardRecord::shardId);
        }
        return Stream.concat(
                Stream.of(ranges.outgoing(), ranges.incoming())
                        .filter(Objects::nonNull)
                        .map(ShardRange::shardId),
                leader.engine().borrowerShardIds().stream());
    }

    /** Returns the leader's node, and those of the followers that meet condition. */
    private static List<Integer> listReplicaNodeIds(ShardStatus leader, Predicate<FollowerStatus> condition) {
        return Stream.concat(
                        Stream.of(leader.nodeId()),
                        leader.replica().followers().stream().filter(condition).map(FollowerStatus::nodeId))
                .toList();
    }

    private static boolean isPromotable(FollowerStatus follower) {
        return follower.reachable() && follower.verified() && follower.lagBounded();
    }

    private static boolean isReady(FollowerStatus follower) {
        return follower.reachable() && follower.verified() && follower.caughtUp();
    }

    private static boolean isSpare(@Nullable ShardRecord shard) {
        return shard != null && shard.isSpare();
    }

    private static long suppressNoise(long previous, long current, long minChange) {
        return hasChanged(previous, current, minChange) ? current : previous;
    }

    private static boolean hasChanged(long previous, long current, long minChange) {
        return Math.abs(current - previous) > Math.max(minChange, previous / MIN_CHANGE_DIVISOR);
    }

    void setOptions(ControlOptions newOptions) {
        options = newOptions;
    }
}
