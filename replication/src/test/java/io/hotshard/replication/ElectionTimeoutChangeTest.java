package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

/** The new election timeout is below the leader's heartbeat interval, and reaches the followers first. */
class ElectionTimeoutChangeTest {
    private static final int SHORT_TIMEOUT_MS = TestCluster.ELECTION_TIMEOUT_MS / 10;

    private final TestCluster cluster = TestCluster.startCluster(1, 3);
    private final TestNode leader = cluster.getNode(0);

    @Test
    void keepsLeaderThatGetsShorterTimeoutLast() {
        long term = leader.replica.getStatus().term();

        shortenTimeout();

        cluster.nodes.forEach(
                node -> assertEquals(term, node.replica.getStatus().term()));
    }

    @Test
    void electsLeaderAfterShorterTimeout() {
        shortenTimeout();
        cluster.isolateNode(leader);

        cluster.waitUntil(
                TestCluster.ELECTION_TIMEOUT_MS / 2,
                () -> cluster.nodes.stream()
                        .anyMatch(node -> node != leader && node.getRole() == ReplicaStatus.Role.LEADER));
    }

    private void shortenTimeout() {
        cluster.getNode(1).replica.setElectionTimeoutMs(SHORT_TIMEOUT_MS);
        cluster.getNode(2).replica.setElectionTimeoutMs(SHORT_TIMEOUT_MS);
        cluster.runForMs(3_000);
        leader.replica.setElectionTimeoutMs(SHORT_TIMEOUT_MS);
        cluster.runForMs(3_000);
    }
}
