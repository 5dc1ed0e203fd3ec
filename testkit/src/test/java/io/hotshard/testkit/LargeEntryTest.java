package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.LargeEntryApplication.DELETE_DOCUMENTS;
import static io.hotshard.testkit.LargeEntryCluster.SENDER_ID;
import static io.hotshard.testkit.LargeEntryCluster.TIMEOUT_MS;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Limits;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.engine.EngineStatistics;
import io.hotshard.engine.loan.LoanMessage;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.LargeEntryApplication.Mail;
import io.hotshard.testkit.LargeEntryApplication.Range;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One test for each way in which calls within all limits could exceed a frame or a value. Cluster version 2 has the lower limit. */
final class LargeEntryTest {
    private static final int MIB = 1 << 20;
    private static final int MAX_SYSTEM_ROW_COUNT = 100;

    @Test
    void commitsLargestDeletionWhileOneFollowerIsDown() {
        try (LargeEntryCluster large = new LargeEntryCluster(1, 3, ClusterVersions.V3)) {
            large.putDocuments(Limits.MAX_WRITE_SET_ROWS + 1);
            SimulatedShard shard = large.getDocumentShard();
            long term = shard.getTerm();
            ReplicaHost follower = shard.getHosts().stream()
                    .filter(host -> host != shard.findLeader())
                    .findFirst()
                    .orElseThrow();
            follower.closeReplica();

            assertTooLarge(large, new Range(0, Limits.MAX_WRITE_SET_ROWS + 1));
            large.submitDeletion(new Range(0, Limits.MAX_WRITE_SET_ROWS));
            large.awaitCalls();

            follower.openReplica();
            large.checkConvergence();
            assertEquals(term, shard.getTerm());
        }
    }

    @Test
    void deletesAtomicallyAfterPowerLossBetweenFragments() {
        try (LargeEntryCluster large = new LargeEntryCluster(1, 3, ClusterVersions.V3)) {
            int rowCount = 45_000;
            large.putDocuments(rowCount);
            large.checkConvergence();
            SimulatedNode leader = large.getDocumentShard().findLeader().getNode();
            long lastPutIndex =
                    large.getDocumentShard().findLeader().findStatus().replica().appliedIndex();
            AtomicLong sentBytes = new AtomicLong();
            large.cluster.getNetwork().setFrameFilter((senderNodeId, _, frame) -> {
                sentBytes.addAndGet(senderNodeId == leader.getNodeId() ? frame.length : 0);
                return true;
            });
            large.submitDeletion(new Range(0, rowCount));
            large.cluster
                    .getEvents()
                    .runUntil(() -> sentBytes.get() > 20 * MIB, TIMEOUT_MS, () -> "the entry was not sent");

            large.cluster.restartAfterPowerLoss();

            large.cluster
                    .getEvents()
                    .runUntil(
                            () -> large.getDocumentShard().getHosts().stream()
                                    .allMatch(host -> hasDeletedAllRows(host, lastPutIndex, rowCount)),
                            TIMEOUT_MS,
                            large.cluster::describeShards);
            large.checkConvergence();
        }
    }

    @Test
    void refusesDeletionAboveAFrameUntilClusterVersion3() {
        try (LargeEntryCluster large = new LargeEntryCluster(1, 3, ClusterVersions.V2)) {
            large.putDocuments(70_000);

            assertTooLarge(large, new Range(0, 45_000));
            large.submitDeletion(new Range(0, 25_000));
            large.checkConvergence();

            large.cluster.getNodes().forEach(node -> node.raiseClusterVersion(ClusterVersions.V3));
            large.submitDeletion(new Range(25_000, 45_000));
            large.checkConvergence();
        }
    }

    /** The destination logs the original keys too. A copy that falls too far behind is abandoned, and the controller repeats it. */
    @Test
    void movesRangeWhoseRowsAreDeletedDuringTheCopy() {
        try (LargeEntryCluster large = new LargeEntryCluster(1, 3, ClusterVersions.V2)) {
            large.putDocuments(45_000);
            ReplicaHost source = large.getDocumentShard().findLeader();
            ShardRange range =
                    source.findStatus().ranges().owned().getFirst().withShardId((source.getShardId() + 1) % 3);
            ReplicaHost destination = large.cluster.getShard(range.shardId()).findLeader();
            source.deliverInput(replica -> assertTrue(replica.startMove(range)));
            large.cluster
                    .getEvents()
                    .runUntil(
                            () -> destination.findStatus().rowCount() > 1_000,
                            TIMEOUT_MS,
                            large.cluster::describeShards);

            large.submitDeletion(new Range(0, 13_000));
            large.submitDeletion(new Range(13_000, 25_000));
            large.checkConvergence();
            large.cluster
                    .getEvents()
                    .runUntil(
                            () -> {
                                source.deliverInput(replica -> replica.startMove(range));
                                return range.overlapsAny(
                                        destination.findStatus().ranges().owned());
                            },
                            TIMEOUT_MS,
                            large.cluster::describeShards);
            large.checkConvergence();
        }
    }

    @Test
    void commitsConcurrentCallsThatShare64Intervals() {
        try (LargeEntryCluster large = new LargeEntryCluster(1, 3, ClusterVersions.V2)) {
            List<Long> recipientIds = large.listRecipientIds(Limits.MAX_LENDABLE_ROWS);
            for (int draftNumber = 0; draftNumber < 24; draftNumber++) {
                large.submitMail(new Mail(SENDER_ID, draftNumber, recipientIds, 1, 30_000));
            }
            large.checkConvergence();
        }
    }

    @Test
    void commitsCallsThatGrowTheRowsOfOneInterval() {
        try (LargeEntryCluster large = new LargeEntryCluster(1, 3, ClusterVersions.V2)) {
            for (int bodyBytes : List.of(1, 60_000)) {
                for (int draftNumber = 0; draftNumber < 6; draftNumber++) {
                    large.submitMail(new Mail(SENDER_ID, draftNumber, large.listRecipientIds(1), 40, bodyBytes));
                }
            }
            large.checkConvergence();
        }
    }

    /** Ten calls hold 40 MB of changed rows while they wait for one lent row, and time out in the same tick. */
    @Test
    void spreadsReturnsOfSimultaneousHoldTimeoutsOverBatches() {
        try (Scenario scenario = Scenario.startWithHeap(4L << 30)) {
            int rowsPerCall = Limits.MAX_LENDABLE_ROWS - 1;
            List<List<CounterId>> rowsByCall = IntStream.range(0, 10)
                    .mapToObj(index -> scenario.getCounterIds(OWNER, (long) index * rowsPerCall, rowsPerCall))
                    .toList();
            CounterId lentRow = scenario.getCounterId(HOME, 0);
            HeldFrames heldReturn = scenario.network.holdFrames(
                    frame -> frame.isFromShardToShard(THIRD, HOME) && frame.hasMessage(LoanMessage.Return.class));
            scenario.sendCall(INCREMENT, THIRD, lentRow).awaitResult();
            List<DirectCall> holders = rowsByCall.stream()
                    .map(rows -> scenario.sendPaddedCall(
                            READ,
                            HOME,
                            Stream.concat(rows.stream(), Stream.of(lentRow)).toList(),
                            0))
                    .toList();
            scenario.waitUntil(() -> scenario.getStatistics(HOME).borrowedRowCount() == 10 * rowsPerCall);
            rowsByCall.stream()
                    .map(rows -> scenario.sendPaddedCall(INCREMENT, HOME, rows, 65_000))
                    .toList()
                    .forEach(DirectCall::awaitResult);
            assertEquals(10 * rowsPerCall, scenario.getStatistics(HOME).borrowedRowCount());

            for (int timeMs = 0; scenario.getStatistics(HOME).borrowedRowCount() > 0; timeMs++) {
                EngineStatistics before = scenario.getStatistics(HOME);
                scenario.cluster.runFor(1);
                EngineStatistics after = scenario.getStatistics(HOME);
                long entryCount = after.batchCount() - before.batchCount();
                long loggedBytes = after.batchBytes() - before.batchBytes();
                assertTrue(
                        loggedBytes <= entryCount * 9 * MIB && timeMs < Scenario.TIMEOUT_MS,
                        "entryCount=" + entryCount + " has loggedBytes=" + loggedBytes + " at timeMs=" + timeMs);
            }

            assertFalse(holders.stream().anyMatch(DirectCall::isAnswered));
            heldReturn.releaseFrames();
            holders.forEach(call -> assertEquals(Collections.nCopies(rowsPerCall + 1, 1L), call.awaitCounts()));
            scenario.checkConvergence();
        }
    }

    /** Also asserts that host has deleted all rows or none, once it has applied the puts. */
    private static boolean hasDeletedAllRows(ReplicaHost host, long lastPutIndex, int putRowCount) {
        ShardStatus status = host.findStatus();
        if (status == null || status.replica().appliedIndex() < lastPutIndex) {
            return false;
        }
        assertTrue(
                status.rowCount() <= MAX_SYSTEM_ROW_COUNT || status.rowCount() > putRowCount,
                "rowCount=" + status.rowCount());
        return status.rowCount() <= MAX_SYSTEM_ROW_COUNT;
    }

    private static void assertTooLarge(LargeEntryCluster large, Range range) {
        Requests requests = large.cluster.getRequests();
        CallOutcome<?> outcome = requests.submitCall(
                        DELETE_DOCUMENTS, range, requests.createRequestId(DELETE_DOCUMENTS))
                .get();
        assertEquals(ErrorCode.TOO_LARGE, outcome.error().getErrorCode());
    }
}
