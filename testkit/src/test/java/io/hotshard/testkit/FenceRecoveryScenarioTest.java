package io.hotshard.testkit;

import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.engine.loan.LoanMessage.FenceReply;
import io.hotshard.protocol.Directory;
import io.hotshard.testkit.DataLossCluster.Backup;
import io.hotshard.testkit.DataLossCluster.Conflict;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Lending epochs across restores and recoveries. The clocks stand still, so that they protect no ID. */
final class FenceRecoveryScenarioTest {
    private static final int LOST_LOAN_COUNT = 8;

    @AutoClose
    private final DataLossCluster scenario = new DataLossCluster(
            1,
            new ClusterOptions(
                    5,
                    3,
                    3,
                    1,
                    0.2,
                    0.2,
                    ClusterOptions.createUnreplicated(1).shardOptions().withHotBorrowerRate(0)));

    FenceRecoveryScenarioTest() {
        // A recovery also skips the other shards' IDs. A later term gives OWNER the highest ones.
        scenario.cluster.runFor(100);
        scenario.restartLeader(OWNER);
        scenario.cluster.freezeWallTime(EventQueue.START_WALL_TIME_MS);
        scenario.completePayment(HOME, OWNER, 0);
    }

    @Test
    void losesNothingWhenOwnerIsRestoredWithoutItsUncommittedLoans() {
        scenario.restoreReplicas(payWithoutOwnerCommit());

        checkLaterPayments();
        assertEquals(0, scenario.computeImbalance());
    }

    @Test
    void losesNothingWhenOwnerIsRecoveredWithoutItsUncommittedLoans() {
        scenario.recoverFromSurvivor(payWithoutOwnerCommit().getFirst());
        // OWNER serves no range until it has heard from THIRD.
        HeldFrames reports = scenario.network.holdFrames(frame -> frame.isFromShardToShard(THIRD, OWNER));
        scenario.waitUntil(
                () -> !scenario.network.findSentFrames(FenceReply.class).isEmpty());
        scenario.cluster.runFor(100);
        reports.dropFrames();

        checkLaterPayments();
        assertEquals(0, scenario.computeImbalance());
    }

    @Test
    void reusesNoLoanIdOfLostEpoch() {
        Backup survivor = Backup.copyReplica(scenario.getLeader(OWNER));
        payWithoutOwnerCommit();

        scenario.recoverFromSurvivor(survivor);

        checkLaterPayments();
    }

    @Test
    void endsFenceWhenRestoredBorrowerIsRecovered() {
        List<Backup> borrowerBackups = scenario.copyShard(HOME);
        scenario.restoreReplicas(payWithoutOwnerCommit());
        scenario.restoreReplicas(borrowerBackups);
        assertEquals(List.of(new Conflict(HOME, OWNER)), scenario.collectConflicts());
        assertEquals(List.of(HOME), listAwaitedShardIds());

        scenario.acceptDataLoss(HOME);

        scenario.completePayment(THIRD, OWNER, 0);
    }

    @Test
    void endsFenceWhenBorrowerIsRecoveredWithoutAnyData() {
        scenario.restoreReplicas(payWithoutOwnerCommit());
        scenario.restoreReplicas(scenario.getHosts(HOME).stream()
                .map(host -> new Backup(host, Map.of()))
                .toList());
        scenario.cluster.runFor(1000);

        scenario.cluster.getShards().get(HOME).forceRecovery();

        scenario.completePayment(THIRD, OWNER, 0);
    }

    @Test
    void endsFenceWhenOwnerIsRecoveredAfterBorrowerHasLeftTheDirectory() {
        List<Backup> backups = payWithoutOwnerCommit();
        scenario.getHosts(HOME).forEach(ReplicaHost::closeReplica);
        scenario.restoreReplicas(backups);
        Directory directory = scenario.cluster.getDirectory();
        Directory reducedDirectory = new Directory(
                directory.getVersion() + 1,
                Collections.nCopies(directory.getNodeCount(), "node"),
                List.of(List.of(), directory.getReplicaNodeIds(OWNER), directory.getReplicaNodeIds(THIRD)),
                directory.getRangeMap());
        scenario.getHosts(OWNER)
                .forEach(host -> host.deliverInput(replica -> replica.updateDirectory(reducedDirectory)));
        scenario.cluster.runFor(2000);
        assertEquals(List.of(HOME), listAwaitedShardIds());

        scenario.acceptDataLoss(OWNER);

        scenario.submitPayment(THIRD, OWNER, 1).get().requireResult();
    }

    private List<Integer> listAwaitedShardIds() {
        return scenario.getLeader(OWNER).findStatus().engine().earlyGrants().awaitedShardIds();
    }

    /** Returns copies of OWNER that have all its committed entries, and none of the payments' loans. */
    private List<Backup> payWithoutOwnerCommit() {
        scenario.submitPayment(HOME, OWNER, 0).get().requireResult();
        scenario.cluster.runFor(30);
        List<Backup> backups = scenario.copyShard(OWNER);
        HeldFrames replication = scenario.network.holdReplication(OWNER);
        payInSequence(1, LOST_LOAN_COUNT);
        assertEquals(
                LOST_LOAN_COUNT,
                scenario.getLeader(OWNER).findStatus().engine().earlyGrants().earlyGrantCount());
        replication.dropFrames();
        return backups;
    }

    private void checkLaterPayments() {
        payInSequence(0, LOST_LOAN_COUNT);
        assertEquals(List.of(), scenario.collectConflicts());
        scenario.checkInvariants();
    }

    private void payInSequence(int firstPayerIndex, int paymentCount) {
        for (int index = 0; index < paymentCount; index++) {
            scenario.submitPayment(HOME, OWNER, firstPayerIndex + index).get().requireResult();
        }
    }
}
