package io.hotshard.cluster.agent;

import static io.hotshard.cluster.agent.HotPartitionCopies.DELETION_DELAY_MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.tree.ControlMessage.HotPartitions;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HotPartitionCopiesTest {
    private static final HotPartitions HOT = new HotPartitions(0, 1, List.of(new PartitionRate("event:42", 80_000)));

    private final HotPartitionCopies copies = new HotPartitionCopies((_, _) -> true);

    @Test
    void keepsCopyUntilOneTermHasBeenIdleForDeletionDelay() {
        copies.putCopy(HOT);

        assertFalse(recordIdleMeasurement(2, 0));
        assertFalse(recordIdleMeasurement(2, 500));
        assertFalse(recordIdleMeasurement(3, 60_000));
        assertEquals(List.of(HOT), copies.getCopies());

        assertTrue(recordIdleMeasurement(3, 60_000 + DELETION_DELAY_MS));
        assertEquals(List.of(), copies.getCopies());
        assertFalse(recordIdleMeasurement(3, 120_000));
    }

    @Test
    void restartsDeletionDelayAfterHotMeasurement() {
        copies.putCopy(HOT);
        assertFalse(recordIdleMeasurement(1, 0));

        assertTrue(copies.recordMeasurement(HOT, 500));

        assertFalse(recordIdleMeasurement(1, 60_000));
        assertEquals(List.of(HOT), copies.getCopies());
    }

    private boolean recordIdleMeasurement(long term, long nowMs) {
        return copies.recordMeasurement(new HotPartitions(0, term, List.of()), nowMs);
    }
}
