package io.hotshard.engine.batch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import org.junit.jupiter.api.Test;

class ShardMetadataTest {
    private static final long CREATION_TIME_MS = 1_800_000_000_000L;
    private static final long HOUR_MS = 3_600_000;

    @Test
    void ignoresAQuorumTimeBeforeTheClusterWasCreated() {
        try (RowStore rows = new OffHeapRowStore()) {
            ShardMetadata metadata = new ShardMetadata(rows, CREATION_TIME_MS, 24 * HOUR_MS, 0);
            metadata.advanceTime(CREATION_TIME_MS - HOUR_MS, 0);
            assertEquals(CREATION_TIME_MS, metadata.getTimeMs());
        }
    }
}
