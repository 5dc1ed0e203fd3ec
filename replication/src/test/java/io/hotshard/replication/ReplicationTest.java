package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.MachineLoad;
import io.hotshard.replication.Message.Append;
import io.hotshard.replication.Message.AppendResponse;
import io.hotshard.replication.Message.Header;
import io.hotshard.replication.TestCluster.Packet;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.LogPosition;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Commits, reads, time and the number of frames that they cost. */
final class ReplicationTest {
    private final TestCluster cluster = TestCluster.startCluster(1, 3);
    private final TestNode leader = cluster.getNode(0);
    private final TestNode follower = cluster.getNode(1);
    private final TestNode otherFollower = cluster.getNode(2);

    @Test
    void commitsOnlyAfterMajorityOfFsyncs() {
        follower.setLogStalled(true);
        otherFollower.setLogStalled(true);
        long index = leader.appendBatch(10);
        cluster.runForMs(300);
        assertEquals(index, follower.log.getLastIndex());
        assertEquals(index - 1, leader.replica.getCommitIndex());
        follower.setLogStalled(false);
        cluster.waitUntil(5, () -> leader.replica.getCommitIndex() == index);
    }

    @Test
    void acknowledgesButDoesNotApplyWhileStateMachineIsBacklogged() {
        cluster.runForMs(100);
        LogPosition position = follower.replica.getAppliedPosition();
        follower.store.backlogged = true;
        otherFollower.setLogStalled(true);
        long index = cluster.commitBatches(3);
        cluster.runForMs(100);
        assertEquals(index, follower.replica.getCommitIndex());
        assertEquals(position, follower.replica.getAppliedPosition());

        follower.store.backlogged = false;
        cluster.waitUntil(100, () -> follower.replica.getAppliedPosition().index() == index);
    }

    @Test
    void commitsWithoutLeaderFsync() {
        leader.setLogStalled(true);
        long index = cluster.commitBatches(1);
        assertEquals(index - 1, leader.log.getDurableIndex());
    }

    @Test
    void commitsAndConfirmsWithSingleVoter() {
        TestCluster singleCluster = TestCluster.startCluster(1, 1);
        long index = singleCluster.commitBatches(3);
        TestNode node = singleCluster.getNode(0);
        node.losePower();
        node.startProcess();
        singleCluster.waitUntil(10, node::isServing);
        assertEquals(index + 1, node.replica.getCommitIndex());
        assertEquals(node.requestRead(), node.replica.getConfirmedRound());
    }

    @Test
    void commitsEarlierTermOnlyWithEntryOfCurrentTerm() {
        cluster.dropFilter = packet -> packet.receiverNodeId() == 0;
        long index = leader.appendBatch(10);
        cluster.waitUntil(
                20, () -> follower.log.getDurableIndex() == index && otherFollower.log.getDurableIndex() == index);
        leader.crashProcess();
        cluster.waitUntil(
                20,
                () -> follower.getRole() == ReplicaStatus.Role.LEADER
                        || otherFollower.getRole() == ReplicaStatus.Role.LEADER);
        TestNode winner = follower.getRole() == ReplicaStatus.Role.LEADER ? follower : otherFollower;
        TestNode voter = winner == follower ? otherFollower : follower;
        // The voter's heartbeat responses now acknowledge index, but not the entry that starts the term.
        voter.setLogStalled(true);
        cluster.runForMs(100);
        assertEquals(index - 1, winner.replica.getCommitIndex());
        assertFalse(winner.isServing());
        voter.setLogStalled(false);
        cluster.waitUntil(5, winner::isServing);
    }

    @Test
    void replacesDivergentSuffixAfterOneRejection() {
        cluster.isolateNode(leader);
        for (int count = 0; count < 100; count++) {
            leader.appendBatch(10);
        }
        cluster.waitUntil(300, () -> follower.isServing() && !leader.isServing());
        cluster.commitBatches(150);
        cluster.healNetwork();
        List<Packet> rejections = cluster.capturePackets(
                false, packet -> packet.decodeMessage() instanceof AppendResponse r && r.rejectionHint() != null);
        cluster.waitUntilConverged();
        assertEquals(1, rejections.size());
    }

    @Test
    void sendsOneSharedFrameAndOneAcknowledgementPerFollower() {
        cluster.runForMs(1 + EntrySender.DEFERRAL_NS / TestCluster.MILLISECOND_NS);
        List<Packet> packets = cluster.capturePackets(false, _ -> true);
        leader.runInput(() -> {
            for (int count = 0; count < 5; count++) {
                byte[] batch = {(byte) count};
                leader.store.executeBatch(leader.replica.appendBatch(batch), batch);
            }
            leader.replica.requestConfirmation();
        });
        cluster.runForMs(30);
        assertEquals(leader.log.getLastIndex(), leader.replica.getCommitIndex());
        assertTrue(leader.replica.getConfirmedRound() > 0);
        assertEquals(4, packets.size());
        assertSame(packets.get(0).frame(), packets.get(1).frame());
    }

    @Test
    void sendsFiveHeartbeatsPerElectionTimeoutWhenIdle() {
        List<Packet> packets = cluster.capturePackets(false, packet -> packet.receiverNodeId() == 1);
        cluster.runForMs(10 * TestCluster.ELECTION_TIMEOUT_MS);
        assertEquals(50, packets.size());
    }

    @Test
    void boundsFramesInFlightToStalledFollower() {
        // The follower that acknowledges first is sent each entry in a frame of its own.
        follower.diskStepNs /= 2;
        cluster.commitBatches(1);
        follower.setLogStalled(true);
        long startIndex = follower.log.getLastIndex();
        cluster.commitBatches(2 * AppendWindow.MAX_FRAME_COUNT);
        assertEquals(startIndex + AppendWindow.MAX_FRAME_COUNT, follower.log.getLastIndex());
        follower.setLogStalled(false);
        cluster.waitUntilConverged();
    }

    @Test
    void cachesEntriesOnlyUntilSlowFollowerHasBeenSentThem() {
        follower.setLogStalled(true);
        long index = 0;
        for (int count = 0; count < 4; count++) {
            index = leader.appendBatch(AppendWindow.MAX_BYTES / 2);
        }
        cluster.runForMs(20);
        assertEquals(index, leader.replica.getCommitIndex());
        assertEquals(index - 2, follower.log.getLastIndex());
        assertNull(leader.log.findCachedEntry(index - 2));
        assertNotNull(leader.log.findCachedEntry(index - 1));
        follower.setLogStalled(false);
        cluster.waitUntilConverged();
        for (TestNode node : cluster.nodes) {
            assertNull(node.log.findCachedEntry(index));
        }
    }

    @Test
    void readsEntriesForSlowFollowerFromDiskAboveMaxCachedBytes() {
        leader.replica.setMaxCachedBytes(AppendWindow.MAX_BYTES / 2);
        follower.setLogStalled(true);
        long index = 0;
        for (int count = 0; count < 4; count++) {
            index = leader.appendBatch(AppendWindow.MAX_BYTES / 2);
        }
        cluster.runForMs(20);
        assertNull(leader.log.findCachedEntry(index - 1));
        follower.setLogStalled(false);
        cluster.waitUntilConverged();
    }

    @Test
    void appliesInSlices() {
        follower.store.applyCostNs = 120_000;
        follower.setPaused(true);
        long index = cluster.commitBatches(10);
        follower.setPaused(false);
        cluster.waitUntil(100, () -> follower.replica.getCommitIndex() == index);
        assertEquals(index - 8, follower.replica.getAppliedPosition().index());
        cluster.waitUntilConverged();
    }

    @Test
    void appliesFasterThanCommitsArriveOnceBacklogIsLarge() {
        follower.store.applyCostNs = 120_000;
        follower.setPaused(true);
        long index = cluster.commitBatches(100);
        follower.setPaused(false);
        cluster.waitUntil(100, () -> follower.replica.getCommitIndex() == index);
        assertEquals(index, follower.replica.getAppliedPosition().index());
    }

    @Test
    void confirmsReadWithOneFollowerAndFallsBackToTheOther() {
        cluster.runForMs(1);
        List<Packet> packets = cluster.capturePackets(false, _ -> true);
        long round = leader.requestRead();
        cluster.runForMs(1);
        assertEquals(round, leader.replica.getConfirmedRound());
        assertEquals(2, packets.size());

        cluster.getNode(packets.getFirst().receiverNodeId()).losePower();
        long secondRound = leader.requestRead();
        cluster.waitUntil(10, () -> leader.replica.getConfirmedRound() >= secondRound);
        long thirdRound = leader.requestRead();
        cluster.waitUntil(1, () -> leader.replica.getConfirmedRound() >= thirdRound);
    }

    @Test
    void confirmsNoReadWithResponsesThatPrecedeIt() {
        List<Packet> oldResponses = cluster.capturePackets(false, packet -> packet.receiverNodeId() == 0);
        leader.requestRead();
        cluster.runForMs(100);
        leader.setPaused(true);
        cluster.isolateNode(leader);
        cluster.commitBatches(1);
        leader.setPaused(false);
        long round = leader.requestRead();
        oldResponses.forEach(cluster::deliverPacket);
        cluster.waitUntil(500, () -> !leader.isServing());
        assertTrue(leader.replica.getConfirmedRound() < round);
    }

    @Test
    void takesPresentTimeFromMajority() {
        leader.wallClockOffsetMs = 3_600_000;
        otherFollower.wallClockOffsetMs = -3_600_000;
        cluster.runForMs(100);
        long timeMs = leader.replica.getQuorumTimeMs();
        assertEquals((double) follower.getWallTimeMs() - 20, (double) timeMs, 21);
        follower.wallClockOffsetMs = -60_000;
        cluster.runForMs(100);
        assertEquals((double) follower.getWallTimeMs() - 20, (double) leader.replica.getQuorumTimeMs(), 21);
        assertEquals(leader.getWallTimeMs(), leader.replica.getMaxClockTimeMs());
    }

    @Test
    void appliesExpiryFloorOfPauseNoticeToNoLaterEntry() {
        leader.replica.setExpiryFloorMs(1234);
        follower.replica.setDiskState(DiskState.EXHAUSTED);
        cluster.waitUntil(1000, () -> follower.replica.getLeaderExpiryFloorMs() == 1234);
        // A pause lasts as long as the timeout of waitUntilConverged, so the two must not start together.
        cluster.runForMs(100);
        follower.replica.setDiskState(DiskState.AVAILABLE);
        cluster.commitBatches(1);
        cluster.waitUntilConverged();
        assertEquals(0, follower.replica.getLeaderExpiryFloorMs());
    }

    @Test
    void reportsFollowerThatIsNearlyFullWhileItIsReachable() {
        follower.replica.setNearlyFull(true);
        cluster.commitBatches(1);
        cluster.waitUntilConverged();
        assertEquals(follower.nodeId, leader.replica.findNearlyFullFollower());
        assertEquals(-1, leader.replica.findOutOfMemoryFollower());
        cluster.isolateNode(follower);
        cluster.runForMs(2 * TestCluster.ELECTION_TIMEOUT_MS);
        assertEquals(-1, leader.replica.findNearlyFullFollower());
    }

    @Test
    void reportsFollowerThatIsOutOfMemoryWhileItIsReachable() {
        follower.replica.setOutOfMemory(true);
        cluster.commitBatches(1);
        cluster.waitUntilConverged();
        assertEquals(follower.nodeId, leader.replica.findOutOfMemoryFollower());
        cluster.isolateNode(follower);
        cluster.runForMs(2 * TestCluster.ELECTION_TIMEOUT_MS);
        assertEquals(-1, leader.replica.findOutOfMemoryFollower());
    }

    @Test
    void ignoresRequestsAndResponsesOfUnknownNode() {
        Header header = new Header(9, new Identity(1, 3, true, false), CommitPoint.ORIGIN);
        LogPosition position = new LogPosition(9, 1_000);
        List<Message> messages = List.of(
                new Message.VoteRequest(header, false, position),
                new Message.TermNotice(header),
                new AppendResponse(
                        header,
                        1,
                        1_000,
                        1_000,
                        1_000,
                        null,
                        Message.TransferProgress.NONE,
                        0,
                        0,
                        true,
                        false,
                        false,
                        DiskState.AVAILABLE,
                        Replica.MAX_ENTRY_SPACE_BYTES,
                        false,
                        DiscardState.NONE,
                        false,
                        0,
                        0,
                        0,
                        MachineLoad.UNKNOWN));
        for (TestNode node : List.of(leader, follower)) {
            ReplicaStatus expectedStatus = node.replica.getStatus();
            for (Message message : messages) {
                node.replica.receiveFrame(99, MessageCodec.encodeFrame(7, message));
                assertEquals(expectedStatus, node.replica.getStatus(), "nodeId=" + node.nodeId + " after " + message);
            }
        }
    }

    @Test
    void rejectsMalformedFrameWithoutChange() {
        Header header = new Header(9, new Identity(1, 3, true, false), CommitPoint.ORIGIN);
        LogPosition previous = RaftLog.getLastPosition(follower.log);
        List<LogEntry> entries = List.of(new LogEntry(9, previous.index() + 1, RaftLog.BATCH, new byte[3]));
        byte[] frame = MessageCodec.encodeFrame(7, new Append(header, 1, previous, 0, 0, entries));
        ReplicaStatus expectedStatus = follower.replica.getStatus();
        for (int length = 0; length <= frame.length + 1; length++) {
            byte[] malformedFrame = Arrays.copyOf(frame, length);
            int senderNodeId = length == frame.length ? follower.nodeId : 2;
            assertThrows(
                    MalformedDataException.class, () -> follower.replica.receiveFrame(senderNodeId, malformedFrame));
        }
        assertEquals(expectedStatus, follower.replica.getStatus());
    }
}
