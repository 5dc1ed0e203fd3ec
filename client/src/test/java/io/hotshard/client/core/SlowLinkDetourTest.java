package io.hotshard.client.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.protocol.RelayFrame;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

final class SlowLinkDetourTest {
    /** On a slow link, the reply to the detour's attempt queues behind the leader's, and can miss the deadline. */
    @Test
    @ExpectedToFail(
            value = "a detour discards the replies that the leader has sent",
            withExceptions = AssertionFailedError.class)
    void acceptsLeaderReplyThatArrivesAfterDetourBegins() {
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
    }
}
