package io.hotshard.bench.run;

import io.hotshard.bench.generator.LocalGenerator;
import io.hotshard.bench.generator.RunClock;
import io.hotshard.bench.measurement.FaultPeriod;
import io.hotshard.bench.workload.Fault;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.local.LocalCluster;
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
import java.util.stream.IntStream;

/** Injects a workload's fault into a local cluster during a run. */
final class FaultInjector {
    /** The targets are looked up this long before the fault, so that the lookup does not delay it. */
    private static final long LOOKUP_LEAD_US = 500_000;

    private static final Duration QUEUE_POLL_INTERVAL = Duration.ofMillis(1);
    private static final Duration STALL_MARGIN = Duration.ofMillis(500);

    private final LocalCluster cluster;
    private final RunPlan plan;
    private final Fault fault;
    private final LocalGenerator generator;
    private final PrintStream log;

    FaultInjector(LocalCluster cluster, RunPlan plan, LocalGenerator generator, PrintStream log) {
        this.cluster = cluster;
        this.plan = plan;
        this.fault = plan.workload().fault();
        this.generator = generator;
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
        List<ShardSummary> shards = admin.waitForStatus(
                        status -> findLeaderId(status.shards(), hotShardId).isPresent(), runDuration)
                .shards();
        int hotLeaderId = findLeaderId(shards, hotShardId).orElseThrow();
        List<Integer> nodeIds = selectNodes(hotShardId, hotLeaderId, shards);
        List<ProcessHandle> processes = nodeIds.stream()
                .flatMap(nodeId -> cluster.findProcess(nodeId).stream())
                .toList();
        if (processes.size() < nodeIds.size()) {
            throw new IOException("not all of nodeIds=" + nodeIds + " are running before the fault");
        }
        clock.sleepUntil(scheduledUs);
        long startUs = clock.getNowUs();
        generator.setFaultPeriod(new FaultPeriod(startUs, FaultPeriod.NEVER, 0));
        if (fault.queuedRequestCount() > 0) {
            stallUntilQueued(hotLeaderId, hotShardId, clock);
        }
        long queuedCount = generator.countOutstandingHotCalls();
        FaultPeriod period = new FaultPeriod(startUs, clock.getNowUs(), queuedCount, findPausedShards(shards, nodeIds));
        generator.setFaultPeriod(period);
        if (fault.action() == Fault.Action.KILL) {
            processes.forEach(ProcessHandle::destroyForcibly);
            logFault("Killed", nodeIds, period);
            if (fault.target() == Fault.Target.ALL_NODES) {
                cluster.killAllNodes();
                cluster.startAllNodes();
            }
        } else {
            pauseProcesses(processes, () -> logFault("Paused", nodeIds, period));
        }
    }

    private static Optional<Integer> findLeaderId(List<ShardSummary> shards, int shardId) {
        return shards.stream()
                .filter(shard -> shard.shardId() == shardId)
                .findAny()
                .map(ShardSummary::leaderNodeId);
    }

    private List<Integer> selectNodes(int hotShardId, int hotLeaderId, List<ShardSummary> shards) throws IOException {
        return switch (fault.target()) {
            case HOT_LEADER -> List.of(hotLeaderId);
            case ALL_NODES -> IntStream.range(0, cluster.getNodeCount()).boxed().toList();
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
                        .filter(nodeIds -> Collections.disjoint(nodeIds, getNodeIds(shards.get(hotShardId))))
                        .findFirst()
                        .orElseThrow(() -> new IOException("every shard shares a node with the hot shardId="
                                + hotShardId + "; use 6 nodes or more"));
        };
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
        double expectedSeconds =
                fault.queuedRequestCount() / Math.max(1, plan.workload().hot().rate());
        Duration stall = Duration.ofMillis((long) (expectedSeconds * 1_000)).plus(STALL_MARGIN);
        long renewalUs = 0;
        do {
            if (clock.getNowUs() > plan.workload().getDurationSeconds() * 1_000_000L) {
                throw new IOException("fewer than fault.queuedRequestCount=" + fault.queuedRequestCount()
                        + " calls were queued at the end of the run");
            }
            // A generator that is late needs a longer stall.
            if (clock.getNowUs() >= renewalUs) {
                renewalUs = clock.getNowUs()
                        + stall.minus(STALL_MARGIN.dividedBy(2)).toNanos() / 1_000;
                cluster.getAdminClient().stallExecutor(nodeId, shardId, stall);
            }
            Thread.sleep(QUEUE_POLL_INTERVAL);
        } while (generator.countOutstandingHotCalls() < fault.queuedRequestCount());
    }

    /** The resumption runs in the same shell as the pause, so it also happens if this process ends first. */
    private void pauseProcesses(List<ProcessHandle> processes, Runnable onPause)
            throws IOException, InterruptedException {
        String pids = String.join(
                " ", processes.stream().map(process -> "" + process.pid()).toList());
        String script = "trap '' INT; kill -STOP $0 && sleep $1; kill -CONT $0";
        String seconds = String.format(Locale.ROOT, "%.3f", fault.pauseMs() / 1e3);
        Process shell = new ProcessBuilder("sh", "-c", script, pids, seconds).start();
        onPause.run();
        if (shell.waitFor() != 0) {
            throw new IOException("pausing pids=" + pids + " failed with exit code " + shell.exitValue());
        }
    }

    private void logFault(String action, List<Integer> nodeIds, FaultPeriod period) {
        log.printf(
                Locale.ROOT,
                "%s %s (nodeIds=%s) at %.3f s with %,d hot requests unanswered%n",
                action,
                fault.target(),
                nodeIds,
                period.faultUs() / 1e6,
                period.queuedRequestCount());
    }
}
