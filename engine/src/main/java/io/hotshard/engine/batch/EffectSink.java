package io.hotshard.engine.batch;

/** Receives the changes that make up a batch. */
public interface EffectSink {
    void putRow(long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length);

    void deleteRow(long partitionHash, int tableId, long firstKey, long secondKey);

    /** Receives a logged deletion with its value: the row's {@link io.hotshard.api.codec.OriginalKeys}, if it has any. */
    default void deleteRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        deleteRow(partitionHash, tableId, firstKey, secondKey);
    }

    void addResult(long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length);
}
