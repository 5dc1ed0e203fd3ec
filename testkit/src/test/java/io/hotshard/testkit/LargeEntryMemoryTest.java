package io.hotshard.testkit;

import static io.hotshard.testkit.LargeEntryApplication.DELETE_DOCUMENTS;
import static io.hotshard.testkit.LargeEntryApplication.DOCUMENTS;
import static io.hotshard.testkit.LargeEntryApplication.SCHEDULE_DELETION;
import static io.hotshard.testkit.LargeEntryCluster.TIMEOUT_MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.client.core.ChangeConsumer;
import io.hotshard.client.core.Subscription;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.engine.heap.HeapLease;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.feed.ChangeReader;
import io.hotshard.testkit.LargeEntryApplication.Range;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Large entries wait while other work has leased a pool of their node's heap, and small ones do not. */
final class LargeEntryMemoryTest {
    private static final int ROW_COUNT = 8_000;

    private final LargeEntryCluster large = new LargeEntryCluster(1, 3, ClusterVersions.V3);

    /** One page of ROW_COUNT deletions fills the shared half of its HTTP_REQUESTS. */
    private final HeapBudget streamHeap = new HeapBudget(64L << 20);

    @AfterEach
    void closeCluster() {
        large.close();
    }

    @Test
    void refusesLargeDeletionWhileBatchesAreLeased() {
        large.putDocuments(ROW_COUNT + 1);
        List<HeapLease> leases = fillPool(HeapPool.BATCHES);
        Requests requests = large.cluster.getRequests();

        var outcome = requests.submitCall(
                        DELETE_DOCUMENTS, new Range(0, ROW_COUNT), requests.createRequestId(DELETE_DOCUMENTS))
                .get();
        assertTrue(Objects.requireNonNull(outcome.error()).getErrorCode().isRetryable());
        large.submitDeletion(new Range(ROW_COUNT, 1));
        large.checkConvergence();

        leases.forEach(HeapLease::close);
        large.submitDeletion(new Range(0, ROW_COUNT));
        large.checkConvergence();
        assertPoolIsFree(HeapPool.BATCHES);
    }

    @Test
    void defersScheduledDeletionAndLaterCallsOfItsPartition() {
        large.putDocuments(ROW_COUNT + 1);
        List<HeapLease> leases = fillPool(HeapPool.BATCHES);

        large.cluster.getRequests().executeRequest(SCHEDULE_DELETION, new Range(0, ROW_COUNT));
        large.cluster.getRequests().executeRequest(SCHEDULE_DELETION, new Range(ROW_COUNT, 1));
        large.cluster.runFor(2_000);
        assertEquals(ROW_COUNT + 1, countDocuments());

        leases.forEach(HeapLease::close);
        large.cluster.runFor(1_000);
        assertEquals(0, countDocuments());
        assertPoolIsFree(HeapPool.BATCHES);
    }

    @Test
    void delaysLargeEntryOfFeedWhileRepliesAreLeased() {
        large.putDocuments(ROW_COUNT);
        String cursor = readCurrentCursor();
        large.submitDeletion(new Range(0, ROW_COUNT));
        large.checkConvergence();
        List<HeapLease> leases = fillPool(HeapPool.CLIENT_REPLIES);

        ChangeConsumer consumer = startConsumer(cursor, null);
        large.cluster.runFor(2_000);
        assertFalse(consumer.hasPage());

        leases.forEach(HeapLease::close);
        large.cluster.runFor(2_000);
        assertEquals(ROW_COUNT, countChanges(consumer.takePage()));
        assertPoolIsFree(HeapPool.CLIENT_REPLIES);
    }

    @Test
    void givesLargePageToOneStreamAtATime() {
        List<ChangeConsumer> consumers = startStreamsBeforeDeletion();

        for (int pageCount = 0; pageCount < consumers.size(); pageCount++) {
            large.cluster.runFor(2_000);
            List<ChangeConsumer> readable =
                    consumers.stream().filter(ChangeConsumer::hasPage).toList();
            assertEquals(1, readable.size());
            assertEquals(ROW_COUNT, countChanges(readable.getFirst().takePage()));
            large.cluster.runFor(2_000);
            assertTrue(consumers.stream().noneMatch(ChangeConsumer::hasPage));
            readable.getFirst().releaseTakenPage();
        }
        assertEquals(0, streamHeap.getUsedBytes(HeapPool.HTTP_REQUESTS));
    }

    @Test
    void endsStreamsThatWaitForAStalledOne() {
        List<ChangeConsumer> consumers = startStreamsBeforeDeletion();

        large.cluster.runFor(65_000);

        assertEquals(
                List.of(ErrorCode.UNAVAILABLE, ErrorCode.UNAVAILABLE),
                consumers.stream()
                        .map(ChangeConsumer::getFailure)
                        .filter(Objects::nonNull)
                        .map(HotshardException::getErrorCode)
                        .toList());
    }

    @ParameterizedTest
    @EnumSource(names = {"RECEIVED_PEER_FRAMES", "OUTGOING_PEER_FRAMES"})
    void delaysLargeEntryOfLaggingFollowerWhilePoolIsLeased(HeapPool pool) {
        large.putDocuments(2 * ROW_COUNT);
        large.checkConvergence();
        ReplicaHost follower = findFollower();
        follower.closeReplica();
        large.submitDeletion(new Range(0, 2 * ROW_COUNT));
        large.awaitCalls();
        large.cluster.runFor(1_000);

        assertFollowerWaitsForPool(follower, pool);
    }

    @Test
    void keepsNoUnchargedFrameForPausedFollower() {
        large.putDocuments(2 * ROW_COUNT);
        large.checkConvergence();
        ReplicaHost follower = findFollower();
        follower.closeReplica();
        large.submitDeletion(new Range(0, 2 * ROW_COUNT));
        large.awaitCalls();
        large.cluster.runFor(1_000);
        SimulatedNode leaderNode = large.getDocumentShard().findLeader().getNode();
        BooleanSupplier isCharged =
                () -> leaderNode.getHeapBudget().getUsedBytes(HeapPool.OUTGOING_PEER_FRAMES) > 8 << 20;
        follower.openReplica();
        // The growing steps of runUntil can skip the whole transfer.
        for (long elapsedMs = 0; !isCharged.getAsBoolean(); elapsedMs++) {
            assertTrue(elapsedMs < TIMEOUT_MS, large.cluster::describeShards);
            large.cluster.runFor(1);
        }

        AtomicInteger fragmentCount = new AtomicInteger();
        large.cluster.getNetwork().setFrameFilter((_, receiver, frame) -> {
            if (receiver == follower.getNode().getNodeId() && frame.length > 8_000) {
                fragmentCount.incrementAndGet();
            }
            return true;
        });
        follower.getNode().pauseProcess();
        large.cluster.getEvents().runUntil(() -> !isCharged.getAsBoolean(), TIMEOUT_MS, large.cluster::describeShards);
        assertTrue(fragmentCount.getAndSet(0) > 0);
        large.cluster.runFor(2_000);

        assertEquals(0, fragmentCount.get());
        assertFalse(isCharged.getAsBoolean());
        follower.getNode().resumeProcess();
        large.checkConvergence();
    }

    @Test
    void delaysReplayOfLargeEntryWhileLogCachesAreLeased() {
        large.putDocuments(2 * ROW_COUNT);
        large.submitDeletion(new Range(0, 2 * ROW_COUNT));
        large.checkConvergence();
        ReplicaHost follower = findFollower();
        follower.closeReplica();

        assertFollowerWaitsForPool(follower, HeapPool.LOG_CACHES);
    }

    private void assertFollowerWaitsForPool(ReplicaHost closedFollower, HeapPool pool) {
        long deletionIndex =
                large.getDocumentShard().findLeader().findStatus().replica().appliedIndex();
        List<HeapLease> leases = fillPool(pool);

        closedFollower.openReplica();
        large.cluster.runFor(1_000);
        assertTrue(closedFollower.findStatus().replica().appliedIndex() < deletionIndex);
        assertTrue(closedFollower.findStatus().rowCount() >= 2 * ROW_COUNT);

        leases.forEach(HeapLease::close);
        large.checkConvergence();
        assertPoolIsFree(pool);
    }

    private ReplicaHost findFollower() {
        SimulatedShard shard = large.getDocumentShard();
        return shard.getHosts().stream()
                .filter(host -> host != shard.findLeader())
                .findFirst()
                .orElseThrow();
    }

    private List<ChangeConsumer> startStreamsBeforeDeletion() {
        large.putDocuments(ROW_COUNT);
        String cursor = readCurrentCursor();
        large.submitDeletion(new Range(0, ROW_COUNT));
        large.checkConvergence();
        return Stream.generate(() -> startConsumer(cursor, streamHeap.openLease(HeapPool.HTTP_REQUESTS)))
                .limit(3)
                .toList();
    }

    private String readCurrentCursor() {
        ChangeConsumer consumer = startConsumer(null, null);
        large.cluster.getEvents().runUntil(consumer::isStarted, TIMEOUT_MS, consumer::describeWait);
        String cursor = consumer.takePage().cursor();
        consumer.close();
        return cursor;
    }

    private ChangeConsumer startConsumer(@Nullable String cursor, @Nullable HeapLease pageLease) {
        SimulatedCluster cluster = large.cluster;
        BitSet tableIds = new BitSet();
        tableIds.set(DOCUMENTS.getId());
        ChangeConsumer consumer = new ChangeConsumer(
                SimulatedClient.listSeedAddresses(cluster),
                new UUID(1, 1),
                "token",
                new Subscription(tableIds, null, cursor, false, false, false, 1 << 20),
                SimulatedClient.createConnector(
                        cluster.getNetwork(), cluster.getClientEndpoints().getLast(), () -> {}),
                cluster.getEvents(),
                new SplittableRandom(1));
        consumer.setPageLease(pageLease);
        pollRepeatedly(consumer);
        return consumer;
    }

    private void pollRepeatedly(ChangeConsumer consumer) {
        var _ = consumer.poll();
        large.cluster.getEvents().schedule(5_000_000, () -> pollRepeatedly(consumer));
    }

    private static int countChanges(ChangeConsumer.EncodedPage page) {
        int changeCount = 0;
        for (byte[] chunk : page.chunks()) {
            for (ChangeReader change = new ChangeReader(chunk); change.readNextChange(); ) {
                changeCount++;
            }
        }
        return changeCount;
    }

    private int countDocuments() {
        return large.cluster.getRequests().exportTable(DOCUMENTS).size();
    }

    private void assertPoolIsFree(HeapPool pool) {
        large.cluster.waitUntilIdle(TIMEOUT_MS);
        large.cluster.runFor(500);
        for (SimulatedNode node : large.cluster.getNodes()) {
            long usedBytes = node.getHeapBudget().getUsedBytes(pool);
            assertTrue(usedBytes < 1 << 20, "pool=" + pool + " has usedBytes=" + usedBytes);
        }
    }

    private List<HeapLease> fillPool(HeapPool pool) {
        return large.cluster.getNodes().stream()
                .map(node -> {
                    HeapLease lease = node.getHeapBudget().openLease(pool);
                    assertTrue(lease.tryAcquireBytes(node.getHeapBudget().getLimitBytes(pool)));
                    return lease;
                })
                .toList();
    }
}
