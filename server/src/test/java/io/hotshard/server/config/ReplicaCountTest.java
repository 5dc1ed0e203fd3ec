package io.hotshard.server.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ReplicaCountTest {
    @Test
    void refusesMoreReplicasThanShardCanHave() {
        List<NodeAddress> nodes =
                IntStream.range(0, 9).mapToObj(ReplicaCountTest::createNode).toList();
        assertEquals(
                7, ClusterConfig.createCluster(nodes, 1, 7, Transport.LOOPBACK).replicaCount());
        ConfigurationException failure = assertThrows(
                ConfigurationException.class, () -> ClusterConfig.createCluster(nodes, 1, 8, Transport.LOOPBACK));
        assertEquals("replicaCount=8 exceeds the maximum of 7", failure.getMessage());
    }

    private static NodeAddress createNode(int nodeId) {
        return NodeAddress.parseAddress("127.0.0.1:" + (7400 + 2 * nodeId));
    }
}
