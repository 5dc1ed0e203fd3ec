package io.hotshard.engine.link;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.history.HistoryHeader;

/**
 * What precedes the messages of a LOANS frame.
 *
 * @param history includes the sender's term
 * @param isProbe whether the receiver must answer even if it has nothing to say
 */
public record LinkHeader(int senderShardId, HistoryHeader history, StreamHeader stream, boolean isProbe) {
    public void encode(ByteWriter writer) {
        writer.writeVarLong(senderShardId);
        history.encode(writer);
        stream.encode(writer);
        writer.writeBoolean(isProbe);
    }

    public static LinkHeader decode(ByteReader reader) {
        return new LinkHeader(
                reader.readVarInt(), HistoryHeader.decode(reader), StreamHeader.decode(reader), reader.readBoolean());
    }
}
