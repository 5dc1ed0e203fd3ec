package io.hotshard.engine.batch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.storage.rows.OffHeapRowStore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A restore under system schema 2 stored the origin of the IDs without a shift. */
final class LegacyIdOriginTest {
    private static final long ORIGIN_MS = IdCounter.MAX_ORIGIN_MS - 1_000;
    private static final long CREATION_TIME_MS = IdCounter.MAX_ORIGIN_MS + 1_000;

    @AutoClose
    private final OffHeapRowStore rows = new OffHeapRowStore();

    @Test
    void continuesFromTheStoredOrigin() {
        ByteWriter value = new ByteWriter();
        value.writeLong(ORIGIN_MS);
        new EffectWriter(rows, null, _ -> {}, () -> SchemaLineage.EMPTY)
                .putSystemRow(SystemTables.METADATA, MetadataRows.ID_ORIGIN_KEY, 0, value);

        IdCounter ids = new IdCounter(rows, ShardMetadata.readCounters(rows, CREATION_TIME_MS));
        ids.skipIds(CREATION_TIME_MS);

        assertEquals(ORIGIN_MS, ids.getOriginMs());
        assertTrue(ids.allocateId() > (CREATION_TIME_MS - ORIGIN_MS) * 4096);
    }
}
