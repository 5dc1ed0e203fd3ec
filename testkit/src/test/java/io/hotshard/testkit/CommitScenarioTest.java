package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import io.hotshard.testkit.ScriptedNetwork.PeerFrame;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a leader reveals, undoes and checkpoints when it has executed ahead of its commit. */
final class CommitScenarioTest {
    private static final int ROW_BYTES = 20_000;

    @AutoClose
    private final Scenario scenario = Scenario.startWithFrequentCheckpoints();

    private final CounterId counter = scenario.getCounterId(HOME, 0);
    private final CounterId otherCounter = scenario.getCounterId(HOME, 1);
    private final ReplicaHost firstLeader = scenario.getLeader(HOME);

    @Test
    void answersNoReadAsDeposedLeader() {
        scenario.isolateHomeLeader();
        scenario.waitForSuccessor(firstLeader);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        assertTrue(firstLeader.findStatus().serving());

        DirectCall read = scenario.createCall(READ, HOME, counter).sendTo(firstLeader);
        assertEquals(ErrorCode.UNAVAILABLE, read.awaitError().code());
    }

    /** No uncommitted batch precedes the read, and no witness reports the successor, so only the confirmation withholds it. */
    @Test
    void answersNoReadAsDeposedLeaderThatReceivesNoPeerFrame() {
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        scenario.runForRoundTrip();
        scenario.isolateHomeLeader();
        scenario.network.holdFrames(
                frame -> frame.receiverNodeId() == firstLeader.getNode().getNodeId());
        scenario.waitForSuccessor(firstLeader);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        assertTrue(firstLeader.findStatus().serving());
        assertFalse(firstLeader.findStatus().history().witnesses().suspended());

        DirectCall read = scenario.createCall(READ, HOME, counter).sendTo(firstLeader);
        assertEquals(ErrorCode.UNAVAILABLE, read.awaitError().code());
    }

    @Test
    void answersNoReadOrRetryBeforeFollowersSyncTheWrite() {
        List<ReplicaHost> followers = scenario.getHosts(HOME).subList(1, 3);
        followers.forEach(host -> host.setDiskSlowdown(10_000));
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);
        scenario.cluster.runFor(2);
        // The followers answer confirmation rounds meanwhile.
        List<DirectCall> calls =
                List.of(increment, increment.sendTo(firstLeader), scenario.sendCall(READ, HOME, counter));
        scenario.runForRoundTrip();
        assertTrue(calls.stream().noneMatch(DirectCall::isAnswered));

        assertEquals(
                List.of(1L, 1L, 1L), calls.stream().map(DirectCall::awaitCount).toList());
    }

    @Test
    void answersFirstReadOfTermWithLastWriteOfPreviousTerm() {
        // The followers hold the write, but have yet to learn that it is committed.
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        scenario.crashLeader(HOME);
        SimulatedShard shard = scenario.cluster.getShard(HOME);
        HeldFrames responses =
                scenario.network.holdFrames(frame -> frame.isReplicationOf(HOME) && shard.findLeader() != null);
        responses.waitForFrames(1);
        ReplicaHost successor = shard.findLeader();
        DirectCall read = scenario.createCall(READ, HOME, counter).sendTo(successor);
        scenario.runForRoundTrip();
        assertFalse(read.isAnswered());
        responses.releaseFrames();

        assertEquals(1, read.awaitCount());
    }

    @Test
    void keepsAcknowledgedWriteWhoseFsyncFailedOnLeader() {
        firstLeader.setDiskSlowdown(10_000);
        firstLeader.getFiles().failSyncAfter(0);
        assertEquals(1, scenario.sendCall(INCREMENT, HOME, counter).awaitCount());
        scenario.waitUntil(() -> firstLeader.findReplica() == null);
        firstLeader.setDiskSlowdown(1);

        assertEquals(2, scenario.sendCall(INCREMENT, HOME, counter).awaitCount());
        scenario.checkConvergence();
    }

    @Test
    void undoesRowsAndResultsOfUncommittedBatches() {
        HeldFrames partition = scenario.isolateHomeLeader();
        DirectCall lostCall = scenario.sendCall(INCREMENT, HOME, counter, otherCounter);
        scenario.waitForSuccessor(firstLeader);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        healPartition(partition);
        assertEquals(Outcome.UNKNOWN, lostCall.awaitError().outcome());
        scenario.checkConvergence();
        scenario.waitUntil(() -> scenario.getLeader(HOME) == firstLeader);

        assertEquals(List.of(2L, 1L), lostCall.sendTo(firstLeader).awaitCounts());
    }

    /** A later checkpoint can replace a wrong one, so the replica restarts at several times. */
    @ParameterizedTest
    @ValueSource(ints = {10, 25, 50, 75, 100, 150, 200})
    void discardsCheckpointThatCopiedUndoneRows(int restartDelayMs) {
        HeldFrames partition = scenario.isolateHomeLeader();
        for (int batchCount = 0; batchCount < 4; batchCount++) {
            scenario.createPaddedCall(INCREMENT, HOME, List.of(counter), ROW_BYTES)
                    .sendTo(firstLeader);
            scenario.cluster.runFor(100);
        }
        scenario.cluster.runFor(1000);
        assertTrue(firstLeader.getFiles().copyFiles().keySet().stream().anyMatch(name -> name.startsWith("rows-")));
        // The successor commits other entries at the indexes that the checkpoint waits for.
        for (int batchCount = 0; batchCount < 8; batchCount++) {
            scenario.sendCall(INCREMENT, HOME, otherCounter).awaitResult();
        }
        healPartition(partition);
        scenario.cluster.runFor(restartDelayMs);
        firstLeader.closeReplica();

        scenario.checkConvergence();
        assertEquals(
                List.of(0L, 8L),
                scenario.sendCall(READ, HOME, counter, otherCounter).awaitCounts());
    }

    @Test
    void repeatsCheckpointTransferThatWasCorruptedOnTheNetwork() {
        scenario.sendPaddedCall(INCREMENT, HOME, List.of(counter), ROW_BYTES).awaitResult();
        ReplicaHost follower = scenario.getHosts(HOME).getLast();
        follower.closeReplica();
        follower.getFiles().restoreFiles(Map.of());
        for (int batchCount = 0; batchCount < 40; batchCount++) {
            scenario.sendPaddedCall(INCREMENT, HOME, List.of(otherCounter), ROW_BYTES)
                    .awaitResult();
            scenario.runForRoundTrip();
        }
        scenario.cluster.runFor(1000);
        // The log has been compacted, so the first padding that the follower can use is in a checkpoint.
        follower.openReplica();
        HeldFrames chunks = scenario.network.holdFrames(
                frame -> frame.receiverNodeId() == follower.getNode().getNodeId() && findPadding(frame) >= 0);
        chunks.waitForFrames(1);
        PeerFrame chunk = chunks.getFrames().getFirst();
        chunk.bytes()[findPadding(chunk)] ^= 1;
        chunks.releaseFrames();

        scenario.checkConvergence();
    }

    private void healPartition(HeldFrames partition) {
        partition.dropFrames();
        firstLeader.getNode().setClockSlowdown(1);
    }

    private static int findPadding(PeerFrame frame) {
        return new String(frame.bytes(), StandardCharsets.ISO_8859_1).indexOf("x".repeat(100));
    }
}
