package io.hotshard.engine.history;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.HistoryPosition;

/**
 * What a frame between two shards says about their histories.
 *
 * @param position the sender's committed history, which covers everything that the frame's messages reflect
 * @param dependency the receiver's history on which the sender depends
 * @param confirmedDependency a dependency of the receiver on an earlier term, which the sender has checked, or NONE
 * @param timeMs the sender's time, which is at least what the writers of the frame's rows have seen
 */
public record HistoryHeader(
        HistoryPosition position, HistoryPosition dependency, HistoryPosition confirmedDependency, long timeMs) {
    public static HistoryHeader decode(ByteReader reader) {
        return new HistoryHeader(
                HistoryPosition.decode(reader),
                HistoryPosition.decode(reader),
                HistoryPosition.decode(reader),
                reader.readLong());
    }

    public void encode(ByteWriter writer) {
        position.encode(writer);
        dependency.encode(writer);
        confirmedDependency.encode(writer);
        writer.writeLong(timeMs);
    }
}
