package io.hotshard.bench.run;

import io.hotshard.api.HotshardException;
import io.hotshard.bench.generator.Generator;
import io.hotshard.bench.generator.RunClock;
import io.hotshard.bench.measurement.FaultPeriod;
import io.hotshard.bench.workload.Fault;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.protocol.Directory;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.Location;
import io.hotshard.ticketing.Tables;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/**
 * Prepares and times a fault of the hot leader that something else injects. It stalls the leader's executor and polls
 * its queue. The fault counts from the last poll that the leader answered, which errs toward a longer outage.
 */
final class ExternalFault {
    /** A lookup asks the shard's replicas over new connections. */
    private static final long LOOKUP_LEAD_US = 5_000_000;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final ClusterFile cluster;
    private final AdminClient admin;
    private final RunPlan plan;
    private final Fault fault;
    private final List<Generator> generators;
    private final List<RunListener> listeners;
    private final PrintStream log;

    ExternalFault(
            ClusterFile cluster,
            RunPlan plan,
            List<Generator> generators,
            List<RunListener> listeners,
            PrintStream log) {
        this.cluster = cluster;
        this.admin = new AdminClient(cluster);
        this.plan = plan;
        this.fault = plan.workload().fault();
        this.generators = generators;
        this.listeners = listeners;
        this.log = log;
    }

    /** Blocks until the leader stops answering, or for fault.pauseMs. */
    void observeFault(RunClock clock) throws IOException, InterruptedException {
        long startUs = (long) (fault.atSeconds() * 1e6);
        clock.sleepUntil(startUs - LOOKUP_LEAD_US);
        Location location = locateHotEvent();
        Integer nodeId = location.leaderNodeId();
        if (nodeId == null) {
            throw new IOException("the hot event's shardId=" + location.shardId() + " has no leader before the fault");
        }
        clock.sleepUntil(startUs);
        if (fault.queuedRequestCount() > 0) {
            admin.stallExecutor(nodeId, location.shardId(), Duration.ofMillis(fault.pauseMs()));
        }
        boolean isQueueReached = false;
        while (clock.getNowUs() < startUs + fault.pauseMs() * 1_000L) {
            long pollUs = clock.getNowUs();
            long queuedCount;
            try {
                queuedCount = admin.getQueuedCallCount(nodeId, location.shardId());
            } catch (IOException | HotshardException _) {
                logEvent("Leader lost", nodeId, clock, pollUs);
                return;
            }
            for (Generator generator : generators) {
                generator.setFaultPeriod(new FaultPeriod(startUs, pollUs, queuedCount));
            }
            if (!isQueueReached && queuedCount >= fault.queuedRequestCount()) {
                isQueueReached = true;
                listeners.forEach(listener -> listener.handleQueueReached(nodeId));
                logEvent("Queue reached: queuedCallCount=" + queuedCount, nodeId, clock, pollUs);
            }
            Thread.sleep(POLL_INTERVAL);
        }
        throw new IOException("nodeId=" + nodeId + " still answered after fault.pauseMs=" + fault.pauseMs());
    }

    /** Asks only the event's replicas. A survey of all nodes would disturb the run, and be late in a large cluster. */
    private Location locateHotEvent() {
        try (HotshardClient client = HotshardClient.connect(cluster, ClientOptions.DEFAULT)) {
            Directory directory = client.getDirectory();
            int shardId = directory.findShardId(Tables.EVENT.hashPartition(plan.hotEventId()));
            List<Integer> nodeIds = directory.getReplicaNodeIds(shardId);
            Integer leaderNodeId = nodeIds.stream()
                    .filter(nodeId -> isLeader(nodeId, shardId))
                    .findFirst()
                    .orElse(null);
            return new Location(shardId, leaderNodeId, nodeIds);
        }
    }

    private boolean isLeader(int nodeId, int shardId) {
        try {
            return admin.getNodeStatus(nodeId)
                    .findShard(shardId)
                    .filter(ShardStatus::serving)
                    .isPresent();
        } catch (IOException _) {
            return false;
        }
    }

    private void logEvent(String event, int nodeId, RunClock clock, long timeUs) {
        Instant time = Instant.ofEpochMilli(clock.startWallMs() + timeUs / 1_000);
        log.printf(Locale.ROOT, "%s (nodeId=%d) at %.3f s, %s%n", event, nodeId, timeUs / 1e6, time);
    }
}
