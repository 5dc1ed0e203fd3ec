package io.hotshard.client.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.hotshard.api.Outcome;
import io.hotshard.client.EchoApplication;
import io.hotshard.client.EchoApplication.Message;
import io.hotshard.client.core.FakeCluster.Completion;
import io.hotshard.client.core.FakeCluster.NodeState;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.RelayCandidates;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DirectoryRefresherTest {
    private final FakeCluster cluster = new FakeCluster(ClientOptions.DEFAULT, 1);

    @Test
    void findsMovedShardWithTimeoutsBelowOneSecond() {
        cluster.directory = createDirectory(1, 0, List.of(0, 1, 2));
        cluster.client.connectToAllNodes();
        cluster.advanceMs(10);
        moveShard(1, List.of(1, 2));
        cluster.killNode(0);

        cluster.submitCall(EchoApplication.ECHO, new Message(1, ""), 300);
        cluster.advanceMs(400);
        Completion secondCall = cluster.submitCall(EchoApplication.ECHO, new Message(1, ""), 300);
        cluster.advanceMs(400);

        assertNotNull(secondCall.result, () -> String.valueOf(secondCall.error));
    }

    @Test
    void requestsNoDirectoryForTimeoutWhileShardAnswers() {
        cluster.client.connectToAllNodes();
        cluster.leaderScript = attempt -> null;
        cluster.submitCall(1);
        cluster.advanceMs(10);
        cluster.writable = false;
        cluster.directory = FakeCluster.createDirectory(2, RangeMap.divideEqually(1));
        Completion unsentCall = cluster.submitCall(EchoApplication.ECHO, new Message(1, ""), 300);
        cluster.advanceMs(10);

        cluster.attempts.get(0).sendReply(cluster.attempts.get(0).encodeEcho());
        cluster.advanceMs(400);

        assertEquals(Outcome.NOT_APPLIED, unsentCall.error.getOutcome());
        assertEquals(1, cluster.client.getDirectory().getVersion());
    }

    @Test
    void reconnectsWhileIdle() {
        cluster.advanceMs(10);
        cluster.directory = FakeCluster.createDirectory(2, RangeMap.divideEqually(1));

        cluster.killNode(cluster.connections.get(0).nodeId);
        cluster.advanceMs(1_000);

        assertEquals(2, cluster.client.getDirectory().getVersion());
    }

    @Test
    void leavesUnresponsiveNodeWhileIdle() {
        cluster.advanceMs(10);
        cluster.directory = FakeCluster.createDirectory(2, RangeMap.divideEqually(1));

        cluster.nodeStates[cluster.connections.get(0).nodeId] = NodeState.UNRESPONSIVE;
        cluster.advanceMs(30_000);

        assertEquals(2, cluster.client.getDirectory().getVersion());
    }

    @Test
    void asksSeedThatIsNewerThanDirectory() {
        cluster.directory =
                new Directory(1, FakeCluster.ADDRESSES.subList(0, 1), List.of(List.of(0)), RangeMap.divideEqually(1));
        cluster.killNode(0);
        cluster.advanceMs(200);
        moveShard(1, List.of(1, 2));

        Completion call = cluster.submitCall(1);
        cluster.advanceMs(FakeCluster.TIMEOUT_MS);

        assertNotNull(call.result, () -> String.valueOf(call.error));
    }

    @Test
    void opensNoConnectionToRemovedNode() {
        moveShard(1, List.of(1, 2));
        cluster.killNode(0);
        cluster.client.connectToAllNodes();
        cluster.advanceMs(200);
        int connectionCount = cluster.connections.size();

        cluster.advanceMs(60_000);

        assertEquals(2, cluster.client.countConnectedNodes());
        assertEquals(connectionCount, cluster.connections.size());
    }

    private void moveShard(int nodeId, List<Integer> activeNodeIds) {
        cluster.directory = createDirectory(2, nodeId, activeNodeIds);
        cluster.setLeader(nodeId);
    }

    /** The only shard has one replica. */
    private static Directory createDirectory(long version, int replicaNodeId, List<Integer> activeNodeIds) {
        return new Directory(
                version,
                FakeCluster.ADDRESSES,
                List.of(List.of(replicaNodeId)),
                RangeMap.divideEqually(1),
                new RelayCandidates(List.of(), activeNodeIds, List.of()));
    }
}
