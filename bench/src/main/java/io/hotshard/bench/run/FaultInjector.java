package io.hotshard.bench.run;

import io.hotshard.bench.generator.LocalGenerator;
import io.hotshard.bench.generator.RunClock;
import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.measurement.FaultPeriod;
import io.hotshard.bench.workload.Fault;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.cli.local.LocalCluster;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Injects a workload's fault into a local cluster during a run. */
final class FaultInjector {
    @FunctionalInterface
    private interface FaultEnd {
        void awaitEnd() throws IOException, InterruptedException;
    }

    /** The targets are looked up this long before the fault, so that the lookup does not delay it. */
    private static final long LOOKUP_LEAD_US = 500_000;

    private static final Duration QUEUE_POLL_INTERVAL = Duration.ofMillis(1);
    private static final Duration MAX_STALL = Duration.ofSeconds(60);

    /** Covers the time that a signal takes to arrive. */
    private static final Duration STALL_MARGIN = Duration.ofMillis(500);

    private final LocalCluster cluster;
    private final RunPlan plan;
    private final Fault fault;
    private final LocalGenerator generator;
    private final RetryProcesses retries;
    private final PrintStream log;

    FaultInjector(
            LocalCluster cluster, RunPlan plan, LocalGenerator generator, RetryProcesses retries, PrintStream log) {
        this.cluster = cluster;
        this.plan = plan;
        this.fault = plan.workload().fault();
        this.generator = generator;
        this.retries = retries;
        this.log = log;
    }

    /** Blocks until the fault is over. A single killed node stays down. */
    void injectFault(RunClock clock) throws IOException, InterruptedException {
        long scheduledUs = (long) (fault.atSeconds() * 1e6);
        clock.sleepUntil(scheduledUs - LOOKUP_LEAD_US);
        AdminClient admin = cluster.getAdminClient();
        int hotShardId = admin.locatePartition("event:" + plan.hotEventId()).shardId();
        // A busy machine can be in an election at this moment. That delays the fault, whose actual time is reported.
        Duration runDuration = Duration.ofSeconds(plan.workload().getDurationSeconds());
        ClusterStatus clusterStatus = admin.waitForStatus(
                status -> findLeaderId(status.shards(), hotShardId).isPresent(), runDuration);
        List<ShardSummary> shards = clusterStatus.shards();
        int hotLeaderId = findLeaderId(shards, hotShardId).orElseThrow();
        List<Integer> nodeIds = selectNodes(hotShardId, hotLeaderId, clusterStatus);
        List<ProcessHandle> processes = nodeIds.stream()
                .flatMap(nodeId -> cluster.findProcess(nodeId).stream())
                .toList();
        if (processes.size() < nodeIds.size()) {
            throw new IOException("not all of nodeIds=" + nodeIds + " are running before the fault");
        }
        clock.sleepUntil(scheduledUs);
        long startUs = clock.getNowUs();
        generator.setFaultPeriod(new FaultPeriod(startUs, FaultPeriod.NEVER, 0));
        int retriedCount = 0;
        if (fault.queuedRequestCount() > 0) {
            stallUntilQueued(hotLeaderId, hotShardId, clock);
            retriedCount = assignRetries(clock);
            admin.stallExecutor(hotLeaderId, hotShardId, STALL_MARGIN);
        }
        long queuedCount = generator.countOutstandingHotCalls();
        FaultPeriod period = new FaultPeriod(
                startUs, clock.getNowUs(), queuedCount, retriedCount, findPausedShards(shards, nodeIds));
        generator.setFaultPeriod(period);
        FaultEnd faultEnd = startFault(nodeIds, processes);
        retries.startRetries();
        if (fault.action() == Fault.Action.PARTITION || fault.action() == Fault.Action.SLOW_DISK) {
            // The leader lives on, and meets the fault with its backlog.
            admin.stallExecutor(hotLeaderId, hotShardId, Duration.ZERO);
        }
        logFault(nodeIds, period);
        faultEnd.awaitEnd();
    }

    private FaultEnd startFault(List<Integer> nodeIds, List<ProcessHandle> processes) throws IOException {
        Duration duration = Duration.ofMillis(fault.pauseMs());
        switch (fault.action()) {
            case KILL -> {
                processes.forEach(ProcessHandle::destroyForcibly);
                return () -> restartKilledNodes(nodeIds);
            }
            case PAUSE -> {
                return pauseProcesses(processes);
            }
            case PARTITION -> {
                for (int nodeId : nodeIds) {
                    cluster.getAdminClient().partitionNode(nodeId, duration);
                }
            }
            case SLOW_DISK -> {
                for (int nodeId : nodeIds) {
                    cluster.getAdminClient().slowDisk(nodeId, Duration.ofMillis(fault.diskDelayMs()), duration);
                }
            }
            case NONE, EXTERNAL -> throw new IllegalStateException("action=" + fault.action() + " is not injected");
        }
        return () -> Thread.sleep(duration);
    }

    private void restartKilledNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
        if (fault.target() == Fault.Target.ALL_NODES) {
            cluster.killAllNodes();
            cluster.startAllNodes();
        } else if (fault.target() == Fault.Target.HOT_ZONE) {
            Thread.sleep(fault.pauseMs());
            for (int nodeId : nodeIds) {
                cluster.startNode(nodeId);
            }
            log.println("Restarted nodeIds=" + nodeIds);
        }
    }

    /** Returns the number of requests that other processes will retry. */
    private int assignRetries(RunClock clock) throws IOException {
        if (fault.retryProcessCount() == 0) {
            return 0;
        }
        List<CallRecord> writes = generator.shareStalledWrites();
        retries.assignRequests(writes, clock.startWallMs());
        return writes.size();
    }

    private static Optional<Integer> findLeaderId(List<ShardSummary> shards, int shardId) {
        return shards.stream()
                .filter(shard -> shard.shardId() == shardId)
                .findAny()
                .map(ShardSummary::leaderNodeId);
    }

    private List<Integer> selectNodes(int hotShardId, int hotLeaderId, ClusterStatus status) throws IOException {
        List<ShardSummary> shards = status.shards();
        List<Integer> hotNodeIds = getNodeIds(shards.get(hotShardId));
        return switch (fault.target()) {
            case HOT_LEADER -> List.of(hotLeaderId);
            case HOT_FOLLOWER -> selectFirstNode(hotNodeIds, List.of(hotLeaderId));
            case RELAY -> selectFirstNode(cluster.getNodeIds(), hotNodeIds);
            case HOT_ZONE ->
                status.zones().stream()
                        .map(ClusterStatus.ZoneSummary::nodeIds)
                        .filter(nodeIds -> nodeIds.contains(hotLeaderId))
                        .findFirst()
                        .orElseThrow(() -> new IOException(
                                "the hot leader nodeId=" + hotLeaderId + " has no zone; use 'local start --zones 3'"));
            case ALL_NODES -> cluster.getNodeIds();
            // Fans are spread by hash, so every shard holds wallets.
            case WALLET_LEADER ->
                List.of(shards.stream()
                        .map(ShardSummary::leaderNodeId)
                        .filter(Objects::nonNull)
                        .filter(nodeId -> nodeId != hotLeaderId)
                        .findFirst()
                        .orElseThrow(
                                () -> new IOException("the hot leader nodeId=" + hotLeaderId + " leads every shard")));
            case WALLET_SHARD ->
                shards.stream()
                        .map(FaultInjector::getNodeIds)
                        .filter(nodeIds -> Collections.disjoint(nodeIds, hotNodeIds))
                        .findFirst()
                        .orElseThrow(() -> new IOException("every shard shares a node with the hot shardId="
                                + hotShardId + "; use 6 nodes or more"));
        };
    }

    private List<Integer> selectFirstNode(List<Integer> nodeIds, List<Integer> excludedNodeIds) throws IOException {
        return List.of(nodeIds.stream()
                .filter(nodeId -> !excludedNodeIds.contains(nodeId))
                .findFirst()
                .orElseThrow(() -> new IOException(
                        "fault.target=" + fault.target() + " needs another node than nodeIds=" + excludedNodeIds)));
    }

    /** The paused nodes also hold replicas of the wallet shard's neighbors. */
    private Set<Integer> findPausedShards(List<ShardSummary> shards, List<Integer> nodeIds) {
        if (fault.target() != Fault.Target.WALLET_SHARD) {
            return Set.of();
        }
        return shards.stream()
                .filter(shard -> nodeIds.contains(shard.leaderNodeId())
                        || getNodeIds(shard).stream().filter(nodeIds::contains).count()
                                > shard.replicas().size() / 2)
                .map(ShardSummary::shardId)
                .collect(Collectors.toUnmodifiableSet());
    }

    private static List<Integer> getNodeIds(ShardSummary shard) {
        return shard.replicas().stream().map(ReplicaSummary::nodeId).collect(Collectors.toList());
    }

    /** Counts at the clients, because calls also queue there and in sockets when the leader's queue is full. */
    private void stallUntilQueued(int nodeId, int shardId, RunClock clock) throws IOException, InterruptedException {
        AdminClient admin = cluster.getAdminClient();
        long endUs = Math.min(
                plan.workload().getDurationSeconds() * 1_000_000L, clock.getNowUs() + MAX_STALL.toMillis() * 1_000);
        admin.stallExecutor(nodeId, shardId, MAX_STALL);
        while (generator.countOutstandingHotCalls() < fault.queuedRequestCount()) {
            if (clock.getNowUs() > endUs) {
                admin.stallExecutor(nodeId, shardId, Duration.ZERO);
                throw new IOException("fewer than fault.queuedRequestCount=" + fault.queuedRequestCount()
                        + " calls were queued after " + MAX_STALL.toSeconds() + " s or at the end of the run");
            }
            Thread.sleep(QUEUE_POLL_INTERVAL);
        }
    }

    /** The resumption runs in the same shell as the pause, so it also happens if this process ends first. */
    private FaultEnd pauseProcesses(List<ProcessHandle> processes) throws IOException {
        String pids = String.join(
                " ", processes.stream().map(process -> "" + process.pid()).toList());
        String script = "trap '' INT; kill -STOP $0 && sleep $1; kill -CONT $0";
        String seconds = String.format(Locale.ROOT, "%.3f", fault.pauseMs() / 1e3);
        Process shell = new ProcessBuilder("sh", "-c", script, pids, seconds).start();
        return () -> {
            if (shell.waitFor() != 0) {
                throw new IOException("pausing pids=" + pids + " failed with exit code " + shell.exitValue());
            }
        };
    }

    private void logFault(List<Integer> nodeIds, FaultPeriod period) {
        log.printf(
                Locale.ROOT,
                "%s of %s (nodeIds=%s) at %.3f s with %,d hot requests unanswered%n",
                fault.action(),
                fault.target(),
                nodeIds,
                period.faultUs() / 1e6,
                period.queuedRequestCount());
    }
}
