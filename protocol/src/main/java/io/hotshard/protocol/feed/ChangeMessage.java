package io.hotshard.protocol.feed;

import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of a CHANGES frame: {@code kind:1 requestId:4}, and the message's other components. A reply repeats requestId.
 * The components that concern loans come last. Release 0.4.0 omits and ignores them.
 */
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

    /**
     * Asks the leader for the {@link Present}, which waits for the lent rows of these tables in slice.
     *
     * @param allowsForwarding whether a follower sends a {@link ForwardedLocate} instead of refusing
     */
    record Locate(int requestId, BitSet loanTableIds, ShardRange slice, boolean allowsForwarding)
            implements ChangeMessage {
        /** Selects all loans. */
        public Locate(int requestId) {
            this(requestId, createAllTableIds(), RangeMap.UNASSIGNED.findRange(0), false);
        }
    }

    /**
     * The log through logIndex has committed, has all changes that were acknowledged before the request, and has these claims.
     *
     * @param replayStart if not null, it precedes each loan that withholds changes at logIndex, and covers the request's slice
     */
    record Present(
            int requestId,
            long logIndex,
            HistoryPosition position,
            List<ShardRange> claims,
            @Nullable RangeCursor replayStart)
            implements ChangeMessage {}

    /**
     * Asks for the {@link LoanUpdate}s of a page.
     *
     * @param tableIds the tables whose loans count
     * @param replayEnds the positions beyond which ranges must not advance, which the replica also checks against its history
     * @param pausesSnapshot whether the replica must scan no rows
     */
    record LoanOptions(BitSet tableIds, List<RangeCursor> replayEnds, boolean pausesSnapshot) {
        private void encode(ByteWriter writer) {
            writer.writeSizedBytes(tableIds.toByteArray());
            writer.writeBoolean(pausesSnapshot);
            if (!replayEnds.isEmpty()) {
                RangeCursor.encodeList(replayEnds, writer);
            }
        }

        private static LoanOptions decode(ByteReader reader) {
            BitSet tableIds = readTableIds(reader);
            boolean pausesSnapshot = reader.readBoolean();
            return new LoanOptions(
                    tableIds, reader.hasRemaining() ? RangeCursor.decodeList(reader) : List.of(), pausesSnapshot);
        }
    }

    /**
     * Asks any replica for the {@link Page} that follows ranges. It waits up to maxWaitMs for an entry.
     *
     * @param acceptsLargePage if false, the failure TOO_LARGE replaces a page of several MiB. Release 0.4.0 ignores it.
     */
    record Read(
            int requestId,
            BitSet tableIds,
            List<RangeCursor> ranges,
            int maxBytes,
            int maxWaitMs,
            int maxCost,
            @Nullable LoanOptions loans,
            boolean acceptsLargePage)
            implements ChangeMessage {
        /** Asks for no loan updates. */
        public Read(
                int requestId, BitSet tableIds, List<RangeCursor> ranges, int maxBytes, int maxWaitMs, int maxCost) {
            this(requestId, tableIds, ranges, maxBytes, maxWaitMs, maxCost, null, true);
        }
    }

    /**
     * The changes that answer a request.
     *
     * @param ranges replace those of the request
     * @param hasMore whether the replica has left entries or rows for the next request
     * @param changes the output of a {@link ChangeWriter}
     * @param loanUpdates null unless the request has asked for them, and cluster version 3 is active
     */
    @SuppressWarnings("ArrayRecordComponent") // Pages are never compared.
    record Page(
            int requestId,
            List<RangeCursor> ranges,
            int cost,
            boolean hasMore,
            byte[] changes,
            @Nullable List<LoanUpdate> loanUpdates)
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
            ShardRange.encodeList(present.claims, writer);
            if (present.replayStart != null) {
                RangeCursor.encodeList(List.of(present.replayStart), writer);
            }
        } else if (this instanceof Read read) {
            writeHeader(writer, Kind.READ);
            writer.writeSizedBytes(read.tableIds.toByteArray());
            RangeCursor.encodeList(read.ranges, writer);
            writer.writeVarLong(read.maxBytes);
            writer.writeVarLong(read.maxWaitMs);
            writer.writeVarLong(read.maxCost);
            if (read.loans != null || !read.acceptsLargePage) {
                writer.writeBoolean(read.acceptsLargePage);
            }
            if (read.loans != null) {
                read.loans.encode(writer);
            }
        } else if (this instanceof Page page) {
            writeHeader(writer, Kind.PAGE);
            RangeCursor.encodeList(page.ranges, writer);
            writer.writeVarLong(page.cost);
            writer.writeBoolean(page.hasMore);
            writer.writeVarLong(page.changes.length);
            ByteWriter suffix = new ByteWriter();
            if (page.loanUpdates != null) {
                LoanUpdate.encodeList(page.loanUpdates, suffix);
            }
            // This copies the changes only once.
            return Frames.joinParts(new byte[][] {writer.toByteArray(), page.changes, suffix.toByteArray()});
        } else if (this instanceof Failure failure) {
            writeHeader(writer, Kind.FAILURE);
            failure.error.encode(writer);
        } else if (this instanceof CostRefusal refusal) {
            writeHeader(writer, Kind.COST_REFUSAL);
            writer.writeVarLong(refusal.cost);
        } else if (this instanceof Locate locate) {
            writeHeader(writer, Kind.LOCATE);
            writer.writeSizedBytes(locate.loanTableIds.toByteArray());
            locate.slice.encode(writer);
            writer.writeBoolean(locate.allowsForwarding);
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
            case LOCATE ->
                reader.hasRemaining()
                        ? new Locate(
                                requestId,
                                readTableIds(reader),
                                ShardRange.decode(reader),
                                reader.hasRemaining() && reader.readBoolean())
                        : new Locate(requestId);
            case PRESENT ->
                new Present(
                        requestId,
                        reader.readVarLong(),
                        HistoryPosition.decode(reader),
                        ShardRange.decodeList(reader),
                        reader.hasRemaining() ? RangeCursor.decodeList(reader).get(0) : null);
            case READ -> decodeRead(requestId, reader);
            case PAGE ->
                new Page(
                        requestId,
                        RangeCursor.decodeList(reader),
                        reader.readVarInt(),
                        reader.readBoolean(),
                        reader.readSizedBytes(),
                        reader.hasRemaining() ? LoanUpdate.decodeList(reader) : null);
            case FAILURE -> new Failure(requestId, CallError.decode(reader));
            case COST_REFUSAL -> new CostRefusal(requestId, reader.readVarInt());
        };
    }

    private static Read decodeRead(int requestId, ByteReader reader) {
        BitSet tableIds = readTableIds(reader);
        List<RangeCursor> ranges = RangeCursor.decodeList(reader);
        int maxBytes = reader.readVarInt();
        int maxWaitMs = reader.readVarInt();
        int maxCost = reader.readVarInt();
        boolean acceptsLargePage = !reader.hasRemaining() || reader.readBoolean();
        LoanOptions loans = reader.hasRemaining() ? LoanOptions.decode(reader) : null;
        return new Read(requestId, tableIds, ranges, maxBytes, maxWaitMs, maxCost, loans, acceptsLargePage);
    }

    private static BitSet readTableIds(ByteReader reader) {
        return BitSet.valueOf(reader.readSizedBytes()).get(0, Table.MAX_ID + 1);
    }

    private static BitSet createAllTableIds() {
        BitSet tableIds = new BitSet();
        tableIds.set(0, Table.MAX_ID + 1);
        return tableIds;
    }
}
