package io.hotshard.storage.checkpoint;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.files.FileKind;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DiscardedCheckpointTest {
    @Test
    void discardsCheckpointIfNoFileCanBeCreated() throws IOException {
        try (StoreScenario scenario = new StoreScenario(1)) {
            scenario.runRandomSteps(200);
            scenario.writeCheckpoint();
            scenario.disk.runUntilIdle();
            scenario.files.setCapacityBytes(scenario.files.getUsedBytes());
            scenario.files.failCreationsWhileFull();

            scenario.store.discardCheckpoint(scenario.getAppliedPosition(), StoreScenario.METADATA);
            scenario.disk.runUntilIdle();

            assertEquals(
                    List.of(),
                    scenario.files.listFiles().stream()
                            .filter(FileKind.ROWS::matchesName)
                            .toList());
            scenario.files.losePower();
            assertTrue(scenario.files.listFiles().contains(MissingManifest.DISCARD_MARKER_NAME));
            MissingManifest.markIfLost(scenario.files);
            scenario.reopenStore();
            assertFalse(scenario.store.wasDamaged());
        }
    }
}
