package io.hotshard.server.console;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.admin.ClusterSurvey;
import io.hotshard.server.admin.Health;
import io.hotshard.server.admin.SharedResult;
import io.hotshard.server.admin.StatusReport;
import io.hotshard.server.console.Snapshot.ReplyKind;
import io.hotshard.server.console.Snapshot.ReplyRate;
import io.hotshard.server.http.ApiResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ConsoleSnapshotTest {
    private MockCluster cluster;
    private AdminClient admin;
    private SnapshotBuilder builder;
    private long timeMs;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void computesRatesAndLatencyBetweenSurveys() throws IOException {
        startCluster(3);
        assertNull(takeSnapshot(0).traffic());

        Snapshot snapshot = takeSnapshot(2);

        assertEquals(
                List.of(
                        new ReplyRate("(not admitted)", "REFUSED", ReplyKind.ERROR, 3),
                        new ReplyRate("purchaseSeats", "OK", ReplyKind.OK, 100 + 137 + 174),
                        new ReplyRate(
                                "purchaseSeats",
                                "SOLD_OUT",
                                ReplyKind.REJECTION,
                                MockCluster.HOT_REJECTIONS_PER_SECOND)),
                snapshot.traffic().replyRates());
        assertEquals(1.536, snapshot.traffic().p50Ms(), 1e-9);
        assertEquals(MockCluster.HOT_SHARD_ID, snapshot.worstShards().getFirst().shardId());
        assertNull(takeSnapshot(60).traffic(), "rates from a survey that is a minute old");
    }

    @Test
    void distinguishesUnreachableLeaderFromElection() throws IOException {
        startCluster(3);
        cluster.hasDirectoryLeader = false;
        cluster.unreachableNodeIds.add(2);
        String problem = admin.getClusterStatus().directory().problem();
        assertTrue(problem.startsWith("electing a leader"), problem);

        cluster.reportedLeaderNodeId = 2;
        problem = admin.getClusterStatus().directory().problem();
        assertTrue(problem.startsWith("its leader, node 2, gave no status"), problem);
    }

    @Test
    void namesReplicaThatRefusesDataDuringOutage() throws IOException {
        startCluster(3);
        cluster.hasDirectoryLeader = false;
        cluster.nodeIdsWithWriteRefusal.add(2);

        String problem = admin.getClusterStatus().directory().problem();

        assertTrue(problem.matches(".*node 2: [^;]*\\(out of disk space\\)"), problem);
    }

    @Test
    void countsNoSpikeWhenNodeReturnsOrReplicaReopens() throws IOException {
        startCluster(3);
        takeSnapshot(0);
        cluster.unreachableNodeIds.add(0);
        assertEquals(List.of(0L, 138L), getFirstNodeRates(takeSnapshot(1)));
        cluster.unreachableNodeIds.clear();
        assertEquals(List.of(0L, 138L), getFirstNodeRates(takeSnapshot(1)));
        assertEquals(List.of(101L, 138L), getFirstNodeRates(takeSnapshot(1)));
        cluster.uptimeSeconds.set(0);
        assertEquals(List.of(0L, 0L), getFirstNodeRates(takeSnapshot(1)));
    }

    @Test
    void showsFailingScheduledCallsInStatus() throws IOException {
        startCluster(3);
        cluster.failingScheduledCallCount.set(7);
        String report = StatusReport.formatStatus(admin.getClusterStatus());
        assertTrue(report.contains("shard 0: failed scheduled calls that await a retry: 7 (expireHold threw)"), report);
    }

    @Test
    void showsConflictingHistoriesInStatus() throws IOException {
        startCluster(3);
        assertTrue(admin.getClusterStatus().healthy());
        cluster.conflictingNodeIds.add(7);
        String report = StatusReport.formatStatus(admin.getClusterStatus());
        assertTrue(report.contains("NOT healthy"), report);
        assertTrue(report.contains("shard 0: has two committed histories: node 0 differs from nodes [7]"), report);
    }

    @Test
    void reportsOutageOfDirectoryAlone() throws IOException {
        startCluster(3);
        cluster.hasDirectoryLeader = false;
        Snapshot snapshot = takeSnapshot(0);
        assertEquals(Health.UNAVAILABLE, snapshot.verdict().health());
        assertEquals("directory unavailable", snapshot.verdict().summary());
        assertEquals(admin.getClusterStatus().verdict(), snapshot.verdict());
    }

    @Test
    void linksToEveryOtherLiveNode() throws IOException {
        startCluster(7);
        cluster.unreachableNodeIds.add(2);
        assertEquals(
                Stream.of(1, 3, 4, 5, 6).map("https://node%d:7401"::formatted).toList(),
                takeSnapshot(0).otherNodeUrls());
    }

    @Test
    void summarizesThousandNodes() throws IOException {
        startCluster(1_000);
        cluster.unreachableNodeIds.addAll(List.of(123, 500, 501));
        takeSnapshot(0);

        Snapshot snapshot = takeSnapshot(5);

        assertEquals(5_000, snapshot.intervalMs());
        assertEquals(
                997,
                snapshot.nodes().stream()
                        .filter(node -> node.health() == Health.HEALTHY)
                        .count());
        assertEquals(
                List.of(499, 500, 121, 122, 498, 123, 501, MockCluster.HOT_SHARD_ID),
                snapshot.worstShards().stream().map(ShardSummary::shardId).toList());
        byte[] json = ApiResponse.createJson(snapshot).body();
        assertTrue(json.length < 256 * 1024, "snapshot has " + json.length + " bytes");
        Files.write(Path.of("target/console-1000-nodes.json"), json);
    }

    @Test
    void sharesOneSurveyUntilItHasFinishedAndExpired() throws IOException {
        startCluster(3);
        AtomicLong nowNs = new AtomicLong();
        CompletableFuture<Void> release = new CompletableFuture<>();
        SharedResult<ClusterSurvey> cache = new SharedResult<>(
                () -> release.thenApply(_ -> admin.surveyCluster()).join(), () -> 900, nowNs::get);

        CompletableFuture<ClusterSurvey> first = cache.getResult();
        nowNs.addAndGet(TimeUnit.SECONDS.toNanos(2));
        assertSame(first, cache.getResult());
        release.complete(null);
        first.join();
        CompletableFuture<ClusterSurvey> second = cache.getResult();
        assertNotSame(first, second);
        second.join();
        nowNs.addAndGet(TimeUnit.MILLISECONDS.toNanos(500));
        assertSame(second, cache.getResult());
    }

    private void startCluster(int nodeCount) throws IOException {
        cluster = new MockCluster(nodeCount);
        admin = new AdminClient(cluster.createClusterFile(), Duration.ofMinutes(1));
        builder = new SnapshotBuilder(0);
    }

    private Snapshot takeSnapshot(int elapsedSeconds) {
        cluster.uptimeSeconds.addAndGet(elapsedSeconds);
        timeMs += TimeUnit.SECONDS.toMillis(elapsedSeconds);
        return builder.buildSnapshot(admin.surveyCluster(), TimeUnit.MILLISECONDS.toNanos(timeMs), timeMs);
    }

    private static List<Long> getFirstNodeRates(Snapshot snapshot) {
        return snapshot.nodes().stream()
                .limit(2)
                .map(Snapshot.NodeCell::repliesPerSecond)
                .toList();
    }
}
