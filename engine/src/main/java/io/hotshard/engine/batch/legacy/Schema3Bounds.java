package io.hotshard.engine.batch.legacy;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codecs;
import io.hotshard.protocol.ShardRange;
import java.util.List;

/** Reads the inherited bounds of system schema 3. */
public final class Schema3Bounds {
    private record Interval(long startMs, long endMs) {}

    private record Entry(ShardRange range, long timeMs, long expiryFloorMs, List<Interval> expiredTimestamps) {}

    /** loweredFloorMs is a floor of schema 2 that was lowered automatically. It counts as reset. */
    private record Schema3Entry(Entry entry, long loweredFloorMs) {}

    private record Schema3Row(List<Schema3Entry> entries) {}

    private record Schema4Row(List<Entry> entries) {}

    private Schema3Bounds() {}

    /** Returns row in the encoding of schema 4. */
    public static ByteReader convertRow(ByteReader row) {
        List<Entry> entries = Codecs.getCodec(Schema3Row.class).decode(row).entries().stream()
                .map(Schema3Entry::entry)
                .toList();
        ByteWriter converted = new ByteWriter();
        Codecs.getCodec(Schema4Row.class).encode(new Schema4Row(entries), converted);
        return new ByteReader(converted.toByteArray());
    }
}
