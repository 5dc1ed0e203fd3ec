package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.PARTITION;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ChangeType;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.controller.Command;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.SimulatedConsumer.RowChange;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The change feed waits while a shard serves no calls, and reports a loss only with proof. */
final class FeedAvailabilityTest {
    private static final long PARTITION_ID = 1;
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int SETTLING_MS = 5_000;

    @AutoClose
    private final RestorableCluster test = new RestorableCluster(1, 7, 0, 1, false);

    private final List<SimulatedNode> nodes = test.cluster.getNodes();
    private final List<Integer> shardNodeIds =
            test.cluster.getInitialState().getShard(0).getDataNodeIds();

    @Test
    void hasNoFirstPageBeforeEveryRangeOfASnapshotIsLocated() {
        shardNodeIds.forEach(nodeId -> nodes.get(nodeId).crashProcess(false));
        SimulatedConsumer consumer = createConsumer(true);

        test.cluster.runFor(SETTLING_MS);

        assertFalse(consumer.storePage());
        shardNodeIds.forEach(nodeId -> nodes.get(nodeId).startProcess());
        test.waitUntil(consumer::storePage);
    }

    @Test
    void readsASnapshotWithoutARouteToTheLeader() {
        incrementCounter();
        blockConsumer(test.cluster.getShard(0).findLeader().getNode());

        assertEquals(List.of(ChangeType.SNAPSHOT), readUntilIdle(createConsumer(true)));
    }

    @Test
    void reportsOneUnreadableShardAmongReadableOnes() {
        SimulatedConsumer consumer = startConsumerWithUnreadableShard();
        assertFalse(pollForUnreachableShard(consumer, true, 15_000));
        assertTrue(pollForUnreachableShard(consumer, true, 10_000));

        test.cluster.getNetwork().unblockAllLinks();
        test.waitUntil(() -> !consumer.detectUnreachableShard(true));
    }

    @Test
    void reportsNoShardDuringOrAfterAnOutageForAllNodes() {
        SimulatedConsumer consumer = startConsumerWithUnreadableShard();
        assertFalse(pollForUnreachableShard(consumer, true, 10_000));
        assertFalse(pollForUnreachableShard(consumer, false, 60_000));

        test.cluster.getNetwork().unblockAllLinks();
        assertFalse(pollForUnreachableShard(consumer, true, 30_000));
    }

    private SimulatedConsumer startConsumerWithUnreadableShard() {
        isolatePartition();
        SimulatedConsumer consumer = storeCursor();
        consumer.restartProcess(false, false, BUFFER_BYTES);
        assertFalse(pollForUnreachableShard(consumer, true, 30_000));
        test.getState().getOwner(getHash()).getDataNodeIds().forEach(nodeId -> blockConsumer(nodes.get(nodeId)));
        return consumer;
    }

    private boolean pollForUnreachableShard(SimulatedConsumer consumer, boolean isServing, int durationMs) {
        for (int timeMs = 0; timeMs < durationMs; timeMs += 500) {
            test.cluster.runFor(500);
            if (consumer.detectUnreachableShard(isServing)) {
                return true;
            }
        }
        return false;
    }

    @Test
    void readsNothingFromASuspendedShard() {
        incrementCounter();
        SimulatedConsumer consumer = storeCursor();
        consumer.setCursor(consumer.getCursor().restartSnapshot());
        List<DiskImage> copies = test.copyDisks();
        incrementCounter();
        shardNodeIds.forEach(nodeId -> test.restoreNode(nodeId, copies.get(nodeId)));

        assertWaits(consumer, "may have lost commits");
        test.recoverUntilSettled();
        assertEquals(List.of(ChangeType.SNAPSHOT), readUntilIdle(consumer));
    }

    @Test
    void reportsTheLossOfARecoveryAfterARestoreOfEarlierCopies() {
        incrementCounter();
        List<DiskImage> copies = test.copyDisks();
        incrementCounter();
        shardNodeIds.forEach(nodeId -> test.restoreNode(nodeId, copies.get(nodeId)));
        test.recoverUntilSettled();
        for (int count = 0; count < 50; count++) {
            incrementCounter();
        }
        SimulatedConsumer consumer = storeCursor();
        nodes.forEach(node -> node.crashProcess(true));
        nodes.forEach(node -> test.restoreNode(node.getNodeId(), copies.get(node.getNodeId())));
        test.cluster.runFor(SETTLING_MS);

        assertEquals(
                ErrorCode.HISTORY_LOST,
                assertThrows(HotshardException.class, () -> readUntilIdle(consumer))
                        .getErrorCode());
    }

    @Test
    void readsNothingDuringARestore() {
        SimulatedConsumer consumer = storeCursor();
        test.cluster
                .getShard(0)
                .findLeader()
                .deliverInput(replica -> replica.receiveBackupRequest(new BackupMessage.BeginRestore(1), _ -> {}));
        test.cluster.runFor(SETTLING_MS);

        assertWaits(consumer, "restore of a backup");
        SimulatedConsumer newConsumer = createConsumer(true);
        test.cluster.runFor(SETTLING_MS);
        assertFalse(newConsumer.storePage());
    }

    @Test
    void waitsForAShardThatOnlyAnOutdatedDirectoryLacks() {
        SimulatedNode outdated = nodes.stream()
                .filter(node -> node.getHosts().isEmpty())
                .toList()
                .getLast();
        outdated.crashProcess(false);
        test.cluster.runFor(SETTLING_MS);
        isolatePartition();
        SimulatedConsumer consumer = storeCursor();
        incrementCounter();
        nodes.stream().filter(SimulatedNode::isRunning).forEach(node -> node.crashProcess(true));
        outdated.startProcess();

        consumer.restartProcess(false, false, BUFFER_BYTES);
        test.cluster.runFor(60_000);
        assertTrue(consumer.storePage());

        nodes.stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::startProcess);
        assertEquals(List.of(ChangeType.PUT), readUntilIdle(consumer));
    }

    @Test
    void reportsTheLossOfAShardThatNoNodeKnows() {
        SimulatedConsumer consumer = storeCursorOfLostShard();

        assertEquals(
                ErrorCode.HISTORY_LOST,
                assertThrows(HotshardException.class, () -> readUntilIdle(consumer))
                        .getErrorCode());
    }

    @Test
    void takesNoPauseOfTheConsumerAsProofOfALoss() {
        SimulatedConsumer consumer = storeCursorOfLostShard();
        consumer.restartProcess(false, false, BUFFER_BYTES);
        test.cluster.runFor(10_000);

        consumer.pauseProcess(60_000);
        test.cluster.runFor(65_000);
        assertTrue(consumer.storePage());

        test.cluster.runFor(30_000);
        assertEquals(
                ErrorCode.HISTORY_LOST,
                assertThrows(HotshardException.class, consumer::storePage).getErrorCode());
    }

    private SimulatedConsumer storeCursorOfLostShard() {
        List<DiskImage> copies = test.copyDisks();
        isolatePartition();
        SimulatedConsumer consumer = new SimulatedConsumer(
                test.cluster, new SplittableRandom(1), new ShardRange(getHash(), getHash(), Frames.NO_SHARD), false);
        readUntilIdle(consumer);
        nodes.forEach(node -> node.crashProcess(true));
        nodes.forEach(node -> test.restoreNode(node.getNodeId(), copies.get(node.getNodeId())));
        return consumer;
    }

    private void assertWaits(SimulatedConsumer consumer, String expectedReason) {
        consumer.restartProcess(false, false, BUFFER_BYTES);
        test.cluster.runFor(SETTLING_MS);
        assertTrue(consumer.storePage());
        assertEquals(List.of(), listChangeTypes(consumer));
        test.waitUntil(() -> consumer.describeWait().contains(expectedReason));
    }

    private void isolatePartition() {
        assertEquals("", test.runCommand(new Command.Isolate(RestorableCluster.getPartition(PARTITION_ID))));
        test.waitUntil(() -> test.getState().getOwner(getHash()).dedicated());
    }

    private void blockConsumer(SimulatedNode node) {
        test.cluster.getNetwork().blockLink(test.cluster.getClientEndpoints().getLast(), node.getEndpoint());
    }

    private void incrementCounter() {
        test.incrementCounter(PARTITION_ID, PARTITION_ID);
    }

    private SimulatedConsumer createConsumer(boolean snapshot) {
        SimulatedConsumer consumer = new SimulatedConsumer(test.cluster, new SplittableRandom(1), null, snapshot);
        consumer.restartProcess(false, false, BUFFER_BYTES);
        return consumer;
    }

    /** Returns a stopped consumer whose cursor is the present. */
    private SimulatedConsumer storeCursor() {
        SimulatedConsumer consumer = createConsumer(false);
        readUntilIdle(consumer);
        return consumer;
    }

    private List<ChangeType> readUntilIdle(SimulatedConsumer consumer) {
        consumer.restartProcess(false, true, BUFFER_BYTES);
        test.waitUntil(() -> consumer.storePage() && consumer.hasEnded());
        consumer.stopProcess();
        return listChangeTypes(consumer);
    }

    private static List<ChangeType> listChangeTypes(SimulatedConsumer consumer) {
        return consumer.getChangesByHash().getOrDefault(getHash(), List.of()).stream()
                .map(RowChange::type)
                .toList();
    }

    private static long getHash() {
        return PARTITION.hashPartition(PARTITION_ID);
    }
}
