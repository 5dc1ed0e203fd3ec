package io.hotshard.protocol.feed;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/**
 * What all changes of one commit share.
 *
 * @param catalogVersion the newest version of the application that can have written them
 */
public record CommitHeader(long timeMs, long commitId, long catalogVersion) {
    public static final CommitHeader NONE = new CommitHeader(0, 0, 0);

    void encode(ByteWriter writer) {
        writer.writeLong(timeMs);
        writer.writeLong(commitId);
        writer.writeSignedVarLong(catalogVersion);
    }

    static CommitHeader decode(ByteReader reader) {
        return new CommitHeader(reader.readLong(), reader.readLong(), reader.readSignedVarLong());
    }
}
