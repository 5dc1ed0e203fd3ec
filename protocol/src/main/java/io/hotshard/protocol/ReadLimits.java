package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/**
 * The part of a {@link StreamStatus} by which a leader keeps reads from displacing its writes.
 *
 * @param writesPerSecond the shard's recent rate of calls with a request ID
 * @param largeReaderCount the number of senders that have recently received large results
 * @param maxReadsPerSecond the limit of each sender, or 0 for none
 */
public record ReadLimits(int writesPerSecond, int largeReaderCount, int maxReadsPerSecond) {
    public static final ReadLimits NONE = new ReadLimits(0, 0, 0);

    static final int ENCODED_BYTES = 3 * Integer.BYTES;

    void encode(ByteWriter writer) {
        writer.writeInt(writesPerSecond);
        writer.writeInt(largeReaderCount);
        writer.writeInt(maxReadsPerSecond);
    }

    static ReadLimits decode(ByteReader reader) {
        return new ReadLimits(reader.readInt(), reader.readInt(), reader.readInt());
    }
}
