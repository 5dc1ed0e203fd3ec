package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.rows.RowStore;

/** The values of {@link ShardMetadata} with which a logged batch ends. */
public record BatchCounters(long timeMs, long lastId, long catalogVersion) {
    public static final BatchCounters NONE = new BatchCounters(0, 0, 0);

    /** Returns those of the last batch that rows reflect. */
    public static BatchCounters readFrom(RowStore rows) {
        ByteReader value = MetadataRows.readRow(rows, MetadataRows.COUNTERS_KEY, new ByteWriter());
        return value == null ? NONE : decodeRow(value);
    }

    /** Returns those of a logged batch. */
    public static BatchCounters readFrom(byte[] batch) {
        BatchCounters[] counters = {NONE};
        BatchFormat.applyBatch(batch, new EffectSink() {
            @Override
            public void putRow(
                    long partitionHash,
                    int tableId,
                    long firstKey,
                    long secondKey,
                    byte[] value,
                    int offset,
                    int length) {
                if (isCountersRow(tableId, firstKey)) {
                    counters[0] = decodeRow(new ByteReader(value, offset, length));
                }
            }

            @Override
            public void deleteRow(long partitionHash, int tableId, long firstKey, long secondKey) {}

            @Override
            public void addResult(
                    long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {}
        });
        return counters[0];
    }

    public static boolean isCountersRow(int tableId, long firstKey) {
        return tableId == SystemTables.METADATA && firstKey == MetadataRows.COUNTERS_KEY;
    }

    public static BatchCounters decodeRow(ByteReader value) {
        // The expiry floor comes first.
        value.skipBytes(Long.BYTES);
        return new BatchCounters(value.readLong(), value.readLong(), value.readLong());
    }
}
