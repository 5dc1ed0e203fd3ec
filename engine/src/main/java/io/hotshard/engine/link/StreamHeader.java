package io.hotshard.engine.link;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/**
 * What a frame says about the two streams of its link. The messages of one frame are a segment.
 *
 * @param receiverTerm the term of the leader for which the frame is meant, or UNKNOWN_TERM before the first contact
 * @param sequence the number of the frame's segment, or of the next segment if the frame has no messages
 * @param firstRetainedSequence the sender's lower segments are acknowledged or discarded
 * @param acknowledgedSequence the sender has processed the receiver's lower segments; their effects may not commit
 * @param missingCount the number of segments from acknowledgedSequence on that the receiver must send again
 * @param hasDroppedSegments whether the sender has dropped the missing segments itself, so that they are not in transit
 */
public record StreamHeader(
        long receiverTerm,
        long sequence,
        long firstRetainedSequence,
        long acknowledgedSequence,
        long missingCount,
        boolean hasDroppedSegments) {
    static final long UNKNOWN_TERM = 0;

    /** For a frame outside the streams. */
    static final StreamHeader NONE = new StreamHeader(UNKNOWN_TERM, 0, 0, 0, 0, false);

    static StreamHeader decode(ByteReader reader) {
        return new StreamHeader(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readBoolean());
    }

    void encode(ByteWriter writer) {
        writer.writeVarLong(receiverTerm);
        writer.writeVarLong(sequence);
        writer.writeVarLong(firstRetainedSequence);
        writer.writeVarLong(acknowledgedSequence);
        writer.writeVarLong(missingCount);
        writer.writeBoolean(hasDroppedSegments);
    }

    boolean isAddressedTo(long term) {
        return receiverTerm == term || receiverTerm == UNKNOWN_TERM;
    }
}
