package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Table;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.client.core.UnreadableShard;
import io.hotshard.cluster.ChangeRetention;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.move.MoveMessage;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.ChangeMessage;
import io.hotshard.protocol.feed.ChangeReader;
import io.hotshard.protocol.feed.RangeCursor;
import io.hotshard.protocol.feed.SourceCost;
import io.hotshard.replication.Members;
import io.hotshard.replication.MembershipStatus;
import io.hotshard.storage.log.RetainedLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Requests of the change feed to single replicas. */
final class ChangeFeedScenarioTest {
    private static final int KIB = 1024;

    @AutoClose
    private final Scenario scenario = Scenario.startWithChangeRetention(new ChangeRetention(60_000, Long.MAX_VALUE));

    private final CounterApplication.CounterId counter = scenario.getCounterId(HOME, 0);

    @Test
    void deliversNoSnapshotRowThatALeaderUndoes() {
        RangeCursor cursor = locatePresent(true);
        ReplicaHost leader = scenario.getLeader(HOME);
        ScriptedNetwork.HeldFrames frames = scenario.isolateHomeLeader();
        scenario.sendCall(INCREMENT, HOME, counter);
        scenario.runForRoundTrip();
        List<ChangeMessage> replies = sendRequest(leader, createRead(cursor, SourceCost.LEADER));
        scenario.waitForSuccessor(leader);
        frames.dropFrames();

        assertEquals(
                0,
                assertInstanceOf(ChangeMessage.Page.class, awaitReply(replies)).changes().length);
    }

    @Test
    void restartsNoReplicaAfterABriefReadFault() throws IOException {
        RangeCursor cursor = locatePresent(false);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        scenario.cluster.runFor(3_000);
        ReplicaHost follower = scenario.getHosts(HOME).getLast();
        int openCount = follower.getOpenCount();
        follower.failReads("log-");
        List<ChangeMessage> replies = sendRequest(follower, createRead(cursor, SourceCost.FOLLOWER));
        scenario.cluster.runFor(2_000);
        follower.getFiles().cancelReadFailures();

        assertEquals(openCount, follower.getOpenCount());
        assertTrue(
                assertInstanceOf(ChangeMessage.Page.class, awaitReply(replies)).changes().length > 0);
    }

    @Test
    void replacesLogFilesThatTheFeedCannotRead() throws IOException {
        RangeCursor cursor = locatePresent(false);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        scenario.cluster.runFor(3_000);
        ReplicaHost follower = scenario.getHosts(HOME).getLast();
        int openCount = follower.getOpenCount();
        follower.failReads(follower.getFiles().listFiles().stream()
                .filter(name -> name.startsWith("log-"))
                .sorted()
                .findFirst()
                .orElseThrow());
        sendRequest(follower, createRead(cursor, SourceCost.FOLLOWER));
        scenario.cluster.runFor(15_000);
        assertEquals(openCount, follower.getOpenCount());

        scenario.cluster.restartAfterPowerLoss();
        scenario.cluster.runFor(10_000);

        assertTrue(scenario.cluster.isHealthy(), scenario.cluster::describeShards);
    }

    @Test
    void refusesReadsWithoutExpiringTheCursorWhileRetainedFilesAreUnreadable() throws IOException {
        RangeCursor cursor = locatePresent(false);
        overwriteRow(300);
        ReplicaHost follower = scenario.getHosts(HOME).getLast();
        int openCount = follower.getOpenCount();
        follower.failReads("retained-");

        var refusal = assertInstanceOf(ChangeMessage.Failure.class, readPage(follower, cursor, SourceCost.FOLLOWER));
        assertEquals(ErrorCode.UNAVAILABLE, refusal.error().code());
        follower.getFiles().cancelReadFailures();

        var page = assertInstanceOf(ChangeMessage.Page.class, readPage(follower, cursor, SourceCost.FOLLOWER));
        assertTrue(page.changes().length > 0);
        assertEquals(openCount, follower.getOpenCount());
    }

    @Test
    void reportsNoLossBecauseOfBatchesThatADeposedLeaderCannotCommit() {
        RangeCursor cursor = locatePresent(false);
        ReplicaHost leader = scenario.getLeader(HOME);
        ScriptedNetwork.HeldFrames frames = scenario.isolateHomeLeader();
        scenario.sendCall(INCREMENT, HOME, counter);
        scenario.waitForSuccessor(leader);
        long appliedIndex = leader.findStatus().replica().appliedIndex();
        assertEquals(cursor.logIndex() + 1, appliedIndex);

        // At that index, the successor has an entry without a batch. Another log could have a batch of a later term.
        for (HistoryPosition position :
                List.of(cursor.position(), locatePresent(false).position())) {
            ChangeMessage reply = readPage(leader, cursor.withPosition(appliedIndex, position), SourceCost.LEADER);
            CallError error =
                    assertInstanceOf(ChangeMessage.Failure.class, reply).error();
            assertEquals(ErrorCode.UNAVAILABLE, error.code(), error::message);
        }
        frames.dropFrames();
    }

    @Test
    void scansNoRowsThatAreAheadOfTheReplay() {
        for (int key = 1; key <= 200; key++) {
            scenario.sendPaddedCall(INCREMENT, HOME, List.of(scenario.getCounterId(HOME, -key)), KIB)
                    .awaitResult();
        }
        Map<Long, RangeCursor> cursorsByIndex = new HashMap<>();
        for (int count = 0; count < 500; count++) {
            scenario.sendPaddedCall(INCREMENT, HOME, List.of(counter), KIB).awaitResult();
            RangeCursor cursor = locatePresent(true);
            cursorsByIndex.put(cursor.logIndex(), cursor);
        }
        ReplicaHost follower = scenario.getHosts(HOME).getLast();
        follower.closeReplica();
        follower.setReadDelayNs(200 * EventQueue.MS);
        follower.openReplica();
        scenario.waitUntil(() ->
                follower.findStatus() != null && follower.findStatus().replica().verified());
        RangeCursor cursor = cursorsByIndex.get(follower.findStatus().replica().appliedIndex());

        ChangeMessage reply = readPage(follower, cursor, SourceCost.FOLLOWER);

        String message =
                assertInstanceOf(ChangeMessage.Failure.class, reply).error().message();
        assertTrue(message.contains("checkpoint's end"), message);
    }

    @Test
    void deliversAWriteInTheActivationBatchAndNoneOfTheMove() {
        SimulatedConsumer consumer = startConsumer();
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        ScriptedNetwork.HeldFrames activations = scenario.network.holdMessages(MoveMessage.Activate.class);
        ShardRange range = locatePresent(false).range().withShardId(THIRD);
        scenario.getLeader(HOME).deliverInput(replica -> replica.startMove(range));
        scenario.waitUntil(() ->
                !scenario.network.findSentFrames(MoveMessage.Activate.class).isEmpty());
        ScriptedNetwork.PeerFrame activation =
                scenario.network.findSentFrames(MoveMessage.Activate.class).getFirst();

        scenario.getLeader(THIRD).findReplica().receivePeerFrame(activation.senderNodeId(), activation.bytes());
        scenario.createCall(INCREMENT, HOME, counter)
                .sendTo(scenario.getLeader(THIRD))
                .awaitResult();
        activations.dropFrames();

        assertEquals(2, countChangesUntilIdle(consumer));
    }

    @Test
    void followsAMoveWhoseActivationBatchFollowsAMembershipEntry() {
        SimulatedConsumer consumer = startConsumer();
        ScriptedNetwork.HeldFrames activations = scenario.network.holdMessages(MoveMessage.Activate.class);
        ShardRange range = locatePresent(false).range().withShardId(THIRD);
        scenario.getLeader(HOME).deliverInput(replica -> replica.startMove(range));
        scenario.waitUntil(() ->
                !scenario.network.findSentFrames(MoveMessage.Activate.class).isEmpty());
        scenario.cluster.runFor(100);
        ScriptedNetwork.PeerFrame activation =
                scenario.network.findSentFrames(MoveMessage.Activate.class).getFirst();
        ReplicaHost destination = scenario.getLeader(THIRD);
        MembershipStatus membership = destination.findStatus().replica().membership();

        // A full pipeline keeps the activation batch open.
        ScriptedNetwork.HeldFrames appends = scenario.isolateLeader(THIRD);
        int callCount = 6;
        for (int count = 0; count < callCount; count++) {
            scenario.sendCall(INCREMENT, THIRD, scenario.getCounterId(THIRD, count));
            scenario.cluster.runFor(10);
        }
        destination.deliverInput(replica -> {
            replica.receivePeerFrame(activation.senderNodeId(), activation.bytes());
            assertTrue(replica.changeMembership(
                    membership.committedVersion() + 1, Members.createWithoutArbiters(membership.dataNodeIds())));
        });
        scenario.cluster.runFor(10);
        appends.releaseFrames();
        scenario.createCall(INCREMENT, HOME, counter).sendTo(destination).awaitResult();
        activations.dropFrames();

        // Each page then has one entry, as it does at the end of a retained file.
        consumer.restartProcess(false, true, 1);
        scenario.waitUntil(() -> consumer.storePage() && consumer.hasEnded());
        assertEquals(callCount + 1, countChanges(consumer));
    }

    @Test
    void followsAMoveAfterHundredsOfLaterArrivals() {
        SimulatedConsumer consumer = startConsumer();
        ShardRange range = locatePresent(false).range();
        moveRange(HOME, range.withShardId(THIRD));
        scenario.createCall(INCREMENT, HOME, counter)
                .sendTo(scenario.getLeader(THIRD))
                .awaitResult();
        long firstHash = locatePresent(OWNER, false).range().firstHash();
        for (long hash = firstHash; hash < firstHash + 260; hash++) {
            moveRange(OWNER, new ShardRange(hash, hash, THIRD));
        }

        assertEquals(1, countChangesUntilIdle(consumer));
    }

    @Test
    void deliversAPutOnceIfItsRowReturnsToTheCache() {
        // The cache samples only every 17th read of a cold table.
        for (int count = 0; count < 100; count++) {
            scenario.sendCall(Cells.EDIT_CELLS, HOME, Cells.Operation.INCREMENT.onKey(0))
                    .awaitResult();
        }
        SimulatedConsumer consumer = startConsumer();

        // The stall puts the calls in one batch.
        scenario.getLeader(HOME).deliverInput(replica -> replica.stallExecutor(2));
        DirectCall call = scenario.sendCall(
                Cells.EDIT_CELLS, HOME, Cells.Operation.DELETE.onKey(0), Cells.Operation.INCREMENT.onKey(0));
        for (int count = 0; count < 5; count++) {
            scenario.sendCall(Cells.EDIT_CELLS, HOME, Cells.Operation.GET.onKey(0));
        }
        call.awaitResult();

        assertEquals(1, countChangesUntilIdle(consumer));
    }

    @Test
    void refusesTheCursorOfAnotherCluster() {
        SimulatedConsumer consumer = startConsumer();
        consumer.setClusterId(new UUID(2, 2));

        HotshardException error = assertThrows(HotshardException.class, () -> countChangesUntilIdle(consumer));
        assertEquals(ErrorCode.HISTORY_LOST, error.getErrorCode());
    }

    @Test
    void hotNodeAndLeaderServeOnlyAsALastResort() {
        RangeCursor cursor = locatePresent(false);
        ReplicaHost leader = scenario.getLeader(HOME);
        assertInstanceOf(ChangeMessage.CostRefusal.class, readPage(leader, cursor, SourceCost.FOLLOWER));
        assertInstanceOf(ChangeMessage.Page.class, readPage(leader, cursor, SourceCost.LEADER));

        scenario.getHosts(HOME).forEach(host -> host.findReplica().watchNodeLoad(() -> 80_000));
        assertInstanceOf(ChangeMessage.CostRefusal.class, readPage(leader, cursor, SourceCost.LEADER));
        SimulatedConsumer consumer = startConsumer();
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        assertEquals(1, countChangesUntilIdle(consumer));
    }

    @Test
    void readsFromTheLeastLoadedOfBusyNodes() {
        List<ReplicaHost> hosts = scenario.getHosts(HOME);
        hosts.forEach(host -> host.findReplica().watchNodeLoad(() -> host == hosts.getLast() ? 25_000 : 100_000));
        SimulatedConsumer consumer = startConsumer();
        consumer.restartProcess(false, false, KIB * KIB);
        List<Long> initialPageCounts = listPageCounts(hosts);

        for (int count = 0; count < 120; count++) {
            scenario.sendCall(INCREMENT, HOME, counter);
            scenario.cluster.runFor(100);
            consumer.storePage();
        }

        assertEquals(initialPageCounts.subList(0, 2), listPageCounts(hosts).subList(0, 2));
        assertTrue(listPageCounts(hosts).getLast() >= initialPageCounts.getLast() + 100);
    }

    private static List<Long> listPageCounts(List<ReplicaHost> hosts) {
        return hosts.stream().map(host -> host.findStatus().feed().pageCount()).toList();
    }

    @Test
    void continuesWithinASecondOfAFollowersPause() {
        SimulatedConsumer consumer = startConsumer();
        consumer.restartProcess(false, false, KIB * KIB);
        for (int count = 0; count < 60; count++) {
            scenario.sendCall(INCREMENT, HOME, counter);
            scenario.cluster.runFor(100);
        }
        scenario.getHosts(HOME).get(1).getNode().pauseProcess();
        scenario.sendCall(INCREMENT, HOME, counter);
        scenario.cluster.runFor(1_000);

        consumer.storePage();
        assertEquals(61, countChanges(consumer));
    }

    @Test
    void expiresACursorOnlyOnceNoReplicaHasItsEntries() throws IOException {
        SimulatedConsumer earlyConsumer = startConsumer();
        SimulatedConsumer lateConsumer = startConsumer();
        overwriteRow(300);
        for (ReplicaHost host : scenario.getHosts(HOME)) {
            if (!host.equals(scenario.getLeader(HOME))) {
                RetainedLog.deleteFiles(host.getFiles());
            }
        }
        assertEquals(300, countChangesUntilIdle(earlyConsumer));

        scenario.cluster.runFor(61_000);
        HotshardException error = assertThrows(HotshardException.class, () -> countChangesUntilIdle(lateConsumer));
        assertEquals(ErrorCode.CURSOR_EXPIRED, error.getErrorCode());
    }

    @Test
    void namesTheStoppedReplicaThatAloneHasTheNextChanges() throws IOException {
        SimulatedConsumer consumer = startConsumer();
        overwriteRow(300);
        ReplicaHost stopped = scenario.getHosts(HOME).getLast();
        stopped.closeReplica();
        for (ReplicaHost host : scenario.getHosts(HOME)) {
            if (!host.equals(stopped)) {
                RetainedLog.deleteFiles(host.getFiles());
            }
        }

        consumer.restartProcess(false, false, KIB * KIB);
        scenario.cluster.runFor(15_000);

        assertEquals(
                List.of(new UnreadableShard(HOME, List.of(stopped.getNode().getNodeId()), false)),
                consumer.listUnreadableShards());
    }

    @Test
    void retainsAtMostAQuarterOfTheDiskAndReleasesItForOtherFiles() {
        scenario.getHosts(HOME).forEach(host -> host.getFiles().setCapacityBytes(2_000 * KIB));
        overwriteRow(3_000);
        for (ReplicaHost host : scenario.getHosts(HOME)) {
            long retainedBytes = host.getNode().getHosts().stream()
                    .mapToLong(sibling -> sibling.findStatus().feed().retainedBytes())
                    .sum();
            assertTrue(retainedBytes > 200 * KIB && retainedBytes <= 500 * KIB, "retainedBytes=" + retainedBytes);
            host.getFiles().setCapacityBytes(host.getFiles().getUsedBytes() + 24 * KIB);
        }
        scenario.cluster.runFor(1_000);

        overwriteRow(1_000);
    }

    @Test
    void requiresTheBorrowersVersionForAReturnedRow() {
        Catalog catalog = new Catalog(new CounterApplication(), 1, FunctionMonitor.NONE)
                .withRelease(
                        "second", new SchemaLineage(0, 1, List.of(1L, 2L), List.of()), List.of(), LegacyResults.NONE);
        scenario.getHosts(HOME).forEach(host -> host.deliverInput(replica -> replica.updateCatalog(catalog)));
        scenario.runForRoundTrip();
        scenario.sendCall(INCREMENT, HOME, counter, scenario.getCounterId(OWNER, 0))
                .awaitResult();
        scenario.cluster.runFor(1_000);
        List<RangeCursor> cursors = List.of(locatePresent(OWNER, false), locatePresent(OWNER, true));
        scenario.sendCall(INCREMENT, HOME, counter, scenario.getCounterId(OWNER, 0))
                .awaitResult();
        scenario.cluster.runFor(1_000);

        for (RangeCursor cursor : cursors) {
            var page = (ChangeMessage.Page) readPage(scenario.getLeader(OWNER), cursor, SourceCost.LEADER);
            ChangeReader change = new ChangeReader(page.changes());
            assertTrue(change.readNextChange());
            do {
                assertEquals(1, change.getCatalogVersion(), change.getType().name());
            } while (change.readNextChange());
        }
    }

    /** Another replica can have the opposite gap, and the consumer would then get neither a page nor an expiry. */
    @Test
    void servesTheEarliestCursorDespiteAGapAtALaterOne() throws IOException {
        RangeCursor early = locatePresent(false);
        overwriteRow(300);
        RangeCursor late = locatePresent(false);
        overwriteRow(300);
        ReplicaHost follower = scenario.getHosts(HOME).getLast();
        follower.closeReplica();
        for (String name : follower.getFiles().listFiles()) {
            if (name.startsWith("retained-") && Long.parseLong(name.split("-", -1)[2]) > late.logIndex()) {
                follower.getFiles().deleteFile(name);
            }
        }
        follower.openReplica();
        scenario.cluster.runFor(1_000);
        ShardRange range = early.range();
        List<RangeCursor> cursors = List.of(
                late.intersectWith(new ShardRange(range.firstHash(), range.firstHash(), HOME)),
                early.intersectWith(new ShardRange(range.firstHash() + 1, range.lastHash(), HOME)));

        var refusal = (ChangeMessage.Failure) readPage(follower, late, SourceCost.FOLLOWER);
        assertEquals(ErrorCode.CURSOR_EXPIRED, refusal.error().code());
        ChangeMessage read = new ChangeMessage.Read(0, new BitSet(), cursors, KIB, 20, SourceCost.FOLLOWER);
        assertInstanceOf(ChangeMessage.Page.class, awaitReply(sendRequest(follower, read)));
    }

    @Test
    void buffersOneOversizedBatchHoweverManyShardsHaveOne() {
        SimulatedConsumer consumer = startConsumer();
        consumer.restartProcess(false, false, KIB);
        scenario.cluster.runFor(200);
        for (int shardId : List.of(HOME, OWNER, THIRD)) {
            scenario.sendPaddedCall(INCREMENT, shardId, List.of(scenario.getCounterId(shardId, 0)), 3 * KIB);
        }
        scenario.cluster.runFor(2_000);

        consumer.storePage();
        assertEquals(1, countChanges(consumer));
        scenario.waitUntil(() -> consumer.storePage() && countChanges(consumer) == 3);
    }

    private void moveRange(int sourceShardId, ShardRange range) {
        scenario.waitUntil(() -> {
            scenario.getLeader(sourceShardId).deliverInput(replica -> replica.startMove(range));
            scenario.cluster.runFor(5);
            return range.overlapsAny(
                    scenario.getLeader(range.shardId()).findStatus().ranges().owned());
        });
    }

    private void overwriteRow(int writeCount) {
        for (int count = 0; count < writeCount; count++) {
            scenario.sendPaddedCall(INCREMENT, HOME, List.of(counter), KIB).awaitResult();
        }
        scenario.cluster.runFor(1_000);
    }

    /** Returns a stopped consumer whose cursor is the present. */
    private SimulatedConsumer startConsumer() {
        SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, new SplittableRandom(1), null, false);
        countChangesUntilIdle(consumer);
        return consumer;
    }

    private int countChangesUntilIdle(SimulatedConsumer consumer) {
        consumer.restartProcess(false, true, KIB * KIB);
        scenario.waitUntil(() -> consumer.storePage() && consumer.hasEnded());
        consumer.stopProcess();
        return countChanges(consumer);
    }

    private static int countChanges(SimulatedConsumer consumer) {
        return consumer.getChangesByHash().values().stream()
                .mapToInt(List::size)
                .sum();
    }

    private RangeCursor locatePresent(boolean needsSnapshot) {
        return locatePresent(HOME, needsSnapshot);
    }

    private RangeCursor locatePresent(int shardId, boolean needsSnapshot) {
        var present = (ChangeMessage.Present)
                awaitReply(sendRequest(scenario.getLeader(shardId), new ChangeMessage.Locate(0)));
        ShardRange range =
                scenario.getLeader(shardId).findStatus().ranges().owned().getFirst();
        return RangeCursor.createUnlocated(range, needsSnapshot).withPosition(present.logIndex(), present.position());
    }

    private static ChangeMessage createRead(RangeCursor cursor, int maxCost) {
        BitSet tableIds = new BitSet();
        tableIds.set(0, Table.MAX_ID);
        return new ChangeMessage.Read(0, tableIds, List.of(cursor), KIB * KIB, 20, maxCost);
    }

    private ChangeMessage readPage(ReplicaHost host, RangeCursor cursor, int maxCost) {
        return awaitReply(sendRequest(host, createRead(cursor, maxCost)));
    }

    private ChangeMessage awaitReply(List<ChangeMessage> replies) {
        scenario.waitUntil(() -> !replies.isEmpty());
        return replies.getFirst();
    }

    static List<ChangeMessage> sendRequest(ReplicaHost host, ChangeMessage request) {
        List<ChangeMessage> replies = new ArrayList<>();
        ClientConnection connection = new ClientConnection() {
            @Override
            public void sendFrame(byte[] frame) {
                replies.add(ChangeMessage.decodeFrame(frame));
            }

            @Override
            public boolean isWritable() {
                return true;
            }
        };
        host.deliverInput(replica -> replica.receiveClientFrame(connection, request.encodeFrame(host.getShardId())));
        return replies;
    }
}
