package io.hotshard.client.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.client.EchoApplication.Message;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.RelayCandidates;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.RelayFrame.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The client cannot reach node 0, which leads. */
final class DeclinedIndirectRouteTest {
    private static final int RETRY_DELAY_MS = 10_000;

    private final FakeCluster cluster = new FakeCluster(ClientOptions.DEFAULT, 1);

    @Test
    void keepsIndirectRouteThroughBusyFollower() {
        cutLeader(List.of());
        sendOffer(1);
        sendFrame(1, new RelayFrame(Kind.DECLINE, 0, RETRY_DELAY_MS, 100, new byte[0]).encodeFrame());

        assertEquals(List.of(1), listDestinationsOfNextCall());
    }

    @Test
    void prefersOfferOfFollowerThatHasNotFailed() {
        cutLeader(List.of());
        sendOffer(1);
        // The client first selects node 2 as an ordinary relay, which releases it.
        sendFrame(1, RelayFrame.encodeNotice(Kind.DECLINE, 0, RETRY_DELAY_MS));
        sendFrame(2, RelayFrame.encodeNotice(Kind.RELEASE, 0, 0));
        cluster.advanceMs(360);
        sendOffer(1);
        sendOffer(2);

        assertEquals(List.of(2), listDestinationsOfNextCall());
    }

    @Test
    void acceptsOfferWhileSelectedRelayIsConnecting() {
        cluster.nodeStates[2] = FakeCluster.NodeState.UNRESPONSIVE;
        cutLeader(List.of(2));
        sendFrame(0, new RelayFrame(Kind.REDIRECT, 0, 0, 100, new byte[0]).encodeFrame());
        sendOffer(1);

        assertEquals(List.of(1), listDestinationsOfNextCall());
    }

    private void cutLeader(List<Integer> relayNodeIds) {
        cluster.directory = new Directory(
                1,
                FakeCluster.ADDRESSES,
                List.of(List.of(0, 1, 2)),
                RangeMap.divideEqually(1),
                new RelayCandidates(List.of(), relayNodeIds, List.of()));
        cluster.client.connectToAllNodes();
        cluster.advanceMs(200);
        cluster.nodeStates[0] = FakeCluster.NodeState.UNRESPONSIVE;
        cluster.submitCall(1);
        cluster.advanceMs(360);
    }

    private List<Integer> listDestinationsOfNextCall() {
        cluster.submitCall(2);
        cluster.advanceMs(50);
        return cluster.attempts.stream()
                .filter(attempt -> attempt.message().equals(new Message(2, "")))
                .map(attempt -> attempt.connection().nodeId)
                .distinct()
                .toList();
    }

    private void sendOffer(int nodeId) {
        int probeCallId = ProbeTiming.createCallId(cluster.nowNs - CallFrame.PROBE_HOLD_NS);
        sendFrame(nodeId, RelayFrame.encodeNotice(Kind.OFFER, 0, probeCallId));
    }

    private void sendFrame(int nodeId, byte[] frame) {
        cluster.connections.stream()
                .filter(connection -> connection.nodeId == nodeId)
                .forEach(connection -> connection.sendToClient(frame));
        cluster.advanceMs(1);
    }
}
