package io.hotshard.testkit;

import static io.hotshard.testkit.Preconditions.requireState;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ShardReplica;
import io.hotshard.engine.history.AcceptedLoss;
import io.hotshard.engine.history.PeerRecovery;
import io.hotshard.testkit.DataLossCluster.Backup;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica returns with acknowledged commits that the rest of its shard has lost. HOME borrows the rows of OWNER. */
final class LostCommitReportTest {
    /** Exceeds an election, and the shards' comparison of their histories. */
    private static final int DETECTION_MS = 5000;

    @AutoClose
    private final DataLossCluster scenario = new DataLossCluster(
            1,
            new ClusterOptions(
                    5, 2, 3, 1, 0.2, 0.2, ClusterOptions.createUnreplicated(1).shardOptions()));

    private final List<ReplicaHost> hosts = scenario.getHosts(HOME);

    private long keptTransactionId;

    @Test
    void namesTransactionThatRecoveryLeftHalfApplied() {
        long transactionId = recoverWithoutPayment();
        // The preferred node can take over before the command asks.
        ReplicaHost firstLeader = scenario.getLeader(HOME);
        firstLeader.deliverInput(ShardReplica::startDraining);
        scenario.waitUntil(() -> !firstLeader.findStatus().serving());

        List<AcceptedLoss> losses = scenario.getHistoryStatus(HOME).acceptedLosses();
        assertEquals(
                List.of(OWNER), losses.stream().map(AcceptedLoss::peerShardId).toList());
        assertTrue(losses.getFirst().firstId() > keptTransactionId, losses::toString);
        assertTrue(
                losses.getFirst().firstId() <= transactionId
                        && transactionId <= losses.getFirst().lastId(),
                losses::toString);
    }

    /** The restored replicas start a term of their own before the recovery, whose IDs exceed the lost ones. */
    @ParameterizedTest(name = "leaderChangeCount={0}")
    @ValueSource(ints = {0, 1, 2})
    void namesOnlyLostTransactionsAfterRestoreFromCopies(int leaderChangeCount) {
        long keptId = commitPayment(OWNER);
        List<Backup> copies = scenario.copyShard(HOME);
        scenario.restoreReplicas(copies);
        scenario.cluster.runFor(DETECTION_MS);
        long lostId = commitPayment(OWNER);

        List<AcceptedLoss> losses = recoverAfterLeaderChanges(copies, leaderChangeCount);

        assertEquals(
                List.of(OWNER), losses.stream().map(AcceptedLoss::peerShardId).toList());
        AcceptedLoss loss = losses.getFirst();
        assertTrue(keptId < loss.firstId() && loss.firstId() <= lostId && lostId <= loss.lastId(), loss::toString);
    }

    @Test
    void namesLostTransactionOfTermWithFastClocks() {
        commitPayment(OWNER);
        List<Backup> copies = scenario.copyShard(HOME);
        scenario.cluster.getNodes().forEach(node -> node.setWallOffsetMs(20_000));
        scenario.cluster.runFor(DETECTION_MS);
        long lostId = commitPayment(OWNER);
        for (int changeCount = 0; changeCount < 3; changeCount++) {
            scenario.restartLeader(HOME);
            scenario.cluster.runFor(DETECTION_MS);
        }
        commitPayment(OWNER);
        scenario.cluster.getNodes().forEach(node -> node.setWallOffsetMs(0));

        List<AcceptedLoss> losses = recoverAfterLeaderChanges(copies, 0);

        assertTrue(losses.stream().anyMatch(loss -> loss.firstId() <= lostId), () -> lostId + " is not in " + losses);
    }

    @Test
    void namesNoShardWhoseTransactionsAreAllKept() {
        commitPayment(OWNER);
        List<Backup> copies = scenario.copyShard(HOME);
        commitPayment(HOME);

        assertEquals(List.of(), recoverAfterLeaderChanges(copies, 1));
    }

    /** The first payer's row is older than the loss, and the second one's changes fill the ring buffer. */
    @ParameterizedTest(name = "earlierChangeCount={0}")
    @ValueSource(ints = {1, PeerRecovery.MAX_ROW_COUNT + 3})
    void namesRowThatOnlyOwnerHasChanged(int earlierChangeCount) {
        scenario.completePayment(HOME, OWNER, 1);
        for (int changeCount = 0; changeCount < earlierChangeCount; changeCount++) {
            scenario.completePayment(HOME, OWNER, 2);
        }
        recoverWithoutPayment();

        AcceptedLoss loss = scenario.getHistoryStatus(HOME).acceptedLosses().getFirst();
        assertEquals(
                List.of("payers of " + PaymentApplication.PARTITION.getName() + ":"
                        + scenario.findPartitionId(OWNER, 0)),
                scenario.getHistoryStatus(OWNER).peerRecoveries().stream()
                        .flatMap(recovery -> recovery.selectRowNames(loss).stream())
                        .toList());
    }

    @Test
    void reportsOwnerThatKeepsItsHalfOfLostTransaction() {
        long transactionId = recoverWithoutPayment();

        assertEquals(-1, scenario.computeImbalance(), "the merchants' minus the payers' paymentCount");
        AcceptedLoss loss = scenario.getHistoryStatus(HOME).acceptedLosses().getFirst();
        assertEquals(OWNER, loss.peerShardId());
        assertTrue(loss.firstId() <= transactionId && transactionId <= loss.lastId(), loss::toString);
    }

    @Test
    void regainsTransactionByRecoveryFromReturningReplica() {
        recoverWithoutPayment();
        hosts.get(1).openReplica();
        scenario.cluster.runFor(DETECTION_MS);

        scenario.restoreReplicas(List.of(new Backup(hosts.get(0), Map.of()), new Backup(hosts.get(2), Map.of())));
        scenario.cluster.runFor(DETECTION_MS);
        scenario.cluster.getShard(HOME).forceRecovery();

        scenario.checkInvariants();
        assertEquals(0, scenario.computeImbalance(), "the merchants' minus the payers' paymentCount");
    }

    @Test
    void reportsReturningReplicaWithTransactionThatRecoveryLeftHalfApplied() {
        recoverWithoutPayment();
        scenario.acceptDataLoss(HOME);
        scenario.cluster.runFor(DETECTION_MS);
        hosts.get(1).openReplica();
        scenario.cluster.runFor(DETECTION_MS);

        if (!reportsConflict()) {
            assertEquals(
                    0,
                    scenario.computeImbalance(),
                    "the merchants' minus the payers' paymentCount, with no conflict reported");
        }
    }

    @Test
    void reportsReturningReplicaWithCommitsOfAnotherHistory() {
        scenario.completePayment(HOME, HOME, 0);
        List<Backup> snapshots = scenario.copyShard(HOME);
        hosts.get(2).closeReplica();
        commitPayment(HOME);
        Backup original = Backup.copyReplica(hosts.getFirst());

        scenario.restoreReplicas(snapshots);
        scenario.completePayment(HOME, HOME, 1);
        requireState(!reportsConflict(), "a conflict is reported before the original replica has returned");
        scenario.restoreReplicas(List.of(original));
        scenario.cluster.runFor(DETECTION_MS);

        assertTrue(
                reportsConflict(), () -> "no replica reports the two histories:" + scenario.cluster.describeShards());
    }

    /** Returns the ID of the lost payment, which only the closed replica on the second host still has. */
    private long recoverWithoutPayment() {
        keptTransactionId = commitPayment(OWNER);
        scenario.waitUntilIdle();
        hosts.get(2).closeReplica();
        long transactionId = commitPayment(OWNER);
        hosts.forEach(ReplicaHost::closeReplica);

        scenario.restoreReplicas(List.of(new Backup(hosts.get(0), Map.of()), Backup.copyReplica(hosts.get(2))));
        scenario.cluster.runFor(DETECTION_MS);
        scenario.cluster.getShard(HOME).forceRecovery();
        scenario.cluster.runFor(DETECTION_MS);
        return transactionId;
    }

    private List<AcceptedLoss> recoverAfterLeaderChanges(List<Backup> copies, int leaderChangeCount) {
        for (int changeCount = 0; changeCount < leaderChangeCount; changeCount++) {
            scenario.restartLeader(HOME);
            scenario.cluster.runFor(DETECTION_MS);
        }
        scenario.restoreReplicas(copies);
        scenario.cluster.runFor(DETECTION_MS);
        scenario.acceptDataLoss(HOME);
        scenario.cluster.runFor(DETECTION_MS);
        return scenario.getHistoryStatus(HOME).acceptedLosses();
    }

    /** Returns the transaction ID. Does not wait for the closed replica. */
    private long commitPayment(int payerShardId) {
        long transactionId = scenario.submitPayment(HOME, payerShardId, 0)
                .get()
                .requireResult()
                .getValue()
                .transactionId();
        scenario.cluster.runFor(1000);
        return transactionId;
    }

    private boolean reportsConflict() {
        return hosts.stream()
                .anyMatch(host ->
                        !host.findStatus().replica().conflictingNodeIds().isEmpty());
    }
}
