package io.hotshard.protocol.feed;

import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.ShardRange;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The body of a CHANGES frame: {@code kind:1 requestId:4}, and the message's other components. A reply repeats requestId. */
public sealed interface ChangeMessage {
    enum Kind {
        LOCATE,
        PRESENT,
        READ,
        PAGE,
        FAILURE,
        COST_REFUSAL
    }

    int requestId();

    /** Asks the leader for the {@link Present}. */
    record Locate(int requestId) implements ChangeMessage {}

    /** The log through logIndex has committed, has all that the shard acknowledged before the request, and has these claims. */
    record Present(int requestId, long logIndex, HistoryPosition position, List<ShardRange> claims)
            implements ChangeMessage {}

    /** Asks any replica for the {@link Page} that follows ranges. It waits up to maxWaitMs for an entry. */
    record Read(int requestId, BitSet tableIds, List<RangeCursor> ranges, int maxBytes, int maxWaitMs, int maxCost)
            implements ChangeMessage {}

    /**
     * The changes that answer a request.
     *
     * @param ranges replace those of the request
     * @param hasMore whether the replica has left entries or rows for the next request
     * @param changes the output of a {@link ChangeWriter}
     */
    @SuppressWarnings("ArrayRecordComponent") // Pages are never compared.
    record Page(int requestId, List<RangeCursor> ranges, int cost, boolean hasMore, byte[] changes)
            implements ChangeMessage {}

    /** The redirect of CURSOR_EXPIRED and HISTORY_LOST is the range that has failed. */
    record Failure(int requestId, CallError error) implements ChangeMessage {}

    /** The replica could answer, but its {@link SourceCost} exceeds the request's maxCost. */
    record CostRefusal(int requestId, int cost) implements ChangeMessage {}

    default byte[] encodeFrame(int shardId) {
        ByteWriter writer = new ByteWriter();
        Frames.writeHeader(writer, FrameType.CHANGES, shardId);
        if (this instanceof Present present) {
            writeHeader(writer, Kind.PRESENT);
            writer.writeVarLong(present.logIndex);
            present.position.encode(writer);
            writer.writeVarLong(present.claims.size());
            present.claims.forEach(claim -> claim.encode(writer));
        } else if (this instanceof Read read) {
            writeHeader(writer, Kind.READ);
            writer.writeSizedBytes(read.tableIds.toByteArray());
            RangeCursor.encodeList(read.ranges, writer);
            writer.writeVarLong(read.maxBytes);
            writer.writeVarLong(read.maxWaitMs);
            writer.writeVarLong(read.maxCost);
        } else if (this instanceof Page page) {
            writeHeader(writer, Kind.PAGE);
            RangeCursor.encodeList(page.ranges, writer);
            writer.writeVarLong(page.cost);
            writer.writeBoolean(page.hasMore);
            writer.writeSizedBytes(page.changes);
        } else if (this instanceof Failure failure) {
            writeHeader(writer, Kind.FAILURE);
            failure.error.encode(writer);
        } else if (this instanceof CostRefusal refusal) {
            writeHeader(writer, Kind.COST_REFUSAL);
            writer.writeVarLong(refusal.cost);
        } else {
            writeHeader(writer, Kind.LOCATE);
        }
        return writer.toByteArray();
    }

    private void writeHeader(ByteWriter writer, Kind kind) {
        writer.writeByte(kind.ordinal());
        writer.writeInt(requestId());
    }

    static ChangeMessage decodeFrame(byte[] frame) {
        ByteReader reader = Frames.readBody(frame);
        Kind kind = reader.readEnum(Kind.values());
        int requestId = reader.readInt();
        return switch (kind) {
            case LOCATE -> new Locate(requestId);
            case PRESENT ->
                new Present(
                        requestId,
                        reader.readVarLong(),
                        HistoryPosition.decode(reader),
                        IntStream.range(0, reader.readLength())
                                .mapToObj(index -> ShardRange.decode(reader))
                                .toList());
            case READ ->
                new Read(
                        requestId,
                        BitSet.valueOf(reader.readSizedBytes()).get(0, Table.MAX_ID + 1),
                        RangeCursor.decodeList(reader),
                        reader.readVarInt(),
                        reader.readVarInt(),
                        reader.readVarInt());
            case PAGE ->
                new Page(
                        requestId,
                        RangeCursor.decodeList(reader),
                        reader.readVarInt(),
                        reader.readBoolean(),
                        reader.readSizedBytes());
            case FAILURE -> new Failure(requestId, CallError.decode(reader));
            case COST_REFUSAL -> new CostRefusal(requestId, reader.readVarInt());
        };
    }
}
