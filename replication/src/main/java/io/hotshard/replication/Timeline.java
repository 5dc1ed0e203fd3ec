package io.hotshard.replication;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/**
 * The part of a shard's history that begins where it resumed without a verified majority. Only there can copied
 * directories or a forced recovery fork the history, and each branch then has another random id.
 */
public record Timeline(long id, long startIndex) {
    static final Timeline INITIAL = new Timeline(0, 0);

    static Timeline readFrom(ByteReader reader) {
        return new Timeline(reader.readLong(), reader.readLong());
    }

    void writeTo(ByteWriter writer) {
        writer.writeLong(id);
        writer.writeLong(startIndex);
    }
}
