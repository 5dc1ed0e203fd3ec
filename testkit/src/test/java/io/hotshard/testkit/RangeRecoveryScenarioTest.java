package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.DELETE;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.INCREMENT_LATER;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.engine.LinkFrame;
import io.hotshard.engine.batch.IdEpochs;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.engine.move.Claim;
import io.hotshard.engine.move.MoveMessage;
import io.hotshard.engine.move.MoveMessage.Abort;
import io.hotshard.engine.move.MoveMessage.Activate;
import io.hotshard.engine.move.MoveMessage.Begin;
import io.hotshard.engine.move.MoveMessage.Chunk;
import io.hotshard.engine.move.MoveMessage.ClaimReport;
import io.hotshard.engine.move.MoveMessage.ImageChunk;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import io.hotshard.testkit.ScriptedNetwork.PeerFrame;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard loses the log entries of a move of HOME's range. */
final class RangeRecoveryScenarioTest {
    /** Exceeds an election and two intervals of the shards' claim reports. */
    private static final int DETECTION_MS = 3000;

    private static final int RETENTION_MS = 60_000;
    private static final int LARGE_ROW_COUNT = 20;
    private static final long MIGRATED_GENERATION = 2;

    private record Backup(int shardId, List<SortedMap<String, byte[]>> filesByReplica) {}

    @AutoClose
    private final Scenario scenario = Scenario.startWithRetention(RETENTION_MS);

    private final ScriptedNetwork network = scenario.network;
    private final CounterId counter = scenario.getCounterId(HOME, 0);
    private final ShardRange range = getRanges(HOME).owned().getFirst();

    @Test
    void releasesRangeThatSourceGaveAwayInLostEntries() {
        assertEquals(1, incrementAt(HOME));
        Backup source = copyShard(HOME);
        moveRange(HOME, THIRD);
        assertEquals(2, incrementAt(THIRD));

        HeldFrames replies = network.holdFrames(frame -> frame.isFromShardToShard(THIRD, HOME));
        recoverShards(source);
        assertRefusedAt(HOME);
        assertEquals(List.of(THIRD), getRanges(HOME).awaitedShardIds());
        assertEquals(3, incrementAt(THIRD));

        replies.dropFrames();
        assertSingleOwner(THIRD, 3);
    }

    @Test
    void endsAChangeFeedWhoseNextChangesWereInLostEntries() {
        SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster, new SplittableRandom(1), null, false);
        consumer.restartProcess(false, false, 1024);
        scenario.waitUntil(consumer::storePage);
        consumer.stopProcess();
        Backup source = copyShard(HOME);
        incrementAt(HOME);
        moveRange(HOME, THIRD);
        recoverShards(source);
        assertSingleOwner(THIRD, 1);

        consumer.restartProcess(false, true, 1024);

        HotshardException error = assertThrows(
                HotshardException.class, () -> scenario.waitUntil(() -> consumer.storePage() && consumer.hasEnded()));
        assertEquals(ErrorCode.HISTORY_LOST, error.getErrorCode());
    }

    @Test
    void reportsNoClaimsWithoutQuorum() {
        HeldFrames requests = network.holdFrames(frame -> frame.isFromShardToShard(HOME, THIRD));
        recoverShards(copyShard(HOME));
        HeldFrames replication = network.holdReplication(THIRD);
        requests.releaseFrames();
        scenario.runForRoundTrip();
        assertEquals(List.of(THIRD), getRanges(HOME).awaitedShardIds());

        replication.releaseFrames();
        assertSingleOwner(HOME, 0);
    }

    @Test
    void adoptsRangeThatDestinationReceivedInLostEntries() {
        Backup destination = copyShard(THIRD);
        incrementAt(HOME);
        moveRange(HOME, THIRD);

        recoverShards(destination);

        assertEquals(List.of(range.withShardId(HOME)), getRanges(THIRD).lostArrivals());
        assertSingleOwner(THIRD, 1);
    }

    @Test
    void recordsSchemasOfLostArrivalBeforeItsRows() {
        Backup destination = copyShard(THIRD);
        Catalog catalog = SchemaLineageTest.createCatalog(0, 1, 10L, 11L);
        scenario.getHosts(HOME).forEach(host -> host.deliverInput(replica -> replica.updateCatalog(catalog)));
        incrementAt(HOME);
        moveRange(HOME, THIRD);
        network.holdFrames(frame -> frame.isFromShardToShard(HOME, THIRD)
                && frame.messages().stream().noneMatch(ClaimReport.class::isInstance));

        recoverShards(destination);

        assertEquals(catalog.getLineage(), scenario.getStatistics(THIRD).lineage());
    }

    @Test
    void exceedsIdEpochOfLostArrivalBeforeSourceReportsItsDependency() {
        Backup destination = copyShard(THIRD);
        recoverShards(copyShard(HOME));
        moveRange(HOME, THIRD);
        int lostEpoch = fetchIdEpoch(THIRD);
        network.holdFrames(
                frame -> frame.isFromShardToShard(HOME, THIRD) && !frame.hasMessage(MoveMessage.Broadcast.class));

        recoverShards(destination);

        assertEquals(List.of(1, 2), List.of(lostEpoch, fetchIdEpoch(THIRD)));
    }

    /** THIRD reports the claim that HOME has derived from the ranges of system schema 1. */
    @Test
    void reportsNoLostArrivalForMigratedClaimToOwnedRange() {
        incrementAt(HOME);
        HeldFrames reports = network.holdFrames(
                frame -> frame.isFromShardToShard(THIRD, HOME) && frame.hasMessage(ClaimReport.class));
        recoverShards(copyShard(HOME));
        PeerFrame frame = reports.getFrames().getFirst();
        byte[] migratedFrame = replaceClaims(frame, List.of(new Claim(range, MIGRATED_GENERATION)));

        scenario.getLeader(HOME).deliverInput(replica -> replica.receivePeerFrame(frame.senderNodeId(), migratedFrame));
        reports.dropFrames();
        scenario.cluster.runFor(DETECTION_MS);

        assertEquals(List.of(), getRanges(HOME).lostArrivals());
        assertSingleOwner(HOME, 1);
    }

    @Test
    void loadsResultsAndScheduledCallsFromImageAfterSourceRestart() {
        Backup destination = copyShard(THIRD);
        DirectCall call = scenario.sendCall(INCREMENT, HOME, counter);
        assertEquals(1, call.awaitCount());
        scenario.sendCall(INCREMENT_LATER, HOME, counter).awaitResult();
        moveRange(HOME, THIRD);
        restoreShard(copyShard(HOME));

        recoverShards(destination);

        assertEquals(1, call.sendTo(scenario.getLeader(THIRD)).awaitCount());
        assertSingleOwner(THIRD, 2);
    }

    @Test
    void replacesOlderRowsOfRangeThatLeftAndReturnedInLostEntries() {
        CounterId deletedCounter = scenario.getCounterId(HOME, 1);
        scenario.sendCall(INCREMENT, HOME, counter, deletedCounter).awaitResult();
        Backup backup = copyShard(HOME);
        moveRange(HOME, THIRD);
        incrementAt(THIRD);
        scenario.createCall(DELETE, HOME, deletedCounter)
                .sendTo(scenario.getLeader(THIRD))
                .awaitResult();
        moveRange(THIRD, HOME);

        recoverShards(backup);

        assertEquals(1, countRows());
        assertSingleOwner(HOME, 2);
    }

    @ParameterizedTest(name = "crashedShardId={0}")
    @ValueSource(ints = {HOME, THIRD})
    void loadsWholeImageAfterFailoverInItsTransfer(int crashedShardId) {
        Backup destination = copyShard(THIRD);
        writeLargePartition();
        moveRange(HOME, THIRD);
        HeldFrames chunks = holdLaterImageChunks();
        recoverShards(destination);
        assertFalse(chunks.getFrames().isEmpty());
        assertRefusedAt(THIRD);

        scenario.crashLeader(crashedShardId).getNode().startProcess();
        chunks.dropFrames();

        assertSingleOwner(THIRD, 1);
        assertEquals(LARGE_ROW_COUNT, countRows());
    }

    @Test
    void namesRangeWhoseImageHasExpired() {
        Backup destination = copyShard(THIRD);
        incrementAt(HOME);
        moveRange(HOME, THIRD);
        scenario.cluster.runFor(2 * RETENTION_MS);

        recoverShards(destination);

        assertEquals(
                List.of(range.withShardId(Frames.NO_SHARD)), getRanges(THIRD).lostArrivals());
        assertSingleOwner(THIRD, 0);
    }

    @Test
    void loadsOwnImageOfRangeWhoseSuccessorHasLeftTheDirectory() {
        incrementAt(HOME);
        moveRange(HOME, THIRD);
        scenario.getHosts(THIRD).forEach(ReplicaHost::closeReplica);
        Directory directory = scenario.cluster.getDirectory();
        Directory reducedDirectory = new Directory(
                directory.getVersion() + 1,
                Collections.nCopies(directory.getNodeCount(), "node"),
                List.of(directory.getReplicaNodeIds(HOME), directory.getReplicaNodeIds(OWNER), List.of()),
                directory.getRangeMap());
        scenario.getHosts(HOME)
                .forEach(host -> host.deliverInput(replica -> replica.updateDirectory(reducedDirectory)));

        scenario.getLeader(HOME).deliverInput(ShardReplica::acceptDataLoss);
        scenario.cluster.runFor(DETECTION_MS);

        assertEquals(1, sendRead(HOME).awaitCount());
    }

    @Test
    void adoptsRangeThatReturnedInLostEntries() {
        moveRange(HOME, THIRD);
        Backup backup = copyShard(HOME);
        moveRange(THIRD, HOME);

        recoverShards(backup);

        assertSingleOwner(HOME, 0);
    }

    @Test
    void keepsRowsOfRangeThatLeftAndReturnedInLostEntries() {
        incrementAt(HOME);
        Backup backup = copyShard(HOME);
        moveRange(HOME, THIRD);
        moveRange(THIRD, OWNER);
        moveRange(OWNER, HOME);

        HeldFrames replies = network.holdFrames(frame -> frame.isFromShardToShard(OWNER, HOME));
        recoverShards(backup);
        replies.dropFrames();

        assertSingleOwner(HOME, 1);
    }

    @Test
    void adoptsNoRangeThatArrivedAndLeftInLostEntries() {
        incrementAt(HOME);
        Backup backup = copyShard(THIRD);
        moveRange(HOME, THIRD);
        moveRange(THIRD, OWNER);

        HeldFrames replies = network.holdFrames(frame -> frame.isFromShardToShard(HOME, THIRD));
        recoverShards(backup);
        replies.dropFrames();

        assertSingleOwner(OWNER, 1);
    }

    @Test
    void prefersDestinationIfBothShardsAreRecovered() {
        Backup source = copyShard(HOME);
        moveRange(HOME, THIRD);
        incrementAt(THIRD);

        recoverShards(source, copyShard(THIRD));

        assertSingleOwner(THIRD, 1);
    }

    @Test
    void servesNoRangeWhileLostHandoffCanActivate() {
        incrementAt(HOME);
        Backup source = copyShard(HOME);
        HeldFrames activations = network.holdMessages(Activate.class);
        startMove(HOME, THIRD);
        activations.waitForFrames(1);

        HeldFrames aborts = network.holdMessages(Abort.class);
        recoverShards(source);
        assertRefusedAt(HOME);
        aborts.dropFrames();
        scenario.checkConvergence();
        activations.releaseFrames();

        assertSingleOwner(HOME, 1);
    }

    @Test
    void keepsCompleteCopyWhoseActivationWasLost() {
        incrementAt(HOME);
        HeldFrames activations = network.holdMessages(Activate.class);
        startMove(HOME, THIRD);
        activations.waitForFrames(1);
        Backup destination = copyShard(THIRD);
        activations.dropFrames();
        scenario.checkConvergence();

        restoreShard(destination);
        scenario.cluster.runFor(DETECTION_MS);
        assertEquals(List.of(HOME), getRanges(THIRD).conflictingShardIds());
        recoverShards(copyShard(THIRD));

        assertSingleOwner(THIRD, 1);
    }

    @Test
    void deletesPartitionOfWhichSomeChunksWereLost() {
        // The source has no space for an image of the range.
        scenario.getHosts(HOME).forEach(host -> host.getFiles().setCapacityBytes(12 << 20));
        Backup destination = copyDestinationAfterFirstChunk();
        scenario.checkConvergence();

        recoverShards(destination);

        assertEquals(
                List.of(range.withShardId(Frames.NO_SHARD)), getRanges(THIRD).lostArrivals());
        assertSingleOwner(THIRD, 0);
        assertEquals(0, scenario.cluster.getRequests().exportTable(COUNTERS).size());
    }

    @Test
    void abandonsCopyWhoseAcknowledgedChunksWereLost() {
        // The lent row delays the handoff.
        HeldFrames returns = network.holdMessages(Return.class);
        scenario.sendCall(INCREMENT, OWNER, counter).awaitResult();
        returns.dropFrames();
        scenario.checkConvergence();
        returns = network.holdMessages(Return.class);
        scenario.sendCall(READ, OWNER, counter).awaitResult();
        Backup destination = copyShard(THIRD);
        startMove(HOME, THIRD);
        scenario.cluster.runFor(200);

        recoverShards(destination);
        returns.dropFrames();

        assertSingleOwner(HOME, 1);
    }

    @Test
    void ignoresDelayedMessagesOfLostMove() {
        incrementAt(HOME);
        Backup source = copyShard(HOME);
        Backup destination = copyShard(THIRD);
        moveRange(HOME, THIRD);
        recoverShards(source, destination);
        scenario.checkConvergence();

        // The next leader of THIRD does not know that HOME has a later term.
        HeldFrames frames = network.holdFrames(frame -> frame.isFromShardToShard(HOME, THIRD));
        scenario.crashLeader(THIRD);
        scenario.waitUntil(() -> scenario.isServing(THIRD));
        scenario.runForRoundTrip();
        network.findSentFrames(Begin.class).forEach(frame -> deliverToDestination(frame.readdressFrame()));
        network.findSentFrames(Activate.class).forEach(frame -> deliverToDestination(frame.readdressFrame()));
        assertRefusedAt(THIRD);

        frames.dropFrames();
        assertSingleOwner(HOME, 1);
    }

    @Test
    void stopsRestoredSourceAtFirstContactAndKeepsItsRowsUntilRecovery() {
        scenario.sendPaddedCall(INCREMENT, HOME, scenario.getCounterIds(HOME, 0, 50), 0)
                .awaitResult();
        Backup source = copyShard(HOME);
        moveRange(HOME, THIRD);
        assertEquals(2, incrementAt(THIRD));

        restoreShard(source);
        scenario.cluster.runFor(DETECTION_MS);
        assertRefusedAt(HOME);
        HeldFrames reports = network.holdFrames(frame -> frame.isFromShardToShard(THIRD, HOME));
        scenario.crashLeader(HOME);
        assertRefusedAt(HOME);
        assertEquals(List.of(THIRD), getRanges(HOME).conflictingShardIds());
        assertTrue(scenario.getLeader(HOME).findStatus().rowCount() > 50);

        reports.dropFrames();
        recoverShards(copyShard(HOME));
        assertTrue(scenario.getLeader(HOME).findStatus().rowCount() < 50);
        assertSingleOwner(THIRD, 2);
    }

    @Test
    void reportsNoConflictAsDeposedLeader() {
        ReplicaHost deposedLeader = scenario.getLeader(THIRD);
        scenario.isolateLeader(THIRD);
        scenario.waitForSuccessor(deposedLeader);
        startMove(HOME, THIRD);
        scenario.waitUntil(() -> range.overlapsAny(getRanges(THIRD).owned()));
        int reportCount = network.findSentFrames(ClaimReport.class).size();

        scenario.cluster.runFor(1200);

        assertTrue(network.findSentFrames(ClaimReport.class).size() > reportCount);
        assertEquals(List.of(), deposedLeader.findStatus().ranges().conflictingShardIds());
    }

    @Test
    void reportsRestoredDestinationThatLacksItsRange() {
        Backup destination = copyShard(THIRD);
        moveRange(HOME, THIRD);

        restoreShard(destination);
        scenario.cluster.runFor(DETECTION_MS);
        assertEquals(List.of(HOME), getRanges(THIRD).conflictingShardIds());
        assertRefusedAt(THIRD);

        recoverShards(copyShard(THIRD));
        assertSingleOwner(THIRD, 0);
    }

    private HeldFrames holdLaterImageChunks() {
        return network.holdFrames(frame -> frame.messages().stream()
                .anyMatch(message -> message instanceof ImageChunk chunk && chunk.sequence() > 0));
    }

    private static byte[] replaceClaims(PeerFrame frame, List<Claim> claims) {
        ClaimReport report = (ClaimReport) frame.messages().getFirst();
        ByteWriter writer = new ByteWriter();
        Frames.writeHeader(writer, FrameType.LOANS, Frames.getShardId(frame.bytes()));
        LinkFrame.decodeFrame(frame.bytes()).header().encode(writer);
        new ClaimReport(
                        report.roundId(),
                        report.isReply(),
                        report.isRecovering(),
                        claims,
                        report.handoffMoveId(),
                        report.incomingMoveId(),
                        report.imageMoveIds(),
                        report.directoryVersion(),
                        report.bounds(),
                        report.lastId(),
                        report.idOriginMs(),
                        report.catalogVersion(),
                        report.lineage())
                .encode(writer);
        return writer.toByteArray();
    }

    private int countRows() {
        return scenario.cluster.getRequests().exportTable(COUNTERS).size();
    }

    /** Writes one partition whose rows fill several chunks. */
    private void writeLargePartition() {
        scenario.sendPaddedCall(INCREMENT, HOME, scenario.getCounterIds(HOME, 0, LARGE_ROW_COUNT), 60_000)
                .awaitResult();
    }

    private Backup copyDestinationAfterFirstChunk() {
        writeLargePartition();
        HeldFrames chunks = network.holdMessages(Chunk.class);
        startMove(HOME, THIRD);
        chunks.waitForFrames(1);
        deliverToDestination(chunks.getFrames().getFirst());
        Backup destination = copyShard(THIRD);
        chunks.dropFrames();
        return destination;
    }

    private void deliverToDestination(PeerFrame frame) {
        network.deliverFrame(frame, scenario.getLeader(THIRD).getNode().getNodeId());
    }

    private Backup copyShard(int shardId) {
        scenario.runForRoundTrip();
        return new Backup(
                shardId,
                scenario.getHosts(shardId).stream()
                        .map(host -> host.getFiles().copyFiles())
                        .toList());
    }

    private void restoreShard(Backup backup) {
        List<ReplicaHost> hosts = scenario.getHosts(backup.shardId());
        for (int index = 0; index < hosts.size(); index++) {
            hosts.get(index).closeReplica();
            hosts.get(index).getFiles().restoreFiles(backup.filesByReplica().get(index));
            hosts.get(index).openReplica();
        }
    }

    private void recoverShards(Backup... backups) {
        for (Backup backup : backups) {
            restoreShard(backup);
            scenario.getHosts(backup.shardId()).forEach(host -> host.deliverInput(ShardReplica::forceVerification));
        }
        scenario.cluster.runFor(DETECTION_MS);
    }

    private void startMove(int sourceShardId, int destinationShardId) {
        scenario.getLeader(sourceShardId)
                .deliverInput(replica -> assertTrue(replica.startMove(range.withShardId(destinationShardId))));
    }

    private void moveRange(int sourceShardId, int destinationShardId) {
        startMove(sourceShardId, destinationShardId);
        scenario.checkConvergence();
        assertTrue(range.overlapsAny(getRanges(destinationShardId).owned()));
    }

    /** Also checks that the range can move again, with its rows. */
    private void assertSingleOwner(int ownerShardId, long expectedCount) {
        scenario.cluster.runFor(DETECTION_MS);
        scenario.checkConvergence();
        for (int shardId : List.of(HOME, OWNER, THIRD)) {
            assertEquals(List.of(), getRanges(shardId).conflictingShardIds());
            if (shardId != ownerShardId) {
                assertRefusedAt(shardId);
            }
        }
        assertEquals(expectedCount, sendRead(ownerShardId).awaitCount());
        int nextShardId = ownerShardId == HOME ? THIRD : HOME;
        moveRange(ownerShardId, nextShardId);
        assertEquals(expectedCount, sendRead(nextShardId).awaitCount());
    }

    private void assertRefusedAt(int shardId) {
        assertEquals(ErrorCode.UNAVAILABLE, sendRead(shardId).awaitError().code());
    }

    private DirectCall sendRead(int shardId) {
        return scenario.createCall(READ, HOME, counter).sendTo(scenario.getLeader(shardId));
    }

    private long incrementAt(int shardId) {
        return scenario.createCall(INCREMENT, HOME, counter)
                .sendTo(scenario.getLeader(shardId))
                .awaitCount();
    }

    private int fetchIdEpoch(int shardId) {
        return IdEpochs.getEpoch(scenario.createCall(CounterApplication.INCREMENT_WITH_TIME, HOME, counter)
                .sendTo(scenario.getLeader(shardId))
                .awaitCounts()
                .getLast());
    }

    private RangeStatus getRanges(int shardId) {
        return scenario.getLeader(shardId).findStatus().ranges();
    }
}
