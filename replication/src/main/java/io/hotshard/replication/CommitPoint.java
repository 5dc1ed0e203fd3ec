package io.hotshard.replication;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/** States that the entries from the start of timeline through index are committed, and belong to that timeline. */
record CommitPoint(Timeline timeline, long index) {
    static final CommitPoint ORIGIN = new CommitPoint(Timeline.INITIAL, 0);
    static final int ENCODED_BYTES = 3 * Long.BYTES;

    static CommitPoint readFrom(ByteReader reader) {
        return new CommitPoint(Timeline.readFrom(reader), reader.readLong());
    }

    void writeTo(ByteWriter writer) {
        timeline.writeTo(writer);
        writer.writeLong(index);
    }
}
