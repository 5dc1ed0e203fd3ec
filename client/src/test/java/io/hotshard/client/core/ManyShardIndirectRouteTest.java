package io.hotshard.client.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.client.EchoApplication;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.RelayFrame;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A client has one call for each shard, and is cut off from node 0, which leads them all. Node 1 offers to relay. */
final class ManyShardIndirectRouteTest {
    private static final int OFFER_INTERVAL_MS = 250;

    @Test
    void reachesSixteenShardsThroughFollower() {
        assertEquals(16, countResults(16), "resultCount");
    }

    @Test
    void reachesSeventeenShardsThroughFollower() {
        assertEquals(17, countResults(17), "resultCount");
    }

    private static long countResults(int shardCount) {
        FakeCluster cluster = new FakeCluster(ClientOptions.DEFAULT, 1);
        cluster.directory = new Directory(
                1,
                FakeCluster.ADDRESSES,
                Collections.nCopies(shardCount, List.of(0, 1, 2)),
                RangeMap.divideEqually(shardCount));
        cluster.client.connectToAllNodes();
        cluster.advanceMs(10);
        cluster.nodeStates[0] = FakeCluster.NodeState.UNRESPONSIVE;
        // Node 1 returns the leader's results for relayed calls. The followers hold all direct probes.
        cluster.leaderViews[1] = 1;
        cluster.callReceiver = (connection, frame) -> {};
        List<FakeCluster.Completion> calls = IntStream.range(0, shardCount)
                .mapToObj(shardId -> cluster.submitCall(findAccountId(cluster.directory, shardId)))
                .toList();

        for (int elapsedMs = 0; elapsedMs < FakeCluster.TIMEOUT_MS; elapsedMs += OFFER_INTERVAL_MS) {
            cluster.advanceMs(OFFER_INTERVAL_MS);
            IntStream.range(0, shardCount).forEach(shardId -> sendOffer(cluster, shardId));
        }
        return calls.stream().filter(call -> call.result != null).count();
    }

    private static void sendOffer(FakeCluster cluster, int shardId) {
        int probeCallId = ProbeTiming.createCallId(cluster.nowNs - CallFrame.PROBE_HOLD_NS);
        byte[] offer = RelayFrame.encodeNotice(RelayFrame.Kind.OFFER, shardId, probeCallId);
        cluster.connections.stream()
                .filter(connection -> connection.nodeId == 1 && !connection.closed)
                .forEach(follower -> follower.sendToClient(offer));
    }

    private static long findAccountId(Directory directory, int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> directory.findShardId(EchoApplication.ACCOUNT.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }
}
