package io.hotshard.client.core;

import static io.hotshard.client.EchoApplication.ECHO;
import static io.hotshard.client.EchoApplication.URGENT_ECHO;
import static io.hotshard.client.core.FakeCluster.ONE_WAY_DELAY_NS;
import static io.hotshard.client.core.FakeCluster.encodeError;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.client.EchoApplication.Message;
import io.hotshard.client.core.FakeCluster.Attempt;
import io.hotshard.client.core.FakeCluster.Completion;
import io.hotshard.client.core.FakeCluster.NodeState;
import io.hotshard.client.core.FakeCluster.ReceivedFrame;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
    private final FakeCluster cluster = FakeCluster.startConnected(ClientOptions.DEFAULT);

    @Test
    void followsLeaderHintWithoutProbing() {
        cluster.setLeader(2);
        Completion call = cluster.submitCall(1);
        cluster.advanceNs(4 * ONE_WAY_DELAY_NS);
        assertNotNull(call.result);
        assertEquals(0, cluster.probeCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 19, 20, 21, 22, 40})
    void reachesNewLeaderWithin5MsOfElectionAfterCrash(int electionMs) {
        List<Completion> calls = cluster.submitCalls(10_000);
        cluster.killNode(0);
        cluster.advanceMs(electionMs);
        cluster.setLeader(1);
        cluster.advanceMs(5);
        assertAllSentOnceTo(1, calls);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 207, 214, 250, 300, 400})
    void reachesNewLeaderWithin30MsOfElectionAfterTimeout(int electionMs) {
        cluster.nodeStates[0] = NodeState.UNRESPONSIVE;
        List<Completion> calls = cluster.submitCalls(10_000);
        cluster.advanceMs(electionMs);
        cluster.setLeader(2);
        cluster.advanceMs(30);
        assertAllSentOnceTo(2, calls);
        assertTrue(cluster.probeCount <= electionMs / 8, "probeCount=" + cluster.probeCount);
    }

    @Test
    void repeatsLostAttemptBeforeLaterHighPriorityCall() {
        cluster.leaderScript = attempt -> null;
        cluster.submitCall(ECHO, new Message(1, ""), 1_000);
        cluster.advanceMs(1);
        cluster.submitCall(URGENT_ECHO, new Message(2, ""), 1_000);
        cluster.advanceMs(1);
        cluster.killNode(0);
        cluster.frames.clear();
        cluster.setLeader(1);
        cluster.advanceMs(5);
        assertEquals(
                List.of(Priority.NORMAL, Priority.HIGH),
                cluster.frames.stream().map(ReceivedFrame::priority).toList());
    }

    @Test
    void resendsNothingWhileSlowLeaderStillLeads() {
        cluster.leaderScript = attempt -> null;
        cluster.leaderViews[1] = 2;
        cluster.submitCalls(100);
        cluster.advanceMs(2_000);
        assertEquals(100, cluster.attempts.size());
    }

    @Test
    void sendsNoProbeToSlowShard() {
        cluster.leaderScript = attempt -> null;
        for (int index = 0; index < 10; index++) {
            cluster.submitCall(index);
            cluster.advanceMs(40);
            Attempt attempt = cluster.attempts.get(index);
            attempt.sendReply(attempt.encodeEcho());
            cluster.advanceMs(1);
            assertEquals(0, cluster.probeCount);
        }

        cluster.leaderScript = Attempt::encodeEcho;
        cluster.nodeStates[0] = NodeState.UNRESPONSIVE;
        Completion call = cluster.submitCall(10);
        cluster.advanceMs(200);
        cluster.setLeader(2);
        cluster.advanceMs(30);
        assertNotNull(call.result);
    }

    @Test
    void keepsRelayWhoseAnswersAreUsuallySlow() {
        Arrays.setAll(cluster.leaderViews, nodeId -> nodeId);
        cluster.leaderScript = attempt -> null;
        cluster.connections.get(0).sendToClient(RelayFrame.encodeNotice(RelayFrame.Kind.REDIRECT, 0, 0));
        cluster.advanceMs(1);
        for (int index = 0; index < 20; index++) {
            cluster.submitCall(index);
            cluster.advanceMs(1);
            Attempt attempt = cluster.attempts.get(index);
            int relayNodeId = attempt.connection().nodeId;
            assertNotEquals(0, relayNodeId);
            cluster.nodeStates[relayNodeId] = NodeState.UNRESPONSIVE;
            cluster.advanceMs(index < 19 ? 90 : 300);
            cluster.nodeStates[relayNodeId] = NodeState.UP;
            attempt.sendReply(attempt.encodeEcho());
            cluster.advanceMs(1);
        }
        assertEquals(20, cluster.attempts.size());
    }

    @Test
    void limitsProbesWhileEveryShardIsSlowAndStillFindsNewLeaders() {
        int shardCount = 500;
        cluster.directory = new Directory(
                2,
                FakeCluster.ADDRESSES,
                Collections.nCopies(shardCount, List.of(0, 1, 2)),
                RangeMap.divideEqually(shardCount));
        cluster.connections.get(0).sendToClient(cluster.directory.encodeFrame());
        cluster.advanceMs(10);
        cluster.leaderScript = attempt -> null;
        List<Completion> calls = cluster.submitCalls(10 * shardCount);
        cluster.advanceMs(2_000);
        assertTrue(cluster.probeCount <= 3 * shardCount, "probeCount=" + cluster.probeCount);

        cluster.leaderScript = Attempt::encodeEcho;
        cluster.nodeStates[0] = NodeState.UNRESPONSIVE;
        cluster.setLeader(2);
        cluster.advanceMs(7_000);
        assertTrue(calls.stream().allMatch(call -> call.result != null));
    }

    @Test
    void takesBackCallsFromDeposedLeaderThatBecomesUnresponsive() {
        cluster.leaderScript = attempt -> null;
        Completion parkedCall = cluster.submitCall(1);
        cluster.advanceMs(1);
        cluster.leaderScript = Attempt::encodeEcho;
        cluster.setLeader(1);
        cluster.submitCall(2);
        cluster.advanceMs(30);
        assertEquals(1, parkedCall.result.accountId());
    }

    @Test
    void failsOverWithExhaustedRetryBudget() {
        cluster.leaderScript = attempt -> encodeError(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED);
        cluster.submitCalls(3 * RetryBudget.BURST_RETRIES);
        cluster.advanceMs(20);
        cluster.leaderScript = Attempt::encodeEcho;
        cluster.setLeader(1);
        List<Completion> calls = cluster.submitCalls(10_000);
        cluster.advanceMs(2);
        assertTrue(calls.stream().allMatch(call -> call.result != null));
    }

    @Test
    void replacesHalfOpenConnection() {
        cluster.connections.forEach(connection -> connection.closed = connection.nodeId == 0);
        Completion call = cluster.submitCall(1);
        cluster.advanceMs(3_100);
        assertNotNull(call.result);
    }

    @Test
    void replacesConnectionAfterMalformedFrame() {
        cluster.leaderScript = attempt -> cluster.attempts.size() == 1 ? new byte[] {1, 99} : attempt.encodeEcho();
        Completion call = cluster.submitCall(1);
        cluster.advanceMs(10);
        assertNotNull(call.result);
        assertTrue(cluster.attempts.get(0).connection().closed);
    }

    @Test
    void refreshesStaleDirectory() {
        cluster.directory = FakeCluster.createDirectory(
                2, new RangeMap(List.of(new ShardRange(Long.MIN_VALUE, Long.MAX_VALUE, 1))));
        Completion call = cluster.submitCall(1);
        cluster.advanceMs(5);
        assertNotNull(call.result);
        assertEquals(
                List.of(0, 1), cluster.attempts.stream().map(Attempt::shardId).toList());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void startsWithDeadAndUnresponsiveSeeds(long seed) {
        FakeCluster degraded = new FakeCluster(ClientOptions.DEFAULT, seed);
        degraded.nodeStates[0] = NodeState.UNRESPONSIVE;
        degraded.nodeStates[1] = NodeState.DOWN;
        degraded.setLeader(2);
        Completion call = degraded.submitCall(1);
        degraded.advanceMs(100);
        assertNotNull(call.result);
    }

    @Test
    void completesEveryCallOnceUnderRandomFaults() {
        Random random = new Random(1);
        List<Completion> calls = new ArrayList<>();
        cluster.leaderScript = attempt -> switch (random.nextInt(20)) {
            case 0 -> null;
            case 1 -> encodeError(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED);
            case 2 -> encodeError(ErrorCode.UNAVAILABLE, Outcome.UNKNOWN);
            default -> attempt.encodeEcho();
        };
        while (calls.size() < 20_000) {
            calls.add(cluster.submitCall(ECHO, new Message(calls.size(), ""), 1 + random.nextInt(5_000)));
            int nodeId = random.nextInt(3);
            switch (random.nextInt(200)) {
                case 0 -> cluster.killNode(nodeId);
                case 1 -> cluster.nodeStates[nodeId] = NodeState.UNRESPONSIVE;
                case 2, 3, 4, 5 -> cluster.nodeStates[nodeId] = NodeState.UP;
                case 6 -> cluster.leaderViews[nodeId] = random.nextInt(4) - 1;
                case 7 -> cluster.setLeader(nodeId);
                default -> cluster.advanceNs(random.nextInt(2_000_000));
            }
        }
        cluster.advanceMs(5_020);
        assertEquals(0, cluster.client.getPendingCallCount());
        for (int index = 0; index < calls.size(); index++) {
            Completion call = calls.get(index);
            assertTrue(call.error != null || call.result.accountId() == index, "result of call " + index);
        }
    }

    private void assertAllSentOnceTo(int nodeId, List<Completion> calls) {
        assertTrue(calls.stream().allMatch(call -> call.result != null));
        assertEquals(calls.size(), cluster.attempts.size());
        assertTrue(cluster.attempts.stream().allMatch(attempt -> attempt.connection().nodeId == nodeId));
    }

    @Test
    void usesIndirectRoutePromptlyAfterReadOfPartialFrameOnFastLink() {
        FakeCluster cutCluster = FakeCluster.startConnected(ClientOptions.DEFAULT);
        cutCluster.submitCall(1);
        cutCluster.advanceMs(50);
        cutCluster.attempts.get(0).connection().sendPartialFrame();
        cutCluster.nodeStates[0] = NodeState.UNRESPONSIVE;
        cutCluster.submitCall(2);
        cutCluster.advanceMs(330);
        FakeCluster.FakeConnection follower = cutCluster.connections.stream()
                .filter(connection -> connection.nodeId == 1)
                .findFirst()
                .orElseThrow();
        cutCluster.leaderViews[1] = 1;
        int attemptCount = cutCluster.attempts.size();

        follower.sendToClient(RelayFrame.encodeNotice(RelayFrame.Kind.OFFER, 0, 0));
        cutCluster.advanceMs(1);

        assertEquals(attemptCount + 1, cutCluster.attempts.size());
        assertEquals(follower, cutCluster.attempts.get(attemptCount).connection());
    }

    @Test
    void usesNoIndirectRouteInPauseAfterFrameThatArrivedSlowly() {
        FakeCluster slowCluster = FakeCluster.startConnected(ClientOptions.DEFAULT);
        slowCluster.leaderScript = attempt -> null;
        slowCluster.submitCall(1);
        slowCluster.advanceMs(50);
        FakeCluster.Attempt attempt = slowCluster.attempts.get(0);
        attempt.connection().sendPartialFrame();
        slowCluster.advanceMs(20);
        attempt.sendReply(attempt.encodeEcho());
        slowCluster.nodeStates[0] = NodeState.UNRESPONSIVE;
        slowCluster.submitCall(2);
        slowCluster.advanceMs(330);
        FakeCluster.FakeConnection follower = slowCluster.connections.stream()
                .filter(connection -> connection.nodeId == 1)
                .findFirst()
                .orElseThrow();
        slowCluster.leaderViews[1] = 1;
        int attemptCount = slowCluster.attempts.size();

        follower.sendToClient(RelayFrame.encodeNotice(RelayFrame.Kind.OFFER, 0, 0));
        slowCluster.advanceMs(1);

        assertEquals(attemptCount, slowCluster.attempts.size());
    }

    @Test
    void usesNoIndirectRouteWhileLeaderSendsFrame() {
        FakeCluster slowCluster = FakeCluster.startConnected(ClientOptions.DEFAULT);
        slowCluster.leaderScript = attempt -> null;
        FakeCluster.Completion completion = slowCluster.submitCall(1);
        slowCluster.advanceMs(50);
        FakeCluster.Attempt attempt = slowCluster.attempts.get(0);
        FakeCluster.FakeConnection follower = slowCluster.connections.stream()
                .filter(connection -> connection.nodeId == 1)
                .findFirst()
                .orElseThrow();
        for (int round = 0; round < 50; round++) {
            attempt.connection().sendPartialFrame();
            follower.sendToClient(RelayFrame.encodeNotice(RelayFrame.Kind.OFFER, 0, 0));
            slowCluster.advanceMs(100);
        }
        attempt.sendReply(attempt.encodeEcho());
        slowCluster.advanceMs(1);

        assertEquals(List.of(attempt), slowCluster.attempts);
        assertEquals(attempt.message(), completion.result);
    }
}
