package io.hotshard.testkit;

import io.hotshard.api.ChangeType;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.engine.key.RowKey;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RangeMap;
import io.hotshard.testkit.SimulatedConsumer.RowChange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Reads the change feed during a simulation. One consumer follows it from the empty cluster on. Others read slices, start
 * later with a snapshot, and stall and restart. All must agree with each other, and in the end with the shards' rows.
 * Further ones each read one snapshot and exit. The workload checks the states of all against its history.
 */
final class FeedChecker {
    private static final int TIMEOUT_MS = 120_000;
    private static final int LARGE_BUFFER_BYTES = 1 << 20;

    private final SimulatedCluster cluster;
    private final EventQueue events;
    private final SplittableRandom random;
    private final boolean allowsLostHistory;
    private final SimulatedConsumer reference;
    private final List<SimulatedConsumer> sliceConsumers;
    private final List<FeedState> exitStates = new ArrayList<>();
    private boolean isStopped;

    /** Returns once the first consumer has started. The cluster must be healthy, and have no request in progress. */
    FeedChecker(SimulatedCluster cluster, SplittableRandom random, boolean allowsLostHistory) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.random = random;
        this.allowsLostHistory = allowsLostHistory;
        reference = new SimulatedConsumer(cluster, random.split(), null, false);
        sliceConsumers = RangeMap.divideEqually(random.nextInt(1, 3)).getRanges().stream()
                .map(slice -> new SimulatedConsumer(cluster, random.split(), slice.withShardId(Frames.NO_SHARD), true))
                .toList();
        reference.restartProcess(false, false, LARGE_BUFFER_BYTES);
        events.runUntil(reference::storePage, TIMEOUT_MS, () -> "the feed does not start: " + reference.describeWait());
        scheduleRead(reference);
        for (SimulatedConsumer consumer : sliceConsumers) {
            scheduleRead(consumer);
            scheduleRestart(consumer, random.nextInt(5000));
        }
        scheduleSnapshot(random.split());
    }

    /** The cluster must be healthy and idle, and its rows must no longer change. */
    void checkFeeds() {
        isStopped = true;
        checkRows(List.of(reference));
        checkRows(sliceConsumers);
        for (SimulatedConsumer consumer : sliceConsumers) {
            consumer.getChangesByHash().forEach((hash, changes) -> {
                if (!reference.wasReset(hash)) {
                    checkSuffix(reference.getChangesByHash().getOrDefault(hash, List.of()), consumer, changes);
                }
            });
        }
    }

    /** Returns each partition's state after each commit that a consumer has stored. It follows {@link #checkFeeds}. */
    List<FeedState> listStates() {
        List<FeedState> states = new ArrayList<>(exitStates);
        states.addAll(reference.listStates(0));
        sliceConsumers.forEach(consumer -> states.addAll(consumer.listStates(0)));
        return states;
    }

    /** Returns the application's rows on the leaders. */
    static Map<RowKey, ByteBuffer> collectRows(SimulatedCluster cluster) {
        Map<RowKey, ByteBuffer> rows = new TreeMap<>();
        for (int shardId : cluster.getInitializedShardIds()) {
            ReplicaHost leader =
                    Objects.requireNonNull(cluster.getShard(shardId).findLeader());
            Objects.requireNonNull(leader.findReplica())
                    .visitRows((hash, tableId, firstKey, secondKey, value, length) -> {
                        if (cluster.getCatalog().findTable(tableId) != null) {
                            rows.put(
                                    new RowKey(hash, tableId, firstKey, secondKey),
                                    ByteBuffer.wrap(Arrays.copyOf(value, length)));
                        }
                        return true;
                    });
        }
        return rows;
    }

    private void scheduleRead(SimulatedConsumer consumer) {
        events.schedule(EventQueue.drawDurationNs(random, 10, 300), () -> {
            if (!isStopped) {
                storePage(consumer);
                scheduleRead(consumer);
            }
        });
    }

    private void scheduleSnapshot(SplittableRandom snapshotRandom) {
        events.schedule(snapshotRandom.nextInt(4000) * EventQueue.MS, () -> {
            SimulatedConsumer consumer = new SimulatedConsumer(cluster, snapshotRandom, null, true);
            consumer.restartProcess(true, true, 256 << snapshotRandom.nextInt(9));
            continueSnapshot(consumer, events.getMonotonicNs(), snapshotRandom);
        });
    }

    private void continueSnapshot(SimulatedConsumer consumer, long startNs, SplittableRandom snapshotRandom) {
        if (isStopped) {
            consumer.stopProcess();
        } else if (consumer.storePage() && consumer.hasEnded()) {
            consumer.stopProcess();
            exitStates.addAll(consumer.listStates(startNs));
            scheduleSnapshot(snapshotRandom);
        } else {
            events.schedule(10 * EventQueue.MS, () -> continueSnapshot(consumer, startNs, snapshotRandom));
        }
    }

    private void scheduleRestart(SimulatedConsumer consumer, long delayMs) {
        events.schedule(delayMs * EventQueue.MS, () -> {
            if (isStopped) {
                return;
            }
            if (random.nextInt(4) == 0) {
                consumer.stopProcess();
            } else {
                consumer.restartProcess(false, false, 256 << random.nextInt(9));
            }
            scheduleRestart(consumer, random.nextInt(3000));
        });
    }

    /** Faults can replace or empty all replicas in turn, and so expire a cursor. */
    private void storePage(SimulatedConsumer consumer) {
        try {
            consumer.storePage();
        } catch (HotshardException e) {
            events.trace("a consumer fails with {}: {}", e.getErrorCode(), e);
            if (e.getErrorCode() != ErrorCode.CURSOR_EXPIRED
                    && !(allowsLostHistory && e.getErrorCode() == ErrorCode.HISTORY_LOST)) {
                throw new AssertionError("the change feed has failed with " + e.getErrorCode(), e);
            }
            consumer.restartProcess(true, isStopped, LARGE_BUFFER_BYTES);
        }
    }

    private void checkRows(List<SimulatedConsumer> consumers) {
        Map<RowKey, ByteBuffer> rows = new TreeMap<>();
        for (SimulatedConsumer consumer : consumers) {
            consumer.restartProcess(false, true, LARGE_BUFFER_BYTES);
            BooleanSupplier hasEnded = () -> {
                events.runFor(20);
                storePage(consumer);
                return consumer.hasEnded();
            };
            events.runUntil(hasEnded, TIMEOUT_MS, () -> "the change feed does not end: " + consumer.describeWait());
            consumer.stopProcess();
            consumer.applyChanges(rows);
        }
        cluster.waitUntilIdle(TIMEOUT_MS);
        collectRows(cluster).forEach((key, value) -> {
            if (!value.equals(rows.remove(key))) {
                throw new AssertionError("the change feed lacks the last value of " + key);
            }
        });
        if (!rows.isEmpty()) {
            throw new AssertionError("the change feed lacks the deletions of " + rows.keySet());
        }
    }

    /** Checks that changes has the last of allChanges, and that each of its snapshot rows is current at its position. */
    private void checkSuffix(List<RowChange> allChanges, SimulatedConsumer consumer, List<RowChange> changes) {
        int endIndex = allChanges.size();
        for (RowChange change : changes.reversed()) {
            boolean isSnapshot = change.type() == ChangeType.SNAPSHOT;
            RowChange expected = allChanges.subList(0, endIndex).reversed().stream()
                    .filter(earlier -> !isSnapshot || earlier.key().equals(change.key()))
                    .findFirst()
                    .orElse(null);
            if (expected == null
                    || !(isSnapshot
                            ? Objects.equals(change.value(), expected.value())
                            : isSameChange(expected, consumer, change))) {
                throw new AssertionError("one consumer has " + change + " where another has " + expected);
            }
            endIndex -= isSnapshot ? 0 : 1;
        }
    }

    private boolean isSameChange(RowChange expected, SimulatedConsumer consumer, RowChange change) {
        return change.type() == expected.type()
                && change.key().equals(expected.key())
                && Objects.equals(change.value(), expected.value())
                && (change.commitId() == expected.commitId()
                        || (change.commitId() > expected.commitId()
                                ? spansFinalization(reference, consumer, change)
                                : spansFinalization(consumer, reference, expected)));
    }

    /**
     * Returns whether lateConsumer can have withheld lateChange for a loan that earlyConsumer has read before the finalization to
     * version 3. That loan's grant follows the previous commit that lateConsumer has of the partition.
     */
    private static boolean spansFinalization(
            SimulatedConsumer earlyConsumer, SimulatedConsumer lateConsumer, RowChange lateChange) {
        long hash = lateChange.key().partitionHash();
        long previousCommitId = Objects.requireNonNull(
                        lateConsumer.getChangesByHash().get(hash))
                .stream()
                .filter(change -> change.type() != ChangeType.SNAPSHOT && change.commitId() < lateChange.commitId())
                .mapToLong(RowChange::commitId)
                .max()
                .orElse(0);
        return lateChange.followsFinalization() && earlyConsumer.hasReadWithoutLoans(hash, previousCommitId);
    }
}
