package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader produces the pages of exports no faster than their connections take them. */
final class ExportFlowControlTest {
    private static final int ROW_BYTES = 60_000;
    private static final int PAGE_COUNT = 1_000;
    /** The window of a connection, and one more page. */
    private static final int MAX_UNSENT_BYTES = 1280 * 1024;

    /** Requests the same full page many times, as a client without flow control does. */
    private final class Exporter implements ClientConnection {
        final List<ErrorCode> errorCodes = new ArrayList<>();
        boolean isReading;
        long unsentBytes;
        int maxFrameBytes;
        int pageCount;

        Exporter requestPages(int requestCount) {
            long hash = PARTITION.hashPartition(counter.partitionId());
            for (int callId = 0; callId < requestCount; callId++) {
                byte[] frame = new ExportFrame(callId, COUNTERS.getId(), hash, 0, 0, hash, HistoryPosition.NONE)
                        .encodeFrame(OWNER);
                leader.deliverInput(replica -> replica.receiveClientFrame(this, frame));
            }
            return this;
        }

        void startReading() {
            isReading = true;
            unsentBytes = 0;
        }

        @Override
        public void sendFrame(byte[] frame) {
            unsentBytes += isReading ? 0 : frame.length;
            maxFrameBytes = Math.max(maxFrameBytes, frame.length);
            for (ReplyFrame replies = new ReplyFrame(frame); replies.hasNextReply(); ) {
                replies.readNextReply();
                if (replies.getError() == null) {
                    pageCount++;
                } else {
                    errorCodes.add(replies.getError().code());
                }
            }
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public long getUnsentBytes() {
            return unsentBytes;
        }
    }

    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    private final CounterId counter = scenario.getCounterId(OWNER, 0);
    private final ReplicaHost leader = scenario.getLeader(OWNER);
    private final HeapBudget budget = leader.getNode().getHeapBudget();

    @BeforeEach
    void storeLargeRows() {
        scenario.sendPaddedCall(INCREMENT, OWNER, scenario.getCounterIds(OWNER, 0, 4), ROW_BYTES)
                .awaitResult();
    }

    @Test
    void pausesOnlyTheConnectionThatDoesNotRead() {
        Exporter stalled = new Exporter().requestPages(PAGE_COUNT);
        Exporter reading = new Exporter().requestPages(PAGE_COUNT);
        reading.startReading();
        scenario.waitUntil(() -> reading.pageCount == PAGE_COUNT);
        assertTrue(reading.maxFrameBytes <= MAX_UNSENT_BYTES, "maxFrameBytes=" + reading.maxFrameBytes);
        assertTrue(stalled.unsentBytes <= MAX_UNSENT_BYTES, "unsentBytes=" + stalled.unsentBytes);

        stalled.startReading();
        scenario.waitUntil(() -> stalled.pageCount == PAGE_COUNT);
    }

    @Test
    void boundsPagesOfAllConnectionsAndServesCalls() {
        List<Exporter> exporters = Stream.generate(() -> new Exporter().requestPages(10))
                .limit(200)
                .toList();
        scenario.cluster.runFor(500);
        long unsentBytes =
                exporters.stream().mapToLong(exporter -> exporter.unsentBytes).sum();
        assertTrue(unsentBytes <= budget.getLimitBytes(HeapPool.EXPORTS), "unsentBytes=" + unsentBytes);
        assertEquals(
                2,
                scenario.sendCall(INCREMENT, OWNER, scenario.getCounterId(OWNER, 3))
                        .awaitCount());

        exporters.forEach(Exporter::startReading);
        scenario.waitUntil(() -> exporters.stream().allMatch(exporter -> exporter.pageCount == 10));
        scenario.waitUntil(() -> budget.getUsedBytes(HeapPool.EXPORTS) == 0);
    }

    @Test
    void refusesRequestsThatExceedQueueOrTimeOut() {
        int requestCount = 10_000;
        Exporter stalled = new Exporter().requestPages(requestCount);
        assertTrue(stalled.errorCodes.size() > 1_000, "errorCount=" + stalled.errorCodes.size());
        scenario.waitUntil(() -> stalled.pageCount + stalled.errorCodes.size() == requestCount);
        assertEquals(
                List.of(ErrorCode.OVERLOADED),
                stalled.errorCodes.stream().distinct().toList());
    }

    @Test
    void pacesPagesThatWaitedForLentRow() {
        HeldFrames returns = scenario.network.holdMessages(Return.class);
        scenario.sendPaddedCall(INCREMENT, HOME, List.of(counter), ROW_BYTES).awaitResult();
        Exporter exporter = new Exporter().requestPages(PAGE_COUNT);
        scenario.waitUntil(() -> scenario.getStatistics(OWNER).parkedCallCount() == PAGE_COUNT);
        returns.releaseFrames();
        scenario.cluster.runFor(200);
        assertTrue(exporter.unsentBytes <= MAX_UNSENT_BYTES, "unsentBytes=" + exporter.unsentBytes);

        exporter.startReading();
        scenario.waitUntil(() -> exporter.pageCount == PAGE_COUNT);
    }

    @Test
    void answersQueuedRequestsAndReleasesBudgetAtStepDown() {
        Exporter stalled = new Exporter().requestPages(PAGE_COUNT);
        scenario.waitUntil(() -> stalled.pageCount > 0);
        assertTrue(budget.getUsedBytes(HeapPool.EXPORTS) > 0);
        leader.deliverInput(replica -> replica.startDraining());
        scenario.waitUntil(() -> stalled.pageCount + stalled.errorCodes.size() == PAGE_COUNT);
        assertEquals(
                List.of(ErrorCode.UNAVAILABLE),
                stalled.errorCodes.stream().distinct().toList());
        assertEquals(0, budget.getUsedBytes(HeapPool.EXPORTS));
    }
}
