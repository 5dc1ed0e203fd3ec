package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.engine.move.MoveMessage.Abort;
import io.hotshard.engine.move.MoveMessage.Activate;
import io.hotshard.engine.move.MoveMessage.Begin;
import io.hotshard.engine.move.MoveMessage.Chunk;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import io.hotshard.testkit.ScriptedNetwork.PeerFrame;
import java.util.List;
import java.util.SortedMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A shard loses the log entries of a move of HOME's range. */
final class RangeRecoveryScenarioTest {
    /** Exceeds an election and two intervals of the shards' claim reports. */
    private static final int DETECTION_MS = 3000;

    private record Backup(int shardId, List<SortedMap<String, byte[]>> filesByReplica) {}

    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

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

        assertSingleOwner(THIRD, 0);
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
        Backup destination = copyDestinationAfterFirstChunk();
        scenario.checkConvergence();

        recoverShards(destination);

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

    /** Starts a move of one partition whose rows fill several chunks. */
    private Backup copyDestinationAfterFirstChunk() {
        scenario.sendPaddedCall(INCREMENT, HOME, scenario.getCounterIds(HOME, 0, 20), 60_000)
                .awaitResult();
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

    private RangeStatus getRanges(int shardId) {
        return scenario.getLeader(shardId).findStatus().ranges();
    }
}
