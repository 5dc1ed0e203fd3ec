package io.hotshard.engine.move;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codecs;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.RetentionHistory;
import io.hotshard.engine.batch.TimeBounds;
import io.hotshard.engine.link.LinkMessage;
import io.hotshard.protocol.ShardRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of a range move. Each is sent only after the state that it reflects has committed. */
public sealed interface MoveMessage extends LinkMessage {
    long NO_MOVE = 0;

    /** Source to destination: prepare to receive range. isRestore is whether a restore has ordered that. */
    record Begin(long moveId, ShardRange range, boolean isRestore) implements MoveMessage {}

    /**
     * Source to destination: the next effects, in the format of a batch. Sequences start at 0.
     *
     * @param unscannedRange the hashes whose partitions can still lack rows after this chunk
     */
    record Chunk(
            long moveId,
            long sequence,
            byte[] effects,
            @Nullable ShardRange unscannedRange) implements MoveMessage {}

    /** Destination to source: the chunks below nextSequence are committed. */
    record Progress(long moveId, long nextSequence) implements MoveMessage {}

    /** Source to destination: the range is yours; let nothing go backwards for it. */
    record Activate(
            long moveId,
            TimeBounds bounds,
            long lastId,
            long idOriginMs,
            long catalogVersion,
            RetentionHistory retentions)
            implements MoveMessage {}

    /** Destination to source: the range is served. */
    record Activated(long moveId) implements MoveMessage {}

    /** Destination to source: is this move still going on? */
    record Query(long moveId) implements MoveMessage {}

    /** Source to destination: this move will never be activated. */
    record Abort(long moveId) implements MoveMessage {}

    /** Destination to source: there is no space for the next chunk, so abort this move. */
    record Refusal(long moveId, String reason) implements MoveMessage {}

    /** Is sent alone, to all replicas, and whether or not the two shards' histories agree. Its sender repeats it. */
    sealed interface Broadcast extends MoveMessage {}

    /** A recovering shard to the source of moveId: send the next chunk of range from its image. Sequences start at 0. */
    record ImageRequest(long transferId, long moveId, ShardRange range, long sequence) implements Broadcast {}

    /** Answers an ImageRequest. effects has the format of a batch. */
    record ImageChunk(long transferId, long sequence, Kind kind, byte[] effects) implements Broadcast {
        /** Only PARTIAL and LAST have effects to apply. */
        public enum Kind {
            PARTIAL,
            LAST,
            /** The sender is another leader, so the transfer must start again. */
            UNKNOWN_TRANSFER,
            NO_IMAGE
        }
    }

    /**
     * Any shard to another: the sender's claims. The receiver of a request merges them, and replies with its own.
     *
     * @param roundId chosen by the request's sender
     * @param handoffMoveId the move whose activation the sender still repeats, or NO_MOVE
     * @param incomingMoveId the move from the receiver that the sender would activate, or NO_MOVE
     * @param imageMoveIds in a reply to a recovering shard, the moves to it of which the sender has an image
     */
    record ClaimReport(
            long roundId,
            boolean isReply,
            boolean isRecovering,
            List<Claim> claims,
            long handoffMoveId,
            long incomingMoveId,
            List<Long> imageMoveIds,
            long directoryVersion,
            TimeBounds bounds,
            long lastId,
            long idOriginMs,
            long catalogVersion,
            SchemaLineage lineage)
            implements Broadcast {}

    /** A message's type is FIRST_MOVE_TYPE plus its index. */
    List<Class<? extends Record>> TYPES = List.of(
            Begin.class,
            Chunk.class,
            Progress.class,
            Activate.class,
            Activated.class,
            Query.class,
            Abort.class,
            ClaimReport.class,
            Refusal.class,
            ImageRequest.class,
            ImageChunk.class);

    @Override
    default void encode(ByteWriter writer) {
        int typeIndex = TYPES.indexOf(getClass());
        ByteWriter body = new ByteWriter();
        encodeBody(TYPES.get(typeIndex), body);
        writer.writeByte(FIRST_MOVE_TYPE + typeIndex);
        writer.writeSizedBytes(body.getArray(), 0, body.getLength());
    }

    static MoveMessage decode(int type, ByteReader reader) {
        if (type - FIRST_MOVE_TYPE >= TYPES.size()) {
            throw new MalformedDataException("unknown move message type=" + type);
        }
        MoveMessage message = (MoveMessage)
                Codecs.getCodec(TYPES.get(type - FIRST_MOVE_TYPE)).decode(new ByteReader(reader.readSizedBytes()));
        if (message instanceof Chunk chunk) {
            BatchFormat.validateBatch(chunk.effects());
        } else if (message instanceof ImageChunk chunk) {
            BatchFormat.validateBatch(chunk.effects());
        }
        return message;
    }

    private <R extends Record> void encodeBody(Class<R> type, ByteWriter body) {
        Codecs.getCodec(type).encode(type.cast(this), body);
    }
}
