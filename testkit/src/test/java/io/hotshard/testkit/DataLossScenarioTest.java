package io.hotshard.testkit;

import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.testkit.DataLossCluster.Backup;
import io.hotshard.testkit.DataLossCluster.Conflict;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards that lose committed entries. HOME borrows the rows of OWNER. */
class DataLossScenarioTest {
    private static final int DETECTION_TIMEOUT_MS = 2000;

    @AutoClose
    private final DataLossCluster scenario = startCluster(3);

    @ParameterizedTest(name = "clocksFrozen={0}")
    @ValueSource(booleans = {false, true})
    void appliesReturnOfLostLoanToNoOtherRow(boolean clocksFrozen) {
        // A recovery also skips the other shards' IDs. A later term gives OWNER the highest ones.
        scenario.cluster.runFor(100);
        scenario.restartLeader(OWNER);
        if (clocksFrozen) {
            scenario.cluster.freezeWallTime(EventQueue.START_WALL_TIME_MS);
        }
        scenario.completePayment(HOME, OWNER, 0);
        Backup survivor = Backup.copyReplica(scenario.getLeader(OWNER));
        HeldFrames returns = scenario.network.holdMessages(Return.class);
        HeldFrames grants = scenario.network.holdMessages(Grant.class);
        List<Runnable> resultChecks = new ArrayList<>();
        for (int payerIndex = 0; payerIndex < 8; payerIndex++) {
            var payment = scenario.submitPayment(HOME, OWNER, payerIndex);
            resultChecks.add(() -> payment.get().requireResult());
            // Simultaneous payments would share one loan, so only one loan ID would be lost.
            int loanCount = payerIndex + 1;
            scenario.waitUntil(
                    () -> scenario.getLeader(OWNER).findStatus().engine().lentRowCount() == loanCount);
        }
        grants.releaseFrames();
        resultChecks.forEach(Runnable::run);
        scenario.cluster.runFor(100);

        // A shard declines an acquire while it compares its ranges, and the next one would wait behind the held
        // returns.
        HeldFrames acquires = scenario.network.holdMessages(Acquire.class);
        scenario.recoverFromSurvivor(survivor);
        var laterPayment = scenario.submitPayment(HOME, OWNER, 8);
        scenario.waitUntil(
                () -> !scenario.getLeader(OWNER).findStatus().ranges().recovering());
        acquires.releaseFrames();
        laterPayment.get().requireResult();
        redirectToLeader(returns, OWNER);

        List<Long> loanIds = scenario.network.findSentSegments(Grant.class).stream()
                .flatMap(frame -> frame.messages().stream())
                .filter(Grant.class::isInstance)
                .map(message -> ((Grant) message).loanId())
                .toList();
        assertEquals(loanIds.stream().sorted().distinct().toList(), loanIds, "loanIds in the order of their grants");
        assertEquals(List.of(), scenario.collectConflicts());
        scenario.checkInvariants();
    }

    @ParameterizedTest(name = "forced={0}")
    @ValueSource(booleans = {false, true})
    void reusesNoIdThatOnlyClientsSaw(boolean forced) {
        scenario.completePayment(HOME, HOME, 0);
        List<Backup> backups = scenario.copyShard(HOME);
        for (int lossCount = 0; lossCount < 3; lossCount++) {
            for (int payerIndex = 0; payerIndex < 5; payerIndex++) {
                scenario.completePayment(HOME, HOME, payerIndex);
            }
            if (forced) {
                scenario.recoverFromSurvivor(backups.getFirst());
            } else {
                scenario.restoreReplicas(backups);
            }
        }
        scenario.checkInvariants();
    }

    @ParameterizedTest(name = "restoredShardId={0}, dependentShardId={1}")
    @CsvSource({"0, 1", "1, 0"})
    void exchangesNoLoansWithRestoredShardUntilRecovery(int restoredShardId, int dependentShardId) {
        scenario.completePayment(HOME, OWNER, 0);
        losePayment(restoredShardId);
        List<Conflict> expectedConflicts = List.of(new Conflict(restoredShardId, dependentShardId));
        assertEquals(expectedConflicts, scenario.collectConflicts());

        int grantCount = scenario.network.findSentSegments(Grant.class).size();
        assertNotNull(scenario.submitPayment(HOME, OWNER, 1).get().error());
        scenario.restartLeader(HOME);
        scenario.restartLeader(OWNER);
        assertNotNull(scenario.submitPayment(OWNER, HOME, 1).get().error());
        assertEquals(grantCount, scenario.network.findSentSegments(Grant.class).size());
        scenario.submitPayment(THIRD, restoredShardId, 2).get().requireResult();

        scenario.acceptDataLoss(dependentShardId);
        assertEquals(expectedConflicts, scenario.collectConflicts());
        scenario.acceptDataLoss(restoredShardId);
        assertEquals(List.of(), scenario.collectConflicts());
        scenario.completePayment(HOME, OWNER, 1);
        scenario.completePayment(OWNER, HOME, 1);
        scenario.checkInvariants();
    }

    @Test
    void detectsConflictAfterAllShardsAreRestored() {
        List<Backup> ownerBackups = scenario.copyShard(OWNER);
        scenario.completePayment(HOME, OWNER, 0);
        scenario.restoreReplicas(scenario.copyShard(HOME));
        scenario.restoreReplicas(scenario.copyShard(THIRD));
        scenario.restoreReplicas(ownerBackups);

        assertEquals(List.of(new Conflict(OWNER, HOME)), scenario.collectConflicts());
        assertEquals(1, scenario.computeImbalance());
    }

    @Test
    void detectsConflictOfShardThatLostAllRecordsOfItsPeer() {
        losePayment(OWNER);
        scenario.cluster.runFor(DETECTION_TIMEOUT_MS);
        assertEquals(List.of(new Conflict(OWNER, HOME)), scenario.collectConflicts());
    }

    @Test
    void detectsConflictAfterRestoredShardPassesItsLostPosition() {
        scenario.completePayment(HOME, OWNER, 0);
        losePayment(OWNER);
        HeldFrames linkFrames = holdLinkFrames();
        for (int payerIndex = 0; payerIndex < 10; payerIndex++) {
            scenario.completePayment(OWNER, OWNER, payerIndex);
        }
        scenario.restartLeader(OWNER);
        assertEquals(List.of(HOME), scenario.getHistoryStatus(OWNER).uncheckedShardIds());

        linkFrames.dropFrames();
        assertEquals(List.of(new Conflict(OWNER, HOME)), scenario.collectConflicts());
    }

    @Test
    void acceptsNoGrantForLostTermWithSameNumber() {
        List<Backup> backups = scenario.copyShard(HOME);
        scenario.restoreReplicas(backups);
        long lostTerm = getTerm(HOME);
        scenario.completePayment(HOME, OWNER, 0);

        HeldFrames linkFrames = holdLinkFrames();
        scenario.restoreReplicas(backups);
        assertEquals(lostTerm, getTerm(HOME));
        scenario.submitPayment(HOME, OWNER, 1);
        scenario.waitUntil(() -> scenario.getLeader(HOME).findStatus().engine().parkedCallCount() == 1);
        scenario.network.deliverFrame(
                scenario.network.findSentSegments(Grant.class).getFirst(), getLeaderNodeId(HOME));
        scenario.cluster.runFor(100);
        assertEquals(1, scenario.getLeader(HOME).findStatus().engine().parkedCallCount());

        linkFrames.dropFrames();
        scenario.acceptDataLoss(HOME);
        scenario.checkInvariants();
    }

    @ParameterizedTest(name = "clocksFrozen={0}")
    @ValueSource(booleans = {false, true})
    void returnsRowThatWasLentToLostTerm(boolean clocksFrozen) {
        if (clocksFrozen) {
            scenario.cluster.freezeWallTime(EventQueue.START_WALL_TIME_MS);
        }
        List<Backup> backups = scenario.copyShard(HOME);
        scenario.recoverFromSurvivor(backups.getFirst());
        HeldFrames returns = scenario.network.holdMessages(Return.class);
        scenario.submitPayment(HOME, OWNER, 0).get().requireResult();
        scenario.restoreReplicas(backups);
        returns.dropFrames();
        scenario.cluster.runFor(DETECTION_TIMEOUT_MS);
        assertEquals(1, scenario.getLeader(OWNER).findStatus().engine().lentRowCount());

        scenario.acceptDataLoss(HOME);
        scenario.checkInvariants();
        assertEquals(0, scenario.computeImbalance());
    }

    @Test
    void detectsLossThatFollowsRecovery() {
        scenario.acceptDataLoss(OWNER);
        scenario.completePayment(HOME, OWNER, 0);
        losePayment(OWNER);
        assertEquals(List.of(new Conflict(OWNER, HOME)), scenario.collectConflicts());
    }

    @Test
    void reportsNoConflictIfOnlyLocalTransactionsAreLost() {
        scenario.completePayment(HOME, OWNER, 0);
        List<Backup> backups = scenario.copyShard(OWNER);
        scenario.completePayment(OWNER, OWNER, 0);
        scenario.cluster.runFor(DETECTION_TIMEOUT_MS);
        scenario.restoreReplicas(backups);

        scenario.completePayment(HOME, OWNER, 0);
        assertEquals(List.of(), scenario.collectConflicts());
    }

    @Test
    void reportsNoConflictAsDeposedLeader() {
        scenario.completePayment(HOME, OWNER, 0);
        ReplicaHost deposedLeader = scenario.getLeader(HOME);
        int nodeId = getLeaderNodeId(HOME);
        deposedLeader.getNode().setClockSlowdown(1000);
        scenario.network.holdFrames(frame ->
                frame.isReplicationOf(HOME) && (frame.senderNodeId() == nodeId || frame.receiverNodeId() == nodeId));
        scenario.cluster.runFor(DETECTION_TIMEOUT_MS);

        assertEquals(List.of(OWNER), deposedLeader.findStatus().history().uncheckedShardIds());
        assertEquals(List.of(), deposedLeader.findStatus().history().conflictingShardIds());
        assertEquals(List.of(), scenario.collectConflicts());
    }

    @Test
    void sendsNoMoreFramesWithMoreIdleLinks() {
        int fewLinksFrameCount = countIdleFramesPerShard(2);
        int manyLinksFrameCount = countIdleFramesPerShard(12);
        assertTrue(
                manyLinksFrameCount < 1.2 * fewLinksFrameCount,
                "frameCount=" + manyLinksFrameCount + " with 11 links, and " + fewLinksFrameCount + " with 1");
    }

    private static int countIdleFramesPerShard(int shardCount) {
        try (DataLossCluster idleCluster = startCluster(shardCount)) {
            idleCluster
                    .streamShardIds()
                    .forEach(merchantShardId -> idleCluster
                            .streamShardIds()
                            .forEach(payerShardId -> idleCluster.completePayment(merchantShardId, payerShardId, 0)));
            int[] frameCount = {0};
            idleCluster.cluster.getNetwork().setFrameFilter((_, _, frame) -> {
                frameCount[0] += Frames.getType(frame) == FrameType.LOANS ? 1 : 0;
                return true;
            });
            idleCluster.cluster.runFor(10_000);
            return frameCount[0] / shardCount;
        }
    }

    private static DataLossCluster startCluster(int shardCount) {
        return new DataLossCluster(
                1,
                new ClusterOptions(
                        5,
                        shardCount,
                        3,
                        1,
                        0.2,
                        0.2,
                        ClusterOptions.createUnreplicated(1).shardOptions()));
    }

    private HeldFrames holdLinkFrames() {
        return scenario.network.holdFrames(frame -> Frames.getType(frame.bytes()) == FrameType.LOANS);
    }

    /** Makes a payment with a loan, and restores one of its two shards to the time before it. */
    private void losePayment(int shardId) {
        List<Backup> backups = scenario.copyShard(shardId);
        scenario.completePayment(HOME, OWNER, 0);
        scenario.restoreReplicas(backups);
    }

    private void redirectToLeader(HeldFrames frames, int shardId) {
        frames.dropFrames();
        frames.getFrames().forEach(frame -> scenario.network.deliverFrame(frame, getLeaderNodeId(shardId)));
    }

    private int getLeaderNodeId(int shardId) {
        return scenario.getLeader(shardId).getNode().getNodeId();
    }

    private long getTerm(int shardId) {
        return scenario.getLeader(shardId).findStatus().replica().term();
    }
}
