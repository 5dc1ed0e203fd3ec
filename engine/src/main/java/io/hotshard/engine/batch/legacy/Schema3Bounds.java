package io.hotshard.engine.batch.legacy;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.Codecs;
import io.hotshard.engine.batch.TimeBounds;
import io.hotshard.protocol.ShardRange;
import java.util.List;
import java.util.function.BiFunction;

/** Reads the inherited bounds of system schema 3. */
public final class Schema3Bounds {
    /** @param loweredFloorMs a floor of schema 2 that was lowered automatically; it counts as reset */
    private record Entry(ShardRange range, TimeBounds bounds, long loweredFloorMs) {}

    private record Stored(List<Entry> entries) {}

    private Schema3Bounds() {}

    public static <T> List<T> readEntries(ByteReader row, BiFunction<ShardRange, TimeBounds, T> entryFactory) {
        return Codecs.getCodec(Stored.class).decode(row).entries().stream()
                .map(entry -> entryFactory.apply(entry.range(), entry.bounds()))
                .toList();
    }
}
