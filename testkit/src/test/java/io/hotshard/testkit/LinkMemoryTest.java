package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.engine.link.LinkMessage;
import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.engine.loan.LoanMessage.FenceReply;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.engine.loan.LoanMessage.RepeatRequest;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The memory that loans of large rows take, and that calls finish although it is bounded. */
final class LinkMemoryTest {
    private static final int MIB = 1024 * 1024;
    private static final int ROW_BYTES = 50_000;
    private static final int ROWS_PER_CALL = 16;

    /** One acquire covers four calls. */
    private static final int MAX_GRANT_BYTES = 65 * ROW_BYTES;

    private static final int CALL_COUNT = 32;

    /** Each pool is smaller than one grant. */
    private static final long SMALL_HEAP_BYTES = 16 * MIB;

    @Test
    void sendsUnresponsiveBorrowerOnlyOneWindowOfGrants() {
        try (Scenario scenario = Scenario.startCluster()) {
            storeRows(scenario, OWNER);
            HeldFrames grants = scenario.network.holdFrames(frame -> frame.hasMessage(Grant.class));
            List<DirectCall> reads = sendReads(scenario, HOME, 0, CALL_COUNT);
            scenario.cluster.runFor(100);

            assertAtMost(4 * MIB + MAX_GRANT_BYTES, countSentBytes(scenario, Grant.class));
            grants.dropFrames();
            assertCounts(1, reads);
            assertReleased(scenario);
        }
    }

    @Test
    void sharesOneLimitAmongBorrowersAndIgnoresUnresponsiveOneAfterTimeout() {
        try (Scenario scenario = Scenario.startWithHeap(SMALL_HEAP_BYTES)) {
            storeRows(scenario, OWNER);
            HeldFrames homeGrants = scenario.network.holdFrames(
                    frame -> frame.isFromShardToShard(OWNER, HOME) && frame.hasMessage(Grant.class));
            List<DirectCall> homeReads = sendReads(scenario, HOME, 0, CALL_COUNT / 2);
            scenario.runForRoundTrip();
            List<DirectCall> thirdReads = sendReads(scenario, THIRD, CALL_COUNT / 2, CALL_COUNT);
            scenario.cluster.runFor(100);

            assertAtMost(MAX_GRANT_BYTES, countSentBytes(scenario, Grant.class));
            assertCounts(1, thirdReads);
            homeGrants.dropFrames();
            assertCounts(1, homeReads);
            assertReleased(scenario);
        }
    }

    @Test
    void boundsGrantsAtBorrowerThatCannotExecute() {
        try (Scenario scenario = Scenario.startWithHeap(SMALL_HEAP_BYTES)) {
            storeRows(scenario, OWNER);
            storeRows(scenario, THIRD);
            HeldFrames acquires = scenario.network.holdMessages(Acquire.class);
            List<DirectCall> reads = new ArrayList<>(sendReads(scenario, HOME, 0, CALL_COUNT));
            for (int callIndex = 0; callIndex < CALL_COUNT; callIndex++) {
                reads.add(scenario.sendPaddedCall(READ, HOME, getRows(scenario, THIRD, callIndex), 0));
            }
            scenario.runForRoundTrip();
            scenario.getLeader(HOME).deliverInput(replica -> replica.stallExecutor(3_000));
            acquires.releaseFrames();
            scenario.cluster.runFor(2_500);

            assertAtMost(
                    MAX_GRANT_BYTES,
                    (long) ROW_BYTES * scenario.getStatistics(HOME).borrowedRowCount());
            assertAtMost(MAX_GRANT_BYTES, getUsedBytes(scenario, HOME, HeapPool.LINK_RECEIVES));
            assertCounts(1, reads);
            assertReleased(scenario);
        }
    }

    @Test
    void boundsRowsOfCallsThatWaitForSecondOwner() {
        try (Scenario scenario = Scenario.startWithHeap(SMALL_HEAP_BYTES)) {
            storeRows(scenario, OWNER);
            storeRows(scenario, THIRD);
            HeldFrames acquires = scenario.network.holdFrames(frame -> frame.isFromShardToShard(HOME, THIRD));
            List<DirectCall> reads = IntStream.range(0, CALL_COUNT)
                    .mapToObj(callIndex -> scenario.sendPaddedCall(
                            READ,
                            HOME,
                            Stream.of(OWNER, THIRD)
                                    .flatMap(shardId -> getRows(scenario, shardId, callIndex).stream())
                                    .toList(),
                            0))
                    .toList();
            int peakRowCount = 0;
            for (int timeMs = 0; timeMs < 300; timeMs++) {
                scenario.cluster.runFor(1);
                peakRowCount =
                        Math.max(peakRowCount, scenario.getStatistics(HOME).borrowedRowCount());
            }
            assertAtMost(2 * MAX_GRANT_BYTES, (long) ROW_BYTES * peakRowCount);
            acquires.releaseFrames();

            for (DirectCall read : reads) {
                assertEquals(Collections.nCopies(2 * ROWS_PER_CALL, 1L), read.awaitCounts());
            }
            assertReleased(scenario);
        }
    }

    @Test
    void delaysOnlyCallsOfOwnerWhoseOutboxIsFull() {
        try (Scenario scenario = Scenario.startCluster()) {
            HeldFrames returns = scenario.network.holdFrames(
                    frame -> frame.isFromShardToShard(HOME, OWNER) && frame.hasMessage(Return.class));
            List<DirectCall> increments = sendIncrements(scenario, 3 * CALL_COUNT);
            scenario.cluster.runFor(1_000);

            assertAtMost(
                    49 * MIB, (long) ROW_BYTES * scenario.getStatistics(HOME).unacknowledgedReturnCount());
            assertEquals(
                    1,
                    scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(THIRD, 0))
                            .awaitCount());
            returns.dropFrames();
            assertCounts(1, increments);
            assertCounts(1, sendReads(scenario, OWNER, 0, 3 * CALL_COUNT));
            assertReleased(scenario);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {HOME, OWNER})
    void repeatsOutboxOneWindowAtATimeAfterFailover(int failedShardId) {
        try (Scenario scenario = Scenario.startCluster()) {
            HeldFrames returns = scenario.network.holdMessages(Return.class);
            assertCounts(1, sendIncrements(scenario, CALL_COUNT));
            scenario.runForRoundTrip();
            scenario.network.getLinkFrames().clear();
            scenario.waitForSuccessor(scenario.crashLeader(failedShardId));
            scenario.cluster.runFor(500);

            assertAtMost(5 * MIB, countSentBytes(scenario, Return.class));
            returns.dropFrames();
            assertCounts(1, sendReads(scenario, OWNER, 0, CALL_COUNT));
            assertReleased(scenario);
        }
    }

    @Test
    void dropsReturnsThatPrecedeFenceReplyAndRequestsThemAgain() {
        try (Scenario scenario = Scenario.startWithHotBorrowers(SMALL_HEAP_BYTES)) {
            scenario.sendCall(READ, HOME, scenario.getCounterId(OWNER, -1)).awaitResult();
            scenario.runForRoundTrip();
            HeldFrames returns = scenario.network.holdMessages(Return.class);
            HeldFrames replies = scenario.network.holdMessages(FenceReply.class);
            List<DirectCall> increments = sendIncrements(scenario, CALL_COUNT / 4);
            assertCounts(1, increments);
            scenario.crashLeader(OWNER);
            returns.dropFrames();
            replies.waitForFrames(1);
            scenario.runForRoundTrip();

            assertFalse(scenario.getStatistics(OWNER)
                    .earlyGrants()
                    .awaitedShardIds()
                    .isEmpty());
            assertAtMost(MIB, getUsedBytes(scenario, OWNER, HeapPool.LINK_RECEIVES));
            replies.dropFrames();
            assertCounts(1, sendReads(scenario, OWNER, 0, CALL_COUNT / 4));
            assertFalse(scenario.network.findSentFrames(RepeatRequest.class).isEmpty());
            assertReleased(scenario);
        }
    }

    /** A call with two owners claims its rows, and so can be abandoned. */
    @Test
    void boundsAcquiresOfAbandonedCallsForUnresponsiveOwner() {
        try (Scenario scenario = Scenario.startWithHeap(SMALL_HEAP_BYTES)) {
            HeldFrames frames = scenario.network.holdFrames(frame -> frame.isFromShardToShard(HOME, OWNER));
            long firstRoundBytes = 0;
            for (int round = 0; round < 4; round++) {
                sendCallsWithTwoOwners(scenario, HOME, round, 100);
                scenario.cluster.runFor(3 * Scenario.TIMEOUT_MS);
                firstRoundBytes = round == 0 ? getUsedBytes(scenario, HOME, HeapPool.LINK_SENDS) : firstRoundBytes;
            }

            assertTrue(firstRoundBytes > 0);
            assertAtMost(2 * firstRoundBytes, getUsedBytes(scenario, HOME, HeapPool.LINK_SENDS));
            frames.dropFrames();
            scenario.cluster.runFor(3 * Scenario.TIMEOUT_MS);
            assertEquals(0, scenario.getStatistics(HOME).parkedCallCount());
            assertEquals(
                    1,
                    scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(OWNER, 0))
                            .awaitCount());
        }
    }

    @Test
    void borrowsFreeRowWhileWaitersOfItsOwnersOtherRowFillTheHeap() {
        try (Scenario scenario = Scenario.startWithHeap(SMALL_HEAP_BYTES)) {
            CounterId lentId = scenario.getCounterId(THIRD, 0);
            HeldFrames grants = scenario.network.holdFrames(frame ->
                    frame.isFromShardToShard(THIRD, OWNER) && !frame.messages().isEmpty());
            scenario.sendCall(INCREMENT, OWNER, lentId);
            grants.waitForFrames(1);
            DirectCall lastCall = null;
            for (int round = 0; round < 40; round++) {
                for (int count = 0; count < 100; count++) {
                    lastCall = scenario.sendCall(READ, HOME, lentId);
                }
                scenario.cluster.runFor(5);
            }
            assertEquals(ErrorCode.OVERLOADED, lastCall.awaitError().code());

            assertEquals(
                    1,
                    scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(THIRD, 1))
                            .awaitCount());
        }
    }

    /** Each call also waits for a row of THIRD that the unresponsive OWNER has borrowed. */
    @Test
    void borrowsFromHealthyOwnerWhileAbandonedCallsStayForUnresponsiveOne() {
        try (Scenario scenario = Scenario.startWithHeap(SMALL_HEAP_BYTES)) {
            CounterId lentId = scenario.getCounterId(THIRD, 0);
            HeldFrames frames = scenario.network.holdFrames(frame -> frame.isFromShardToShard(HOME, OWNER)
                    || (frame.isFromShardToShard(THIRD, OWNER)
                            && !frame.messages().isEmpty()));
            scenario.sendCall(INCREMENT, OWNER, lentId);
            frames.waitForFrames(1);
            for (int callIndex = 0; callIndex < 100; callIndex++) {
                long firstKey = 100L * callIndex;
                List<CounterId> counterIds = new ArrayList<>();
                IntStream.range(0, 60).forEach(index -> counterIds.add(scenario.getCounterId(OWNER, firstKey + index)));
                counterIds.add(lentId);
                scenario.sendPaddedCall(READ, HOME, counterIds, 0);
            }
            scenario.cluster.runFor(3 * Scenario.TIMEOUT_MS);

            assertTrue(scenario.getStatistics(HOME).parkedCallCount() > 0);
            assertEquals(
                    1,
                    scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(THIRD, 1))
                            .awaitCount());
        }
    }

    @Test
    void dropsAcquiresThatPrecedeFenceReplyAndRequestsThePendingOnesAgain() {
        try (Scenario scenario = Scenario.startWithHotBorrowers(SMALL_HEAP_BYTES)) {
            scenario.sendCall(READ, THIRD, scenario.getCounterId(OWNER, -1)).awaitResult();
            scenario.runForRoundTrip();
            HeldFrames replies = scenario.network.holdMessages(FenceReply.class);
            scenario.crashLeader(OWNER);
            replies.waitForFrames(1);
            int roundCount = 40;
            int callCount = 20;
            for (int round = 0; round < roundCount; round++) {
                sendCallsWithTwoOwners(scenario, HOME, round, callCount);
                scenario.cluster.runFor(3 * Scenario.TIMEOUT_MS);
            }
            DirectCall pendingCall = scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(OWNER, 0));
            scenario.runForRoundTrip();
            long acquireCount = scenario.network.findSentFrames(Acquire.class).stream()
                    .filter(frame -> frame.isFromShardToShard(HOME, OWNER))
                    .mapToLong(frame -> frame.messages().stream()
                            .filter(Acquire.class::isInstance)
                            .count())
                    .sum();
            assertTrue(acquireCount >= (roundCount - 1L) * callCount, "acquireCount=" + acquireCount);

            replies.dropFrames();
            assertEquals(1, pendingCall.awaitCount());
            assertReleased(scenario);
            // Each acquire that the owner has kept gets a grant.
            long grantCount = scenario.network.findSentFrames(Grant.class).stream()
                    .filter(frame -> frame.isFromShardToShard(OWNER, HOME))
                    .mapToLong(frame -> frame.messages().stream()
                            .filter(Grant.class::isInstance)
                            .count())
                    .sum();
            assertAtMost(acquireCount / 2, grantCount);
        }
    }

    /** Each call reads its own 60 rows of OWNER, and one row of THIRD. */
    private static void sendCallsWithTwoOwners(Scenario scenario, int homeShardId, int round, int callCount) {
        for (int callIndex = 0; callIndex < callCount; callIndex++) {
            long firstKey = 100L * (round * callCount + callIndex + 1);
            List<CounterId> counterIds = new ArrayList<>(List.of(scenario.getCounterId(THIRD, firstKey)));
            IntStream.range(0, 60).forEach(index -> counterIds.add(scenario.getCounterId(OWNER, firstKey + index)));
            scenario.sendPaddedCall(READ, homeShardId, counterIds, 0);
        }
    }

    @Test
    void refusesGrowthBeyondOwnersSpareMemoryAlthoughAllRowsAreGranted() {
        int rowMemoryBytes = 8 * MIB;
        try (Scenario scenario = Scenario.startWithRowMemory(rowMemoryBytes)) {
            List<DirectCall> increments = sendIncrements(scenario, CALL_COUNT);
            scenario.waitUntil(() -> increments.stream().allMatch(DirectCall::isAnswered));

            long callBytes = (long) ROWS_PER_CALL * ROW_BYTES;
            long storedBytes = callBytes
                    * increments.stream().filter(DirectCall::hasResult).count();
            assertAtMost(rowMemoryBytes + 2 * callBytes, storedBytes);
            assertTrue(storedBytes >= rowMemoryBytes - callBytes, "storedBytes=" + storedBytes);
            assertEquals(ErrorCode.OVERLOADED, increments.getLast().awaitError().code());
            assertReleased(scenario);
        }
    }

    @Test
    @ExpectedToFail(
            value = "an owner does not reserve the growth that it grants",
            withExceptions = AssertionFailedError.class)
    void refusesGrowthBeyondOwnersSpareMemoryBySeveralBorrowers() {
        assertGrowthWithinRowMemory(List.of(HOME, THIRD));
    }

    @Test
    @ExpectedToFail(
            value = "an owner's own calls can use the growth that it has granted",
            withExceptions = AssertionFailedError.class)
    void refusesGrowthBeyondOwnersSpareMemoryByBorrowerAndOwner() {
        assertGrowthWithinRowMemory(List.of(HOME, OWNER));
    }

    /** Each of writerShardIds in turn grows OWNER's rows, before any return arrives. */
    private static void assertGrowthWithinRowMemory(List<Integer> writerShardIds) {
        int rowMemoryBytes = 16 * MIB;
        try (Scenario scenario = Scenario.startWithRowMemory(rowMemoryBytes)) {
            HeldFrames returns = scenario.network.holdMessages(Return.class);
            List<DirectCall> increments = new ArrayList<>();
            for (int shardId : writerShardIds) {
                for (int index = 0; index < CALL_COUNT; index++) {
                    increments.add(scenario.sendPaddedCall(
                            INCREMENT, shardId, getRows(scenario, OWNER, increments.size()), ROW_BYTES));
                }
                scenario.runForRoundTrip();
            }
            returns.releaseFrames();
            scenario.waitUntil(() -> increments.stream().allMatch(DirectCall::isAnswered));

            long callBytes = (long) ROWS_PER_CALL * ROW_BYTES;
            // Each borrower may exceed its share by two calls.
            assertAtMost(
                    rowMemoryBytes + 4 * callBytes,
                    callBytes
                            * increments.stream().filter(DirectCall::hasResult).count());
        }
    }

    /** All shards borrow from each other, so each stream has grants, returns and acknowledgements behind one another. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void appliesEachContendedCallOnceDespiteLostFramesAndFailovers(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        try (Scenario scenario = Scenario.startWithHotBorrowers(seed % 2 == 0 ? MIB : 4 * MIB)) {
            List<CounterId> rows = Stream.of(HOME, OWNER, THIRD)
                    .flatMap(shardId -> scenario.getCounterIds(shardId, 0, 40).stream())
                    .toList();
            long[] expectedCounts = new long[rows.size()];
            List<DirectCall> calls = new ArrayList<>();
            for (int callIndex = 0; callIndex < 90; callIndex++) {
                int firstIndex = random.nextInt(rows.size());
                int stride = callIndex % 2 == 0 ? 1 : 7;
                int[] indexes = IntStream.range(0, random.nextInt(1, 16))
                        .map(index -> (firstIndex + stride * index) % rows.size())
                        .toArray();
                IntStream.of(indexes).forEach(index -> expectedCounts[index]++);
                calls.add(scenario.sendPaddedCall(
                        INCREMENT,
                        callIndex % 3,
                        IntStream.of(indexes).mapToObj(rows::get).toList(),
                        30_000));
            }
            HeldFrames lostFrames =
                    scenario.network.holdFrames(frame -> !frame.messages().isEmpty() && random.nextInt(10) == 0);
            for (int failoverCount = 0; failoverCount < 4; failoverCount++) {
                scenario.cluster.runFor(random.nextInt(20, 300));
                ReplicaHost leader = scenario.crashLeader(random.nextInt(3));
                leader.openReplica();
                scenario.cluster.runFor(random.nextInt(100));
                retryCalls(scenario, calls);
            }
            lostFrames.dropFrames();
            for (int roundCount = 0; roundCount < 20 && !calls.stream().allMatch(DirectCall::hasResult); roundCount++) {
                retryCalls(scenario, calls);
                scenario.cluster.runFor(1_000);
            }

            calls.forEach(DirectCall::awaitResult);
            for (int index = 0; index < rows.size(); index++) {
                assertEquals(
                        expectedCounts[index],
                        scenario.sendCall(READ, HOME, rows.get(index)).awaitCount());
            }
            assertReleased(scenario);
        }
    }

    private static void retryCalls(Scenario scenario, List<DirectCall> calls) {
        for (int index = 0; index < calls.size(); index++) {
            if (!calls.get(index).hasResult()) {
                calls.set(index, calls.get(index).sendTo(scenario.getLeader(index % 3)));
            }
        }
    }

    private static List<CounterId> getRows(Scenario scenario, int shardId, int callIndex) {
        return scenario.getCounterIds(shardId, (long) callIndex * ROWS_PER_CALL, ROWS_PER_CALL);
    }

    private static void storeRows(Scenario scenario, int shardId) {
        for (int callIndex = 0; callIndex < CALL_COUNT; callIndex++) {
            scenario.sendPaddedCall(INCREMENT, shardId, getRows(scenario, shardId, callIndex), ROW_BYTES)
                    .awaitResult();
        }
    }

    /** Reads rows of OWNER. */
    private static List<DirectCall> sendReads(Scenario scenario, int homeShardId, int startIndex, int endIndex) {
        return IntStream.range(startIndex, endIndex)
                .mapToObj(
                        callIndex -> scenario.sendPaddedCall(READ, homeShardId, getRows(scenario, OWNER, callIndex), 0))
                .toList();
    }

    /** Has HOME write rows of OWNER. All calls request their rows before the first returns any. */
    private static List<DirectCall> sendIncrements(Scenario scenario, int callCount) {
        HeldFrames grants = scenario.network.holdMessages(Grant.class);
        List<DirectCall> calls = IntStream.range(0, callCount)
                .mapToObj(callIndex ->
                        scenario.sendPaddedCall(INCREMENT, HOME, getRows(scenario, OWNER, callIndex), ROW_BYTES))
                .toList();
        scenario.runForRoundTrip();
        grants.releaseFrames();
        return calls;
    }

    private static long countSentBytes(Scenario scenario, Class<? extends LinkMessage> type) {
        return scenario.network.findSentSegments(type).stream()
                .mapToLong(frame -> frame.bytes().length)
                .sum();
    }

    private static long getUsedBytes(Scenario scenario, int shardId, HeapPool pool) {
        return scenario.getLeader(shardId).getNode().getHeapBudget().getUsedBytes(pool);
    }

    private static void assertCounts(long expectedCount, List<DirectCall> calls) {
        calls.forEach(call -> assertEquals(Collections.nCopies(ROWS_PER_CALL, expectedCount), call.awaitCounts()));
    }

    private static void assertAtMost(long maxBytes, long byteCount) {
        assertTrue(byteCount > 0 && byteCount <= maxBytes, "byteCount=" + byteCount + " is outside 1.." + maxBytes);
    }

    /** Checks that all loans end, and that no account leaks. Accounts report their bytes in steps. */
    private static void assertReleased(Scenario scenario) {
        scenario.checkConvergence();
        scenario.cluster.runFor(2_000);
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            for (HeapPool pool : List.of(HeapPool.LINK_SENDS, HeapPool.LINK_RECEIVES, HeapPool.BORROWED_ROWS)) {
                long usedBytes = node.getHeapBudget().getUsedBytes(pool);
                assertTrue(
                        Math.abs(usedBytes) <= node.getHeapBudget().getLimitBytes(pool) / 128,
                        node + " has usedBytes=" + usedBytes + " in " + pool);
            }
        }
    }
}
