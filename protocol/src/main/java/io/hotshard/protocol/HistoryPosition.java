package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/**
 * Identifies a committed prefix of one shard's log.
 *
 * @param nonce drawn by the term's leader, since a shard that is restored from copies can repeat a term
 * @param lastId the shard's ID counter, which every logged batch increases; a lower value than the term's own stands
 *     for its first batch
 */
public record HistoryPosition(long term, int nonce, long lastId) {
    /** The empty prefix. */
    public static final HistoryPosition NONE = new HistoryPosition(0, 0, 0);

    static final int FIXED_BYTES = 2 * Long.BYTES + Integer.BYTES;

    /** Reads {@code term:8 nonce:4 lastId:8}. */
    static HistoryPosition decodeFixed(ByteReader reader) {
        return new HistoryPosition(reader.readLong(), reader.readInt(), reader.readLong());
    }

    void encodeFixed(ByteWriter writer) {
        writer.writeLong(term);
        writer.writeInt(nonce);
        writer.writeLong(lastId);
    }

    public static HistoryPosition decode(ByteReader reader) {
        long term = reader.readVarLong();
        return term == 0 ? NONE : new HistoryPosition(term, reader.readInt(), reader.readVarLong());
    }

    public void encode(ByteWriter writer) {
        writer.writeVarLong(term);
        if (term != 0) {
            writer.writeInt(nonce);
            writer.writeVarLong(lastId);
        }
    }

    public boolean isInSameTerm(HistoryPosition other) {
        return term == other.term && nonce == other.nonce;
    }

    /** Orders two positions of one history. It does not show that this position includes other. */
    public boolean isAfter(HistoryPosition other) {
        return term != other.term ? term > other.term : lastId > other.lastId;
    }

    public HistoryPosition withLastId(long newLastId) {
        return new HistoryPosition(term, nonce, newLastId);
    }
}
