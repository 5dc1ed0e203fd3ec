package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.engine.loan.LoanMessage.RepeatRequest;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.engine.loan.LoanMessage.ReturnAck;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import io.hotshard.testkit.ScriptedNetwork.PeerFrame;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The sequenced streams between HOME and OWNER lose, repeat and reorder frames, and change leaders. */
final class LinkScenarioTest {
    /** Exceeds a link's background timeout, and ends before the next periodic comparison of histories. */
    private static final int RECOVERY_MS = 320;

    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    private final ScriptedNetwork network = scenario.network;
    private final CounterId counter = scenario.getCounterId(OWNER, 0);
    private final CounterId nextCounter = scenario.getCounterId(OWNER, 1);

    /** Ends just after a comparison of histories, whose probes would also repair a loss. */
    @BeforeEach
    void openLink() {
        scenario.sendCall(READ, HOME, counter).awaitResult();
        scenario.cluster.runFor(100);
        int frameCount = network.getLinkFrames().size();
        scenario.waitUntil(() -> network.getLinkFrames().size() > frameCount);
        scenario.cluster.runFor(100);
        network.getLinkFrames().clear();
    }

    @Test
    void sendsThreeFramesPerLoanAndNoneOnlyToAcknowledge() {
        for (CounterId counterId : scenario.getCounterIds(OWNER, 0, 10)) {
            scenario.sendCall(INCREMENT, HOME, counterId);
            scenario.runForRoundTrip();
        }
        scenario.cluster.runFor(100);

        assertEquals(0, scenario.getStatistics(HOME).unacknowledgedReturnCount());
        assertEquals(3 * 10 + 1, network.getLinkFrames().size(), "only the last ReturnAck has a frame of its own");
    }

    @Test
    void repeatsNoAcquireThatWaitsAtItsOwner() {
        HeldFrames returns = network.holdMessages(Return.class);
        scenario.sendCall(INCREMENT, Scenario.THIRD, counter).awaitResult();
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);
        scenario.runForRoundTrip();
        network.getLinkFrames().clear();

        scenario.cluster.runFor(2_000);

        assertEquals(List.of(), network.findSentFrames(Acquire.class));
        assertEquals(1, scenario.sendCall(INCREMENT, HOME, nextCounter).awaitCount(), "the owner keeps reading");
        returns.dropFrames();
        assertEquals(2, increment.awaitCount());
    }

    @Test
    void findsAnyLeaderAtFirstContact() {
        scenario.waitForSuccessor(scenario.crashLeader(Scenario.THIRD));
        scenario.runForRoundTrip();

        DirectCall increment = scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(Scenario.THIRD, 0));
        scenario.runForRoundTrip();

        assertTrue(increment.isAnswered());
    }

    @Test
    void repeatsNoMessageToPausedLeader() {
        SimulatedNode ownerNode = scenario.getLeader(OWNER).getNode();
        ownerNode.pauseProcess();
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);
        scenario.cluster.runFor(70);
        ownerNode.resumeProcess();

        assertEquals(1, increment.awaitCount());
        assertEquals(1, network.findSentFrames(Acquire.class).size());
    }

    @Test
    void probesWhileAcquireIsUnanswered() {
        HeldFrames acquires = network.holdMessages(Acquire.class);
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);
        dropFirstFrame(acquires);

        scenario.cluster.runFor(60);

        assertTrue(increment.isAnswered());
    }

    @Test
    void stopsProbingOwnerThatIsAlwaysSlow() {
        List<CounterId> counterIds = scenario.getCounterIds(OWNER, 0, 80);
        counterIds.subList(0, 60).forEach(this::borrowFromSlowOwner);
        network.getLinkFrames().clear();
        counterIds.subList(60, 80).forEach(this::borrowFromSlowOwner);

        // Each expiry would add three probes and an answer to the four frames of a loan.
        int frameCount = network.getLinkFrames().size();
        assertTrue(frameCount < 20 * 7, "frameCount=" + frameCount);
    }

    @Test
    void probesWhileRowIsLent() {
        HeldFrames returns = network.holdMessages(Return.class);
        // The row is unchanged, so HOME keeps no record of its return.
        scenario.sendCall(READ, HOME, counter);
        dropFirstFrame(returns);

        scenario.cluster.runFor(RECOVERY_MS);

        assertEquals(0, scenario.getStatistics(OWNER).lentRowCount());
    }

    @Test
    void probesWhileOutboxHasRow() {
        HeldFrames acknowledgements = network.holdMessages(ReturnAck.class);
        scenario.sendCall(INCREMENT, HOME, counter);
        dropFirstFrame(acknowledgements);

        scenario.cluster.runFor(RECOVERY_MS - 60);

        assertEquals(0, scenario.getStatistics(HOME).unacknowledgedReturnCount());
    }

    @Test
    void repairsGapAtOnceAndRepeatsOnlyItsSegment() {
        HeldFrames acquires = network.holdMessages(Acquire.class);
        DirectCall first = scenario.sendCall(INCREMENT, HOME, counter);
        dropFirstFrame(acquires);

        DirectCall second = scenario.sendCall(INCREMENT, HOME, nextCounter);
        scenario.runForRoundTrip();

        assertTrue(first.isAnswered() && second.isAnswered());
        assertEquals(3, network.findSentFrames(Acquire.class).size());
    }

    @Test
    void deliversReorderedAndDuplicatedSegmentsOnceAndInOrder() {
        HeldFrames acquires = network.holdMessages(Acquire.class);
        DirectCall first = scenario.sendCall(INCREMENT, HOME, counter);
        acquires.waitForFrames(1);
        DirectCall second = scenario.sendCall(INCREMENT, HOME, nextCounter);
        acquires.waitForFrames(2);

        deliverFrame(acquires.getFrames().get(1));
        assertFalse(second.isAnswered());
        deliverFrame(acquires.getFrames().get(0));
        assertTrue(first.isAnswered() && second.isAnswered());

        network.getLinkFrames().clear();
        acquires.releaseFrames();
        scenario.runForRoundTrip();
        assertEquals(List.of(), network.findSentFrames(Grant.class));
    }

    @Test
    void sendsRefusedSegmentOnceBackpressureEnds() {
        network.setBackpressure(true);
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);
        scenario.cluster.runFor(3);
        network.setBackpressure(false);

        scenario.runForRoundTrip();

        assertTrue(increment.isAnswered());
    }

    @Test
    void ignoresAcknowledgementForPreviousLeader() {
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        scenario.cluster.runFor(100);
        PeerFrame staleFrame = network.findSentFrames(ReturnAck.class).getFirst();
        HeldFrames lostFrames = network.holdFrames(frame -> frame.isFromShardToShard(HOME, OWNER));
        scenario.crashLeader(HOME);
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);
        scenario.runForRoundTrip();

        network.deliverFrame(staleFrame, scenario.getLeader(HOME).getNode().getNodeId());
        lostFrames.dropFrames();

        assertEquals(2, increment.awaitCount());
    }

    @Test
    void repeatsAcknowledgedAcquireToNextLeader() {
        HeldFrames replication = network.holdReplication(OWNER);
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);
        waitForStreamAcknowledgement();

        scenario.crashLeader(OWNER);
        replication.dropFrames();

        assertEquals(1, increment.awaitCount());
    }

    @Test
    void repeatsAcknowledgedReturnToNextLeader() {
        HeldFrames returns = network.holdMessages(Return.class);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        returns.waitForFrames(1);
        HeldFrames replication = network.holdReplication(OWNER);
        returns.releaseFrames();
        scenario.sendCall(READ, HOME, nextCounter);
        waitForStreamAcknowledgement();

        scenario.crashLeader(OWNER);
        replication.dropFrames();

        assertEquals(1, scenario.sendCall(READ, OWNER, counter).awaitCount());
        assertEquals(List.of(), network.findSentFrames(RepeatRequest.class), "the owner found a gap in the returns");
    }

    /** OWNER cannot commit, so its next frame answers a probe, and acknowledges all that it has received. */
    private void waitForStreamAcknowledgement() {
        network.getLinkFrames().clear();
        scenario.waitUntil(
                () -> network.getLinkFrames().stream().anyMatch(frame -> frame.isFromShardToShard(OWNER, HOME)));
        scenario.cluster.runFor(2);
    }

    private void borrowFromSlowOwner(CounterId counterId) {
        HeldFrames frames = network.holdFrames(frame -> frame.isFromShardToShard(OWNER, HOME));
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counterId);
        scenario.cluster.runFor(80);
        frames.releaseFrames();
        increment.awaitResult();
    }

    private static void dropFirstFrame(HeldFrames frames) {
        frames.waitForFrames(1);
        frames.dropFrames();
    }

    private void deliverFrame(PeerFrame frame) {
        network.deliverFrame(frame, frame.receiverNodeId());
        scenario.runForRoundTrip();
    }
}
