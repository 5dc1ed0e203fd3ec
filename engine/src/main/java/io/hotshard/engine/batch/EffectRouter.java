package io.hotshard.engine.batch;

import org.jspecify.annotations.Nullable;

/** Passes each effect to the sink that a function chooses, or drops it. */
@FunctionalInterface
public interface EffectRouter extends EffectSink {
    /** The tableId with which a request result is routed. */
    int RESULT = -1;

    /** partitionHash is that of the effect, except that a scheduled call is put with the hash of its home. */
    @Nullable
    EffectSink selectSink(long partitionHash, int tableId);

    @Override
    default void putRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        long homeHash =
                tableId == SystemTables.SCHEDULED_CALLS ? SystemTables.readHomeHash(value, offset) : partitionHash;
        EffectSink sink = selectSink(homeHash, tableId);
        if (sink != null) {
            sink.putRow(partitionHash, tableId, firstKey, secondKey, value, offset, length);
        }
    }

    @Override
    default void deleteRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        EffectSink sink = selectSink(partitionHash, tableId);
        if (sink != null) {
            sink.deleteRow(partitionHash, tableId, firstKey, secondKey);
        }
    }

    @Override
    default void addResult(
            long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
        EffectSink sink = selectSink(partitionHash, RESULT);
        if (sink != null) {
            sink.addResult(partitionHash, requestIdHigh, requestIdLow, result, offset, length);
        }
    }
}
