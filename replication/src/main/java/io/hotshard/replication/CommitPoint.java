package io.hotshard.replication;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** States that the entries from the start of timeline through index are committed, and belong to that timeline. */
public record CommitPoint(Timeline timeline, long index) {
    static final CommitPoint ORIGIN = new CommitPoint(Timeline.INITIAL, 0);
    static final int ENCODED_BYTES = 3 * Long.BYTES;

    /** Returns the point that a replica with these files presents once it has opened. An absent file is null. */
    public static CommitPoint decodeStoredPoint(
            byte @Nullable [] hardState, long checkpointIndex, byte @Nullable [] checkpointMetadata) {
        CommitPoint verifiedPoint =
                hardState == null ? ORIGIN : HardState.decodeBytes(hardState).verifiedPoint();
        return checkpointMetadata != null && checkpointIndex > verifiedPoint.index()
                ? createPoint(Configuration.decodeBytes(checkpointMetadata), checkpointIndex)
                : verifiedPoint;
    }

    /** configuration is the one in effect at index. */
    static CommitPoint createPoint(Configuration configuration, long index) {
        return new CommitPoint(configuration.registry().timelines().getLast(), index);
    }

    static CommitPoint readFrom(ByteReader reader) {
        return new CommitPoint(Timeline.readFrom(reader), reader.readLong());
    }

    void writeTo(ByteWriter writer) {
        timeline.writeTo(writer);
        writer.writeLong(index);
    }
}
