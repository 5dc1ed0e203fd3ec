package io.hotshard.replication;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/**
 * The part of a shard's history that begins where it resumed without a verified majority. Only there can copied
 * directories or a forced recovery fork the history, and each branch then has another random id.
 */
public record Timeline(long id, long startIndex) {
    static final Timeline INITIAL = new Timeline(0, 0);

    /** oddId is random. See {@link #needsAllVoters}, which the ID's lowest bit stores. */
    static Timeline createTimeline(long oddId, long startIndex, boolean needsAllVoters) {
        return new Timeline(needsAllVoters ? oddId << 1 : oddId, startIndex);
    }

    /**
     * Returns whether no verified majority can commit the first entry. A voter that lacks that committed entry was then
     * waived, or replaced by a copy. Other timelines can also start while a leader only has not heard from such a majority.
     */
    boolean needsAllVoters() {
        return (id & 1) == 0;
    }

    static Timeline readFrom(ByteReader reader) {
        return new Timeline(reader.readLong(), reader.readLong());
    }

    void writeTo(ByteWriter writer) {
        writer.writeLong(id);
        writer.writeLong(startIndex);
    }
}
