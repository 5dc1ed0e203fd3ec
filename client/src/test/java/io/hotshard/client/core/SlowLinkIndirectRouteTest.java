package io.hotshard.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.RelayFrame;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SlowLinkIndirectRouteTest {
    /** On a slow link, the reply to the indirect route's attempt queues behind the leader's, and can miss the deadline. */
    @Test
    void acceptsLeaderReplyThatArrivesAfterIndirectRouteBegins() {
        FakeCluster cluster = FakeCluster.startConnected(ClientOptions.DEFAULT);
        cluster.leaderScript = attempt -> null;
        FakeCluster.Completion completion = cluster.submitCall(1);
        cluster.advanceMs(50);
        FakeCluster.Attempt attempt = cluster.attempts.get(0);
        Arrays.fill(cluster.nodeStates, FakeCluster.NodeState.UNRESPONSIVE);
        cluster.advanceMs(400);
        cluster.connections.stream()
                .filter(connection -> connection.nodeId == 1)
                .forEach(follower -> follower.sendToClient(RelayFrame.encodeNotice(RelayFrame.Kind.OFFER, 0, 0)));
        cluster.advanceMs(100);

        attempt.sendReply(attempt.encodeEcho());
        cluster.advanceMs(1);

        assertEquals(attempt.message(), completion.result);
        assertEquals(0, cluster.client.getPendingCallCount());
    }

    @ParameterizedTest
    @CsvSource({"1, 360, 2", "50, 410, 2", "500, 860, 1", "2000, 2360, 1", "500, 2360, 2"})
    void delaysIndirectRouteWithRoundTripTime(int roundTripMs, int silenceMs, int expectedAttemptCount) {
        FakeCluster cluster = startWithUnansweredCall();
        cluster.nodeStates[0] = FakeCluster.NodeState.UNRESPONSIVE;
        cluster.advanceMs(silenceMs);

        sendOffer(cluster, roundTripMs);

        assertEquals(expectedAttemptCount, cluster.attempts.size());
    }

    /** A call that waits for a loan gets no reply, although the leader is reachable. */
    @Test
    void usesIndirectRouteOnlyAfterLeaderStopsAnsweringProbes() {
        FakeCluster cluster = startWithUnansweredCall();
        cluster.advanceMs(350);
        for (int round = 0; round < 100; round++) {
            sendOffer(cluster, 0);
            cluster.advanceMs(10);
        }
        assertEquals(1, cluster.attempts.size());

        cluster.nodeStates[0] = FakeCluster.NodeState.UNRESPONSIVE;
        cluster.advanceMs(550);
        sendOffer(cluster, 0);

        assertEquals(2, cluster.attempts.size());
    }

    private static FakeCluster startWithUnansweredCall() {
        FakeCluster cluster = FakeCluster.startConnected(ClientOptions.DEFAULT);
        cluster.leaderScript = attempt -> null;
        cluster.submitCall(1);
        cluster.advanceMs(1);
        return cluster;
    }

    private static void sendOffer(FakeCluster cluster, int roundTripMs) {
        long probeTimeNs = cluster.nowNs - CallFrame.PROBE_HOLD_NS - MILLISECONDS.toNanos(roundTripMs);
        byte[] offer = RelayFrame.encodeNotice(RelayFrame.Kind.OFFER, 0, ProbeTiming.createCallId(probeTimeNs));
        cluster.connections.stream()
                .filter(connection -> connection.nodeId == 1)
                .forEach(follower -> follower.sendToClient(offer));
        // The offer and a relayed attempt arrive, but not that attempt's refusal.
        cluster.advanceNs(2 * FakeCluster.ONE_WAY_DELAY_NS + 10);
    }
}
