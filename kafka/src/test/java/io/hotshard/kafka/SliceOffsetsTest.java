package io.hotshard.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.client.core.FeedCursor;
import io.hotshard.client.core.WithheldPartitions;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.Slice;
import io.hotshard.protocol.feed.RangeCursor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks the invariants of journal/design/kafka-slice-offsets.md on a model of the tasks of both plugins. */
final class SliceOffsetsTest {
    private static final int MAX_MODEL_SLICE_COUNT = 3;
    private static final UUID CLUSTER_ID = new UUID(1, 1);
    private static final List<Step> STEPS_WITH_PAUSES = listSteps();
    private static final List<Step> STEPS = STEPS_WITH_PAUSES.stream()
            .filter(step -> step.progress != Progress.PAUSED)
            .toList();

    private enum Progress {
        IDLE,
        CAUGHT_UP,
        LAGGING,
        /** The worker is paused before the task has stored an offset. */
        PAUSED
    }

    /** One task starts and stores an offset. Unless progress is IDLE, the database commits twice before that. */
    private record Step(int index, int count, boolean isLegacy, Progress progress) {
        boolean overlapsSlice(Step other) {
            return index * other.count < (other.index + 1) * count && other.index * count < (index + 1) * other.count;
        }

        @Override
        public String toString() {
            return (isLegacy ? "0.4.0 " : "current ") + index + "/" + count + " " + progress;
        }
    }

    /**
     * @param offsets null for release 0.4.0's plugin
     * @param initialWrites those that were stored when the run began
     */
    private record Run(
            Step step,
            int stepIndex,
            long position,
            @Nullable SliceOffsets offsets,
            List<Write> initialWrites) {}

    private record Write(Run run, long position, boolean isLate) {
        boolean isEqualLegacyOffset(Write other) {
            return run.step.isLegacy
                    && other.run.step.isLegacy
                    && run.step.index == other.run.step.index
                    && run.step.count == other.run.step.count
                    && position == other.position;
        }
    }

    private static final class OffsetStore implements OffsetStorageReader {
        final Map<Object, Map<String, Object>> offsetsByPartition = new HashMap<>();

        @Override
        public <T> Map<String, Object> offset(Map<String, T> partition) {
            return offsetsByPartition.get(partition);
        }

        @Override
        public <T> Map<Map<String, T>, Map<String, Object>> offsets(Collection<Map<String, T>> partitions) {
            Map<Map<String, T>, Map<String, Object>> offsets = new HashMap<>();
            partitions.forEach(partition -> offsets.put(partition, offset(partition)));
            return offsets;
        }
    }

    private static final class Model {
        final OffsetStore store = new OffsetStore();
        final Map<Object, Write> writesByPartition = new HashMap<>();
        final List<Run> runs = new ArrayList<>();
        final List<Object> history = new ArrayList<>();
        long databasePosition = 1;
        boolean hasLateOffset;

        Model createCopy() {
            Model copy = new Model();
            copy.store.offsetsByPartition.putAll(store.offsetsByPartition);
            copy.writesByPartition.putAll(writesByPartition);
            copy.runs.addAll(runs);
            copy.history.addAll(history);
            copy.databasePosition = databasePosition;
            copy.hasLateOffset = hasLateOffset;
            return copy;
        }

        void runStep(Step step) {
            history.add(step);
            databasePosition += step.progress == Progress.IDLE ? 0 : 2;
            Map<String, String> partition = createPartition(step.index, step.count);
            Write own = writesByPartition.get(partition);
            SliceOffsets offsets = step.isLegacy
                    ? null
                    : new SliceOffsets(store, createSettings(step.index, step.count), MAX_MODEL_SLICE_COUNT);
            boolean isResumed =
                    offsets == null ? own != null : !offsets.readCursor().isEmpty();
            if (offsets != null && own != null) {
                checkInvariants(own, isResumed);
            }
            long position = isResumed && step.progress == Progress.LAGGING ? own.position + 1 : databasePosition;
            Run run = new Run(step, history.size(), position, offsets, List.copyOf(writesByPartition.values()));
            runs.add(run);
            if (step.progress != Progress.PAUSED) {
                String cursor = storeOffset(new Write(run, position, false));
                if (offsets != null) {
                    assertEquals(cursor, offsets.readCursor(), () -> "the task awaits its offset forever: " + history);
                }
            }
        }

        /** If isCaughtUp, the database first commits twice, so the late offset is ahead of all others. */
        void storeLateOffset(Run run, boolean isCaughtUp) {
            history.add("late offset of step " + run.stepIndex + " isCaughtUp=" + isCaughtUp);
            hasLateOffset = true;
            databasePosition += isCaughtUp ? 2 : 0;
            storeOffset(new Write(run, isCaughtUp ? databasePosition : run.position, true));
        }

        private String storeOffset(Write write) {
            Step step = write.run.step;
            SliceOffsets offsets = write.run.offsets;
            // The hashes move to another shard at every fourth position.
            int shardId = (int) write.position / 4;
            String cursor = formatCursor(CLUSTER_ID, createRange(step.index, step.count, shardId, write.position));
            Map<String, Object> offset = offsets == null ? Map.of("cursor", cursor) : offsets.createOffset(cursor);
            assertEquals(cursor, offset.get("cursor"), "release 0.4.0's plugin reads this field");
            Map<String, String> partition = createPartition(step.index, step.count);
            store.offsetsByPartition.put(partition, offset);
            writesByPartition.put(partition, write);
            return cursor;
        }

        private void checkInvariants(Write own, boolean isResumed) {
            boolean canDiscard = false;
            Step ownStep = own.run.step;
            for (Write other : writesByPartition.values()) {
                Step otherStep = other.run.step;
                if (otherStep.count == ownStep.count || !otherStep.overlapsSlice(ownStep)) {
                    continue;
                }
                boolean isLater = other.run.stepIndex > own.run.stepIndex;
                boolean isAhead = other.position > own.position;
                boolean hasLegacyOffset = ownStep.isLegacy || otherStep.isLegacy;
                // A late offset is known to be outdated only if the later run has read its run's ID.
                boolean isOrdered = !own.isLate
                        || (!hasLegacyOffset
                                && other.run.initialWrites.stream()
                                        .anyMatch(write -> write.run.stepIndex == own.run.stepIndex));
                if (isResumed && isLater && isOrdered) {
                    assertFalse(isAhead, describeViolation("an older value follows a newer one"));
                    assertTrue(hasLegacyOffset, describeViolation("a change of the count starts no snapshot"));
                }
                // Two legacy offsets do not show an unfinished replay by release 0.4.0's plugin.
                canDiscard |= isLater || (isAhead && ownStep.isLegacy && otherStep.isLegacy);
                // A legacy offset has no run ID, so a late offset that is ahead equals that of a later run.
                canDiscard |= isAhead && hasLegacyOffset && other.isLate;
                // After a late offset has rewound a slice, that plugin can store the very offset that other has listed.
                canDiscard |= isAhead
                        && hasLateOffset
                        && other.run.initialWrites.stream().anyMatch(own::isEqualLegacyOffset);
            }
            assertTrue(isResumed || canDiscard, describeViolation("the latest cursor is discarded"));
        }

        private Supplier<String> describeViolation(String violation) {
            return () -> violation + ": " + history;
        }
    }

    private final OffsetStore store = new OffsetStore();

    @Test
    void keepsInvariantsInAllShortHistories() {
        checkExtensions(new Model(), 4);
    }

    @Test
    void keepsInvariantsInLongSeededHistories() {
        for (int seed = 0; seed < 20_000; seed++) {
            Random random = new Random(seed);
            Model model = new Model();
            while (model.history.size() < 20) {
                model.runStep(STEPS.get(random.nextInt(STEPS.size())));
            }
        }
    }

    @Test
    void keepsInvariantsInLongSeededHistoriesWithLateOffsets() {
        for (int seed = 0; seed < 20_000; seed++) {
            Random random = new Random(seed);
            Model model = new Model();
            while (model.history.size() < 30) {
                model.runStep(STEPS_WITH_PAUSES.get(random.nextInt(STEPS_WITH_PAUSES.size())));
                while (random.nextInt(3) == 0) {
                    model.storeLateOffset(model.runs.get(random.nextInt(model.runs.size())), random.nextBoolean());
                }
            }
        }
    }

    @Test
    void resumesAfterALateOffsetAndDiscardsThatOffset() {
        SliceOffsets paused = storeOffset(1, 2, "early");
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            storeOffset(1, 2, "reassigned");
        }
        storeOffset(2, 4, "own");
        store.offsetsByPartition.put(paused.getPartition(), paused.createOffset("late"));

        assertEquals("own", readCursor(2, 4));
        assertEquals("", readCursor(1, 2));
    }

    @Test
    @ExpectedToFail("the stored offsets equal those of a first return to the count")
    void takesNoSecondSnapshotAfterALateOffsetHasReplacedTheCurrentOne() {
        SliceOffsets paused = storeOffset(0, 1, "early");
        storeOffset(0, 2, "other");
        storeOffset(0, 1, "own");
        store.offsetsByPartition.put(paused.getPartition(), paused.createOffset("late"));

        assertFalse(readCursor(0, 1).isEmpty());
    }

    @Test
    @ExpectedToFail("the stored offsets equal those after a later run of release 0.4.0's plugin")
    void resumesBehindALateLegacyOffset() {
        storeOffset(0, 1, formatCursor("0/1", 5));
        store.offsetsByPartition.put(createPartition(0, 2), Map.of("cursor", formatCursor("0/2", 9)));

        assertFalse(readCursor(0, 1).isEmpty());
    }

    @Test
    void discardsEveryOffsetOfALargeCount() {
        for (int index = 0; index < 200; index++) {
            storeOffset(index, 200, "own");
        }
        storeOffset(0, 1, "other");

        assertEquals("", readCursor(199, 200));
    }

    @Test
    void resumesAfterTheDeletionOfOtherOffsets() {
        storeOffset(0, 2, "first");
        storeOffset(1, 2, "second");
        storeOffset(0, 1, "own");
        store.offsetsByPartition.remove(createPartition(0, 2));

        assertEquals("own", readCursor(0, 1));
    }

    @Test
    void detectsARunOfTheMaximumCount() {
        storeOffset(1, 2, "own");
        storeOffset(ConnectorSettings.MAX_SLICE_COUNT / 2, ConnectorSettings.MAX_SLICE_COUNT, "other");

        assertEquals("", readCursor(1, 2));
    }

    @Test
    void resumesALegacyCursorUnlessPositionsProveALaterWrite() {
        RangeCursor ahead = createRange(0, 2, 0, 9);
        String cursor = formatCursor(CLUSTER_ID, createRange(0, 1, 0, 5));
        store.offsetsByPartition.put(createPartition(0, 1), Map.of("cursor", cursor));

        for (String otherCursor : List.of(
                "malformed",
                formatCursor(new UUID(2, 2), ahead),
                formatCursor(CLUSTER_ID, ahead.withHandoff(new RangeCursor.Handoff(1, 1))),
                formatCursor(CLUSTER_ID, ahead.withPosition(9, new HistoryPosition(1, 2, 9))),
                formatCursor(CLUSTER_ID, createRange(0, 4, 0, 9), createRange(1, 4, 1, 4)))) {
            store.offsetsByPartition.put(createPartition(0, 2), Map.of("cursor", otherCursor));
            assertEquals(cursor, readCursor(0, 1), otherCursor);
        }
    }

    private SliceOffsets storeOffset(int index, int count, String cursor) {
        SliceOffsets offsets = new SliceOffsets(store, createSettings(index, count));
        store.offsetsByPartition.put(offsets.getPartition(), offsets.createOffset(cursor));
        return offsets;
    }

    private String readCursor(int index, int count) {
        return new SliceOffsets(store, createSettings(index, count)).readCursor();
    }

    private static void checkExtensions(Model model, int stepCount) {
        for (Run run : stepCount > 1 ? model.runs : List.<Run>of()) {
            for (boolean isCaughtUp : List.of(false, true)) {
                Model extension = model.createCopy();
                extension.storeLateOffset(run, isCaughtUp);
                checkExtensions(extension, stepCount - 1);
            }
        }
        for (Step step : STEPS_WITH_PAUSES) {
            // Only the current plugin's start is checked, and that does not depend on its progress.
            if (stepCount > 1 || (!step.isLegacy && step.progress == Progress.IDLE)) {
                Model extension = model.createCopy();
                extension.runStep(step);
                if (stepCount > 1) {
                    checkExtensions(extension, stepCount - 1);
                }
            }
        }
    }

    private static List<Step> listSteps() {
        List<Step> steps = new ArrayList<>();
        for (int count = 1; count <= MAX_MODEL_SLICE_COUNT; count++) {
            for (int index = 0; index < count; index++) {
                for (Progress progress : Progress.values()) {
                    steps.add(new Step(index, count, false, progress));
                    steps.add(new Step(index, count, true, progress));
                }
            }
        }
        return steps;
    }

    private static ConnectorSettings createSettings(int index, int count) {
        return new ConnectorSettings("cluster.json", List.of("holds"), count, index, "shop");
    }

    private static Map<String, String> createPartition(int index, int count) {
        return Map.of("slice", index + "/" + count);
    }

    static String formatCursor(String slice, long position) {
        Slice parsed = Slice.parseSlice(slice);
        return formatCursor(CLUSTER_ID, createRange(parsed.index(), parsed.count(), 0, position));
    }

    private static RangeCursor createRange(int index, int count, int shardId, long position) {
        ShardRange range = RangeMap.divideEqually(count).getRanges().get(index).withShardId(shardId);
        return new RangeCursor(range, position, new HistoryPosition(1, 1, position), null, null);
    }

    private static String formatCursor(UUID clusterId, RangeCursor... ranges) {
        BitSet none = new BitSet();
        return new FeedCursor(
                        clusterId,
                        none,
                        List.of(ranges),
                        none,
                        none,
                        List.of(),
                        new WithheldPartitions(Map.of(), false))
                .formatText();
    }
}
