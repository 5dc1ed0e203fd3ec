package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.DELETE;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.loan.LoanMessage;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import io.hotshard.testkit.SimulatedConsumer.RowChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The change feed of a partition whose rows are lent. A commit is described by the types and keys of its changes. */
final class FeedLoanScenarioTest extends EarlyGrantScenario {
    private static final int BUFFER_BYTES = 1024;
    private static final int READ_DURATION_MS = 1_500;
    private static final int MANY_PARTITION_COUNT = 65;

    private final CounterId receipt = scenario.getCounterId(OWNER, 1);

    @ParameterizedTest(name = "restarts={0}")
    @ValueSource(booleans = {false, true})
    void deliversLaterChangesOfAPartitionWithTheReturn(boolean restarts) {
        SimulatedConsumer consumer = startConsumer();
        CounterId neighbor = new CounterId(Scenario.getNeighborId(counter.partitionId(), 1), 0);
        HeldFrames returns = incrementWithoutReturn();
        sendIncrement(OWNER, receipt, neighbor).awaitResult();
        scenario.sendCall(DELETE, OWNER, receipt).awaitResult();
        readPages(consumer, restarts);
        assertEquals(List.of(), listCommits(consumer, counter));

        returns.releaseFrames();
        readPages(consumer, restarts);

        assertEquals(List.of("PUT 1, DELETE 1, PUT 0"), listCommits(consumer, counter));
        assertEquals(List.of("PUT 0"), listCommits(consumer, neighbor));
        assertEquals(List.of(), consumer.getCursor().replayStarts());
    }

    @Test
    void withholdsChangesAcrossFailoversOfBothShards() {
        SimulatedConsumer consumer = startConsumer();
        HeldFrames returns = incrementWithoutReturn();
        scenario.crashLeader(OWNER);
        scenario.crashLeader(HOME);
        sendIncrement(OWNER, receipt).awaitResult();
        readPages(consumer, true);

        returns.dropFrames();
        readPages(consumer, true);
        readPages(consumer, false);

        assertEquals(List.of("PUT 1, PUT 0"), listCommits(consumer, counter));
    }

    @ParameterizedTest(name = "restarts={0}")
    @ValueSource(booleans = {false, true})
    void withholdsChangesWhileALoanRecordIsLost(boolean restarts) {
        SimulatedConsumer consumer = startConsumer();
        openEpoch(HOME, OWNER);
        HeldFrames returns = network.holdMessages(LoanMessage.Return.class);
        loseOwnerBatches(() -> assertTrue(sendIncrement(HOME, counter).hasResult()));
        HeldFrames fenceReplies = holdLinkFrames(HOME, OWNER);
        scenario.sendCall(Cells.EDIT_CELLS, OWNER, Cells.Operation.INCREMENT.onKey(1))
                .awaitResult();
        readPages(consumer, restarts);
        assertEquals(List.of(HOME), getEarlyGrants(OWNER).awaitedShardIds());

        fenceReplies.dropFrames();
        returns.dropFrames();
        readPages(consumer, restarts);
        readPages(consumer, false);

        assertEquals(List.of("PUT 1, PUT 0"), listCommits(consumer, counter));
    }

    @Test
    void neitherStartsNorEndsBeforeAnAcknowledgedChangeHasReturned() {
        SimulatedConsumer resumed = startConsumer();
        HeldFrames returns = incrementWithoutReturn();
        sendIncrement(THIRD, scenario.getCounterId(THIRD, 0));
        SimulatedConsumer snapshot = new SimulatedConsumer(scenario.cluster, new SplittableRandom(2), null, true);
        List.of(resumed, snapshot).forEach(consumer -> consumer.restartProcess(false, true, BUFFER_BYTES));
        scenario.cluster.runFor(5_000);
        assertFalse(snapshot.storePage());
        assertTrue(resumed.storePage() && !resumed.hasEnded());
        assertEquals(List.of("PUT 0"), listCommits(resumed, scenario.getCounterId(THIRD, 0)));
        assertTrue(snapshot.describeWait().contains("lent to shardIds=[0]"), snapshot::describeWait);

        returns.releaseFrames();
        List.of(resumed, snapshot)
                .forEach(consumer -> scenario.waitUntil(() -> consumer.storePage() && consumer.hasEnded()));

        assertEquals(List.of("PUT 0"), listCommits(resumed, counter));
        assertEquals(List.of("SNAPSHOT 0"), listCommits(snapshot, counter));
    }

    @ParameterizedTest(name = "restarts={0}")
    @ValueSource(booleans = {false, true})
    void withholdsTheSnapshotOfAPartitionWithItsChanges(boolean restarts) {
        SimulatedConsumer consumer = startConsumer();
        consumer.stopProcess();
        consumer.setCursor(consumer.getCursor().restartSnapshot());
        HeldFrames returns = incrementWithoutReturn();
        sendIncrement(OWNER, receipt).awaitResult();
        consumer.restartProcess(false, false, BUFFER_BYTES);
        readPages(consumer, restarts);
        assertEquals(List.of(), listCommits(consumer, counter));

        returns.releaseFrames();
        readPages(consumer, false);

        assertEquals(List.of("PUT 1, SNAPSHOT 1, PUT 0"), listCommits(consumer, counter));
    }

    /** The scan finds no row of the partition, although receipt exists as long as its deletion is withheld. */
    @ParameterizedTest(name = "restarts={0}")
    @ValueSource(booleans = {false, true})
    void endsNoSnapshotThatLacksARowWhoseDeletionIsWithheld(boolean restarts) {
        sendIncrement(OWNER, receipt).awaitResult();
        SimulatedConsumer consumer = startConsumer();
        consumer.stopProcess();
        consumer.setCursor(consumer.getCursor().restartSnapshot());
        HeldFrames returns = incrementWithoutReturn();
        scenario.sendCall(DELETE, OWNER, receipt).awaitResult();
        // The follower that serves the scan applies the deletion.
        scenario.cluster.runFor(100);
        consumer.restartProcess(false, false, BUFFER_BYTES);
        readPages(consumer, restarts);
        assertFalse(consumer.getCursor().ranges().stream().allMatch(range -> range.snapshotKey() == null));

        returns.releaseFrames();
        readPages(consumer, false);

        assertTrue(consumer.getCursor().ranges().stream().allMatch(range -> range.snapshotKey() == null));
        assertEquals(List.of("DELETE 1, PUT 0"), listCommits(consumer, counter));
    }

    @ParameterizedTest(name = "restarts={0}")
    @ValueSource(booleans = {false, true})
    void deliversACommitThatExceedsTheBufferInParts(boolean restarts) {
        SimulatedConsumer consumer = startConsumer();
        HeldFrames returns = withholdOversizedCommit();
        readPages(consumer, restarts);

        returns.releaseFrames();
        scenario.cluster.runFor(200);
        consumer.storePage();
        readPages(consumer, restarts);
        readPages(consumer, false);

        assertEquals(List.of("PUT 1, ".repeat(40) + "PUT 0"), listCommits(consumer, counter));
        assertEquals(1, consumer.getPartialPageCount());
    }

    @Test
    @ExpectedToFail("all changes that a loan has withheld form one commit")
    void deliversWithheldTransactionsInSeveralCommits() {
        SimulatedConsumer consumer = startConsumer();
        HeldFrames returns = withholdOversizedCommit();
        readPages(consumer, false);

        returns.releaseFrames();
        readPages(consumer, false);
        readPages(consumer, false);

        List<String> commits = listCommits(consumer, counter);
        assertTrue(commits.size() > 1, commits::toString);
    }

    @Test
    void pausesAWithheldSnapshotInsteadOfDiscardingIt() {
        int rowCount = 100;
        for (CounterId row : scenario.getCounterIds(OWNER, 2, rowCount)) {
            scenario.sendPaddedCall(INCREMENT, OWNER, List.of(row), BUFFER_BYTES / 4)
                    .awaitResult();
        }
        SimulatedConsumer consumer = startConsumer();
        consumer.stopProcess();
        consumer.setCursor(consumer.getCursor().restartSnapshot());
        HeldFrames returns = incrementWithoutReturn();
        sendIncrement(OWNER, receipt).awaitResult();
        consumer.restartProcess(false, false, BUFFER_BYTES);
        readPages(consumer, false);

        returns.releaseFrames();
        readPages(consumer, false);
        readPages(consumer, false);

        String firstCommit = listCommits(consumer, counter).getFirst();
        assertTrue(firstCommit.matches("PUT 1, (SNAPSHOT \\d+, ){8,}PUT 0.*"), firstCommit);
        assertEquals(0, consumer.getPartialPageCount());
        assertEquals(
                rowCount,
                consumer.getChangesByHash().values().stream()
                        .flatMap(List::stream)
                        .filter(change -> change.key().firstKey() >= 2)
                        .count());
    }

    @Test
    void continuesWithOtherShardsIfTheOwnerFailsWithinACommit() {
        SimulatedConsumer consumer = startConsumer();
        HeldFrames returns = withholdOversizedCommit();
        readPages(consumer, false);
        returns.releaseFrames();
        scenario.waitUntil(() -> consumer.storePage() && consumer.hasPartialPage());
        scenario.getHosts(OWNER).forEach(ReplicaHost::closeReplica);
        CounterId otherCounter = scenario.getCounterId(THIRD, 0);
        sendIncrement(THIRD, otherCounter).awaitResult();

        for (int round = 0; round < 6; round++) {
            readPages(consumer, false);
        }
        assertEquals(List.of("PUT 0"), listCommits(consumer, otherCounter));
        assertEquals(List.of(), listCommits(consumer, counter));

        restartOwnerReplicas();
        scenario.waitUntil(
                () -> consumer.storePage() && !listCommits(consumer, counter).isEmpty());
        assertEquals(List.of("PUT 1, ".repeat(40) + "PUT 0"), listCommits(consumer, counter));
        assertEquals(List.of("PUT 0"), listCommits(consumer, otherCounter));
    }

    @Test
    void deliversACommitDuringWhichTheOwnerFailsAgainAndAgain() {
        SimulatedConsumer consumer = startConsumer();
        HeldFrames returns = withholdOversizedCommit();
        readPages(consumer, false);
        returns.releaseFrames();
        scenario.waitUntil(() -> consumer.storePage() && consumer.hasPartialPage());

        for (int outageCount = 0;
                outageCount < 30 && listCommits(consumer, counter).isEmpty();
                outageCount++) {
            scenario.getHosts(OWNER).forEach(ReplicaHost::closeReplica);
            for (int round = 0; round < 5; round++) {
                readPages(consumer, false);
            }
            restartOwnerReplicas();
            for (int timeMs = 0; timeMs < 100; timeMs += 10) {
                scenario.cluster.runFor(10);
                consumer.storePage();
            }
        }

        assertEquals(List.of("PUT 1, ".repeat(40) + "PUT 0"), listCommits(consumer, counter));
    }

    @Test
    void reportsWithheldChangesTogetherWithAnUnreadableBorrower() {
        SimulatedConsumer consumer = startConsumer();
        incrementWithoutReturn();
        scenario.getHosts(HOME).forEach(ReplicaHost::closeReplica);
        scenario.cluster.runFor(10_000);
        assertFalse(consumer.listUnreadableShards().getFirst().hasWithheldChanges());

        sendIncrement(OWNER, receipt).awaitResult();
        scenario.cluster.runFor(10_000);

        assertTrue(consumer.listUnreadableShards().getFirst().hasWithheldChanges());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reportsWithheldChangesOfAnUnreadableOwnerIfTheLoanWasOverdue(boolean isOverdue) {
        SimulatedConsumer consumer = startConsumer();
        incrementWithoutReturn();
        scenario.getHosts(HOME).forEach(ReplicaHost::closeReplica);
        sendIncrement(OWNER, receipt).awaitResult();
        scenario.cluster.runFor(isOverdue ? 10_000 : 1_000);

        scenario.getHosts(OWNER).forEach(ReplicaHost::closeReplica);
        scenario.cluster.runFor(20_000);

        assertEquals(isOverdue, consumer.listUnreadableShards().getFirst().hasWithheldChanges());
    }

    @Test
    void continuesWithFewerTablesWhileChangesAreWithheld() {
        SimulatedConsumer consumer = startConsumer();
        HeldFrames returns = incrementWithoutReturn();
        scenario.sendCall(Cells.EDIT_CELLS, OWNER, Cells.Operation.INCREMENT.onKey(1))
                .awaitResult();
        readPages(consumer, false);

        consumer.omitTable(COUNTERS.getId());
        readPages(consumer, true);
        returns.releaseFrames();
        readPages(consumer, true);

        assertEquals(List.of("PUT 1"), listCommits(consumer, counter));
    }

    @Test
    void asksForNoLoanOfAnOmittedTableIfOnlyThatHasWithheldChanges() {
        SimulatedConsumer consumer = startConsumer();
        incrementWithoutReturn();
        sendIncrement(OWNER, receipt).awaitResult();
        readPages(consumer, false);
        assertEquals(1, consumer.getCursor().replayStarts().size());

        consumer.omitTable(COUNTERS.getId());
        scenario.sendCall(Cells.EDIT_CELLS, OWNER, Cells.Operation.INCREMENT.onKey(1))
                .awaitResult();
        consumer.restartProcess(false, false, BUFFER_BYTES);
        readPages(consumer, false);

        assertEquals(List.of("PUT 1"), listCommits(consumer, counter));
        assertFalse(consumer.getCursor().loanTableIds().get(COUNTERS.getId()));
    }

    @Test
    void asksForNoLoanOfAnOmittedTableThatWithholdsAnotherTablesChanges() {
        SimulatedConsumer consumer = startConsumer();
        incrementWithoutReturn();
        scenario.sendCall(Cells.EDIT_CELLS, OWNER, Cells.Operation.INCREMENT.onKey(1))
                .awaitResult();
        readPages(consumer, false);

        consumer.omitTable(COUNTERS.getId());
        readPages(consumer, true);

        assertFalse(consumer.getCursor().loanTableIds().get(COUNTERS.getId()));
        assertEquals(List.of("PUT 1"), listCommits(consumer, counter));
    }

    @Test
    @ExpectedToFail("A cursor lists at most 64 partitions, and only the omitted table's loans show the others")
    void asksForNoLoanOfAnOmittedTableThatWithholdsManyPartitions() {
        network.holdMessages(LoanMessage.Return.class);
        SimulatedConsumer consumer = omitTableThatWithholdsManyPartitions();

        assertFalse(consumer.getCursor().loanTableIds().get(COUNTERS.getId()));
    }

    @Test
    void deliversMoreWithheldPartitionsThanACursorLists() {
        HeldFrames returns = network.holdMessages(LoanMessage.Return.class);
        SimulatedConsumer consumer = omitTableThatWithholdsManyPartitions();

        returns.releaseFrames();
        readPages(consumer, true);

        assertEquals(MANY_PARTITION_COUNT, consumer.getChangesByHash().size());
        consumer.getChangesByHash().values().forEach(changes -> assertEquals(1, changes.size()));
    }

    private SimulatedConsumer omitTableThatWithholdsManyPartitions() {
        SimulatedConsumer consumer = startConsumer();
        CounterId[] rows = LongStream.range(0, MANY_PARTITION_COUNT)
                .mapToObj(distance -> new CounterId(Scenario.getNeighborId(counter.partitionId(), distance), 0))
                .toArray(CounterId[]::new);
        sendIncrement(HOME, Arrays.copyOfRange(rows, 1, rows.length)).awaitResult();
        sendIncrement(THIRD, rows[0]).awaitResult();
        for (CounterId row : rows) {
            var command =
                    new CounterApplication.Command(row.partitionId(), List.of(Cells.Operation.INCREMENT.onKey(1)), "");
            new DirectCall(scenario.cluster, Cells.EDIT_CELLS, command, scenario.createRequestId(0))
                    .sendTo(scenario.getLeader(OWNER))
                    .awaitResult();
        }
        readPages(consumer, false);
        consumer.omitTable(COUNTERS.getId());
        readPages(consumer, true);
        return consumer;
    }

    @Test
    void waitsForNoLoanOfAnotherTable() {
        incrementWithoutReturn();
        SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, new SplittableRandom(1), null, false);
        consumer.omitTable(COUNTERS.getId());
        consumer.restartProcess(false, false, BUFFER_BYTES);
        scenario.waitUntil(consumer::storePage);

        scenario.sendCall(Cells.EDIT_CELLS, OWNER, Cells.Operation.INCREMENT.onKey(1))
                .awaitResult();
        readPages(consumer, false);

        assertEquals(List.of("PUT 1"), listCommits(consumer, counter));
    }

    @Test
    void releasesChangesAtAnUnchangedReturnThatLetsTheRangeMove() {
        SimulatedConsumer consumer = startConsumer();
        HeldFrames returns = network.holdMessages(LoanMessage.Return.class);
        scenario.sendCall(READ, HOME, counter).awaitResult();
        sendIncrement(OWNER, receipt).awaitResult();
        readPages(consumer, false);
        ShardRange range = startMove(OWNER, THIRD);
        scenario.runForRoundTrip();

        returns.releaseFrames();
        scenario.waitUntil(() -> isMoved(range));
        scenario.createCall(INCREMENT, OWNER, counter)
                .sendTo(scenario.getLeader(THIRD))
                .awaitResult();
        readPages(consumer, true);

        assertEquals(List.of("PUT 1", "PUT 0"), listCommits(consumer, counter));
    }

    /** Both borrowers need the first row, and each call another one too. So the partition always has a loan, except in a gap. */
    @Test
    void deliversChangesWhileLoansAlwaysOverlap() {
        SimulatedConsumer consumer = startConsumer();
        consumer.restartProcess(false, false, 1024 * BUFFER_BYTES);
        List<DirectCall> calls = new ArrayList<>();
        List<Long> replayIndexes = new ArrayList<>();
        for (int round = 0; round < 4; round++) {
            int commitCount = listCommits(consumer, counter).size();
            for (int timeMs = 0; timeMs < 1_000; timeMs++) {
                for (int borrowerShardId : List.of(HOME, THIRD)) {
                    calls.add(scenario.sendCall(
                            INCREMENT, borrowerShardId, counter, scenario.getCounterId(OWNER, 1 + calls.size())));
                }
                scenario.cluster.runFor(1);
                consumer.storePage();
            }
            assertNotEquals(commitCount, listCommits(consumer, counter).size(), "round=" + round);
            consumer.getCursor().replayStarts().forEach(start -> replayIndexes.add(start.logIndex()));
        }
        assertEquals(
                LongStream.rangeClosed(1, calls.size()).boxed().toList(),
                calls.stream()
                        .map(call -> call.awaitCounts().getFirst())
                        .sorted()
                        .toList());
        assertTrue(Collections.min(replayIndexes) < Collections.max(replayIndexes), replayIndexes::toString);

        for (FeedState state : consumer.listStates(0)) {
            List<CounterApplication.Counter> rows = state.tables().exportTable(COUNTERS);
            assertEquals(rows.size() - 1, rows.getFirst().count());
        }
    }

    @Test
    void lendsFreeRowsAfterTheOutagesOfTwoBorrowersOverlap() {
        HeldFrames homeReturns = holdReturns(HOME);
        sendIncrement(HOME, counter).awaitResult();
        scenario.cluster.runFor(1_000);
        holdReturns(THIRD);
        sendIncrement(THIRD, receipt).awaitResult();
        scenario.cluster.runFor(1_000);
        homeReturns.releaseFrames();

        for (int key = 2; key < 50; key++) {
            DirectCall call = sendIncrement(HOME, scenario.getCounterId(OWNER, key));
            scenario.cluster.runFor(200);
            assertTrue(call.hasResult(), "key=" + key);
        }
    }

    private HeldFrames holdReturns(int borrowerShardId) {
        return network.holdFrames(frame ->
                frame.isFromShardToShard(borrowerShardId, OWNER) && frame.hasMessage(LoanMessage.Return.class));
    }

    /** Returns the frames that keep OWNER from getting an acknowledged increment of counter. */
    private HeldFrames incrementWithoutReturn() {
        HeldFrames returns = network.holdMessages(LoanMessage.Return.class);
        sendIncrement(HOME, counter).awaitResult();
        return returns;
    }

    /** Does the same, and then writes receipt 40 times, which exceeds the consumer's limit on withheld changes. */
    private HeldFrames withholdOversizedCommit() {
        HeldFrames returns = incrementWithoutReturn();
        for (int count = 0; count < 40; count++) {
            scenario.sendPaddedCall(INCREMENT, OWNER, List.of(receipt), BUFFER_BYTES)
                    .awaitResult();
        }
        return returns;
    }

    private SimulatedConsumer startConsumer() {
        SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, new SplittableRandom(1), null, false);
        consumer.restartProcess(false, false, BUFFER_BYTES);
        scenario.waitUntil(consumer::storePage);
        return consumer;
    }

    /** If restarts, the consumer also continues from its stored cursor three times. */
    private void readPages(SimulatedConsumer consumer, boolean restarts) {
        for (int timeMs = 0; timeMs < READ_DURATION_MS; timeMs += 10) {
            if (restarts && timeMs % (READ_DURATION_MS / 3) == 0) {
                consumer.restartProcess(false, false, BUFFER_BYTES);
            }
            scenario.cluster.runFor(10);
            consumer.storePage();
        }
    }

    private static List<String> listCommits(SimulatedConsumer consumer, CounterId row) {
        return List.copyOf(
                consumer.getChangesByHash().getOrDefault(PARTITION.hashPartition(row.partitionId()), List.of()).stream()
                        .collect(Collectors.groupingBy(
                                RowChange::commitId,
                                TreeMap::new,
                                Collectors.mapping(
                                        change -> change.type() + " "
                                                + change.key().firstKey(),
                                        Collectors.joining(", "))))
                        .values());
    }
}
