package io.hotshard.storage.checkpoint;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.log.LogPosition;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class CheckpointedShardStoreTest {
    @Test
    void fuzzyCheckpointAndReplayMatchModel() throws IOException {
        int fuzzyCheckpointCount = 0;
        for (long seed = 0; seed < 30; seed++) {
            try (StoreScenario scenario = new StoreScenario(seed)) {
                for (int round = 0; round < 6; round++) {
                    scenario.runRandomSteps(400);
                    scenario.assertMatchesModel();
                    scenario.files.losePower();
                    scenario.recover();
                    scenario.assertMatchesModel();
                    if (!scenario.store.getCheckpointPosition().equals(scenario.store.getCheckpointEndPosition())) {
                        fuzzyCheckpointCount++;
                    }
                }
            }
        }
        assertTrue(fuzzyCheckpointCount > 60, "fuzzyCheckpointCount=" + fuzzyCheckpointCount);
    }

    @Test
    void longRunMatchesModelAndLeavesOnlyCheckpointFiles() throws IOException {
        try (StoreScenario scenario = new StoreScenario(1)) {
            for (int round = 0; round < 20; round++) {
                scenario.runRandomSteps(500);
                scenario.assertMatchesModel();
            }
            scenario.writeCheckpoint();
            List<String> expectedNames = Stream.concat(
                            Stream.of(Manifest.FILE_NAME),
                            Manifest.read(scenario.files).listFiles().stream().map(Manifest.FileEntry::fileName))
                    .sorted()
                    .toList();
            assertEquals(expectedNames, scenario.files.listFiles());
            assertFalse(scenario.store.getResults().isBacklogged());
        }
    }

    @Test
    void checkpointIsNotPublishedBeforeItsEndCommits() throws IOException {
        try (StoreScenario scenario = new StoreScenario(1)) {
            scenario.appendBatch();
            scenario.commitAll();
            scenario.store.startCheckpoint(scenario.getAppliedPosition(), StoreScenario.METADATA);
            scenario.appendBatch();
            for (int step = 0; step < 100; step++) {
                scenario.store.continueCheckpoint(scenario.getAppliedPosition(), 1);
                scenario.disk.runUntilIdle();
            }
            assertFalse(scenario.files.listFiles().contains(Manifest.FILE_NAME));

            scenario.commitAll();
            scenario.finishCheckpoint();
            assertEquals(new LogPosition(1, 1), scenario.store.getCheckpointPosition());
            assertEquals(new LogPosition(1, 2), scenario.store.getCheckpointEndPosition());
        }
    }

    @Test
    void cancelledCheckpointLeavesNoFile() throws IOException {
        try (StoreScenario scenario = new StoreScenario(1)) {
            scenario.appendBatch();
            scenario.store.startCheckpoint(scenario.getAppliedPosition(), StoreScenario.METADATA);
            while (scenario.store.continueCheckpoint(scenario.getAppliedPosition(), 0)) {
                scenario.disk.runUntilIdle();
            }
            scenario.rollBack();
            scenario.disk.runUntilIdle();
            assertFalse(scenario.store.isCheckpointInProgress());
            assertEquals(List.of(), scenario.files.listFiles());
        }
    }

    @Test
    void copyStopsWhileDiskMakesNoProgress() throws IOException {
        try (StoreScenario scenario = new StoreScenario(1)) {
            for (long key = 0; key < 10_000; key++) {
                scenario.store.getRows().put(1, 1, key, 0, new byte[16], 0, 16, null);
            }
            scenario.store.startCheckpoint(LogPosition.ORIGIN, StoreScenario.METADATA);
            int stepCount = 0;
            while (scenario.store.continueCheckpoint(LogPosition.ORIGIN, 0)) {
                stepCount++;
            }
            scenario.disk.runUntilIdle();
            assertTrue(stepCount > 2, "stepCount=" + stepCount);
            long limitBytes =
                    2L * CopySizes.fromMemoryBudget(StoreScenario.MEMORY_BYTES).blockBytes();
            assertTrue(scenario.files.getUsedBytes() <= limitBytes, "usedBytes=" + scenario.files.getUsedBytes());
        }
    }

    @Test
    void storesLargestRowsAndDeletesTheirFileInSteps() throws IOException {
        byte[] value = new byte[RowStore.MAX_VALUE_BYTES];
        new SplittableRandom(1).nextBytes(value);
        try (StoreScenario scenario = new StoreScenario(1)) {
            for (long key = 0; key < 5; key++) {
                scenario.store.getRows().put(1, 1, key, 0, value, 0, value.length, null);
            }
            scenario.writeCheckpoint();
            scenario.reopenStore();
            for (long key = 0; key < 5; key++) {
                ByteWriter loadedValue = new ByteWriter();
                scenario.store.getRows().get(1, 1, key, 0, loadedValue);
                scenario.store.getRows().delete(1, 1, key, 0, null);
                assertArrayEquals(value, loadedValue.toByteArray());
            }
            scenario.writeCheckpoint();
            assertEquals(List.of("checkpoint", "rows-1"), scenario.files.listFiles());
        }
    }
}
