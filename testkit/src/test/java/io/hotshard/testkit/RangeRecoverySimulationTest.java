package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.controller.Command;
import io.hotshard.engine.LinkFrame;
import io.hotshard.engine.link.LinkMessage;
import io.hotshard.engine.move.MoveMessage;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Isolates partitions and returns them, and copies the disks at random moments and as the messages of a move are sent.
 * Then each node keeps its disk, loses it or gets a copy, and the operator recovers.
 */
@ParameterizedClass(name = "grantsEarly={0}")
@ValueSource(booleans = {false, true})
final class RangeRecoverySimulationTest {
    private static final int PARTITION_COUNT = 3;
    private static final int LOSS_COUNT = 2;
    private static final int MAX_BACKUP_COUNT = 40;

    /** Restored shards elect leaders without the operator. Within this time they have compared their claims. */
    private static final int FIRST_CONTACT_MS = 2000;

    private record MoveKey(int sourceShardId, long moveId) {}

    @Parameter
    boolean grantsEarly;

    private final List<List<DiskImage>> backups = new ArrayList<>();
    private final Map<MoveKey, ShardRange> rangesByMove = new HashMap<>();
    private SplittableRandom random;

    @AutoClose
    private RestorableCluster test;

    static LongStream generateSeeds() {
        return LongStream.range(0, Long.getLong("dataLossSeedCount", 15));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void leavesEveryRangeWithOneOwner(long seed) {
        random = new SplittableRandom(seed);
        test = new RestorableCluster(seed, random.nextInt(3, 8), 0, random.nextInt(1, 4), grantsEarly);
        test.cluster.getNetwork().setFrameFilter((_, _, frame) -> observeFrame(frame));
        FeedChecker feeds = new FeedChecker(test.cluster, new SplittableRandom(~seed), true);
        for (int lossIndex = 0; lossIndex < LOSS_COUNT; lossIndex++) {
            backups.clear();
            backups.add(test.copyDisks());
            movePartitions();
            loseHistory();
            test.cluster.runFor(FIRST_CONTACT_MS);
            for (int attempt = 0; attempt < 3; attempt++) {
                test.recoverShards();
                runWithChecks(1000);
            }
            test.recoverUntilSettled();
            checkCounters();
        }
        feeds.checkFeeds();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void keepsRowsThatAreOlderThanAllCopies(long seed) {
        random = new SplittableRandom(seed);
        test = new RestorableCluster(seed, 3, 3, random.nextInt(1, 4), grantsEarly);
        FeedChecker feeds = new FeedChecker(test.cluster, new SplittableRandom(~seed), true);
        for (int nodeId = 3; nodeId < 6; nodeId++) {
            assertEquals(
                    "", test.runCommand(new Command.AddNode(SimulatedCluster.createNodeRecord(nodeId, nodeId, true))));
        }
        test.cluster.getNetwork().setFrameFilter((_, _, frame) -> observeFrame(frame));
        movePartitions();
        List<Long> counts = incrementCounters();
        test.cluster.runFor(FIRST_CONTACT_MS);
        backups.clear();
        backups.add(test.copyDisks());
        movePartitions();
        test.cluster.runFor(FIRST_CONTACT_MS);
        backups.add(test.copyDisks());

        // The general shards and the dedicated ones return to different times.
        for (int firstNodeId : List.of(0, 3)) {
            List<DiskImage> copies =
                    backups.get(random.nextBoolean() ? random.nextInt(backups.size()) : backups.size() - 1);
            IntStream.range(firstNodeId, firstNodeId + 3)
                    .forEach(nodeId -> test.restoreNode(nodeId, copies.get(nodeId)));
        }
        test.cluster.runFor(FIRST_CONTACT_MS);
        test.recoverUntilSettled();

        List<Long> laterCounts = incrementCounters();
        for (int partitionId = 0; partitionId < PARTITION_COUNT; partitionId++) {
            assertTrue(laterCounts.get(partitionId) > counts.get(partitionId), laterCounts + " follows " + counts);
        }
        feeds.checkFeeds();
    }

    private List<Long> incrementCounters() {
        return LongStream.range(0, PARTITION_COUNT)
                .mapToObj(partitionId -> test.incrementCounter(partitionId, partitionId))
                .toList();
    }

    private void movePartitions() {
        for (int remaining = random.nextInt(1, 8); remaining > 0; remaining--) {
            int partitionId = random.nextInt(PARTITION_COUNT);
            String partition = RestorableCluster.getPartition(partitionId);
            boolean isolated =
                    test.getState().findIsolatingShard(CounterApplication.PARTITION.hashPartition(partitionId)) != null;
            test.submitCommand(isolated ? new Command.EndIsolation(partition) : new Command.Isolate(partition));
            runWithChecks(random.nextInt(600));
            test.incrementCounter(random.nextInt(PARTITION_COUNT), partitionId);
            backups.add(test.copyDisks());
        }
    }

    private void loseHistory() {
        int emptyPercent = random.nextBoolean() ? 0 : 50;
        int intactPercent = random.nextBoolean() ? 0 : 40;
        int firstIndex = random.nextInt(backups.size());
        int endIndex = random.nextInt(firstIndex, backups.size()) + 1;
        for (int nodeId = 0; nodeId < test.cluster.getNodes().size(); nodeId++) {
            DiskImage copy = backups.get(random.nextInt(firstIndex, endIndex)).get(nodeId);
            if (random.nextInt(100) >= intactPercent) {
                test.restoreNode(nodeId, random.nextInt(100) < emptyPercent ? DiskImage.EMPTY : copy);
            }
        }
    }

    /** Two owners would give a partition's own calls and those that borrow its row separate counters. */
    private void checkCounters() {
        for (int partitionId = 0; partitionId < PARTITION_COUNT; partitionId++) {
            long count = test.incrementCounter(partitionId, partitionId);
            for (int homeId = 0; homeId < PARTITION_COUNT; homeId++) {
                assertEquals(++count, test.incrementCounter(homeId, partitionId));
            }
        }
    }

    private void runWithChecks(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 2) {
            test.cluster.runFor(2);
            test.checkDisjointRanges();
            test.checkUniqueVersions();
        }
    }

    private boolean observeFrame(byte[] frame) {
        if (Frames.getType(frame) == FrameType.LOANS) {
            LinkFrame decoded = LinkFrame.decodeFrame(frame);
            decoded.messages()
                    .forEach(message -> observeMessage(decoded.header().senderShardId(), message));
        }
        return true;
    }

    private void observeMessage(int senderShardId, LinkMessage message) {
        if (message instanceof MoveMessage.Begin begin) {
            MoveKey move = new MoveKey(senderShardId, begin.moveId());
            assertEquals(rangesByMove.computeIfAbsent(move, _ -> begin.range()), begin.range(), move + " was reused");
        }
        if (message instanceof MoveMessage
                && !(message instanceof MoveMessage.ClaimReport)
                && backups.size() < MAX_BACKUP_COUNT) {
            backups.add(test.copyDisks());
        }
    }
}
