package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codecs;
import io.hotshard.storage.rows.RowStore;
import org.jspecify.annotations.Nullable;

/** Reads and writes the rows of {@link SystemTables#METADATA}, and assigns their keys. */
final class MetadataRows {
    static final long COUNTERS_KEY = 0;
    static final long SCHEMA_VERSION_KEY = 1;
    static final long ID_ORIGIN_KEY = 2;
    static final long EXPIRY_KEY = 3;
    static final long SCHEMA_3_BOUNDS_KEY = 4;
    static final long INHERITED_BOUNDS_KEY = 5;
    static final long LINEAGE_KEY = 6;
    static final long RETENTION_KEY = 7;
    static final long PAUSE_KEY = 8;

    private MetadataRows() {}

    /** Returns a reader of the row's value, which it has copied to scratch, or null if the row is absent. */
    static @Nullable ByteReader readRow(RowStore rows, long key, ByteWriter scratch) {
        scratch.clear();
        int length = rows.get(SystemTables.PARTITION_HASH, SystemTables.METADATA, key, 0, scratch);
        return length == RowStore.ABSENT ? null : new ByteReader(scratch.getArray(), 0, length);
    }

    static <R extends Record> @Nullable R readRecord(RowStore rows, long key, Class<R> type) {
        ByteReader reader = readRow(rows, key, new ByteWriter());
        return reader == null ? null : Codecs.getCodec(type).decode(reader);
    }

    static <R extends Record> void writeRecord(EffectWriter effects, long key, Class<R> type, R record) {
        ByteWriter value = new ByteWriter();
        Codecs.getCodec(type).encode(record, value);
        effects.putSystemRow(SystemTables.METADATA, key, 0, value);
    }
}
