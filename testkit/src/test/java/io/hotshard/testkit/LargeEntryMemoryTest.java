package io.hotshard.testkit;

import static io.hotshard.testkit.LargeEntryApplication.DELETE_DOCUMENTS;
import static io.hotshard.testkit.LargeEntryApplication.DOCUMENTS;
import static io.hotshard.testkit.LargeEntryApplication.SCHEDULE_DELETION;
import static io.hotshard.testkit.LargeEntryCluster.TIMEOUT_MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.heap.HeapLease;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.testkit.LargeEntryApplication.Range;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Large entries wait while other work has leased a pool of their node's heap, and small ones do not. */
final class LargeEntryMemoryTest {
    private static final int ROW_COUNT = 8_000;

    private final LargeEntryCluster large = new LargeEntryCluster(1, 3, ClusterVersions.V3);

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

    private int countDocuments() {
        return large.cluster.getRequests().exportTable(DOCUMENTS).size();
    }

    private void assertPoolIsFree(HeapPool pool) {
        large.cluster.waitUntilIdle(TIMEOUT_MS);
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
