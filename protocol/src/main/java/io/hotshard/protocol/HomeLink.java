package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/**
 * What a call carries from the home records that it has followed, from cluster version 3.
 *
 * @param catalogVersion the version of the application that stored the last record. Only a later one stores another.
 * @param keySalt see {@link HomeRedirect}
 * @param firstHomeHash the partition that the first record names
 */
public record HomeLink(long catalogVersion, long keySalt, long firstHomeHash) {
    static final int ENCODED_BYTES = 3 * Long.BYTES;

    static HomeLink decode(ByteReader reader) {
        return new HomeLink(reader.readLong(), reader.readLong(), reader.readLong());
    }

    void encode(ByteWriter writer) {
        writer.writeLong(catalogVersion);
        writer.writeLong(keySalt);
        writer.writeLong(firstHomeHash);
    }
}
