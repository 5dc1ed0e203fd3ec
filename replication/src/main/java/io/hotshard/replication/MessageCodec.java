package io.hotshard.replication;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.MachineLoad;
import io.hotshard.replication.Message.Append;
import io.hotshard.replication.Message.AppendResponse;
import io.hotshard.replication.Message.CheckpointChunk;
import io.hotshard.replication.Message.DiscardPermit;
import io.hotshard.replication.Message.ExpiryFloor;
import io.hotshard.replication.Message.Fragment;
import io.hotshard.replication.Message.Header;
import io.hotshard.replication.Message.LogSuffix;
import io.hotshard.replication.Message.PauseNotice;
import io.hotshard.replication.Message.RebuildPermit;
import io.hotshard.replication.Message.RebuildRequest;
import io.hotshard.replication.Message.Recipient;
import io.hotshard.replication.Message.Refusal;
import io.hotshard.replication.Message.RemovalNotice;
import io.hotshard.replication.Message.RemovalQuery;
import io.hotshard.replication.Message.TakeoverRequest;
import io.hotshard.replication.Message.TermNotice;
import io.hotshard.replication.Message.TimeoutNow;
import io.hotshard.replication.Message.TransferProgress;
import io.hotshard.replication.Message.TransferRefusal;
import io.hotshard.replication.Message.VoteRequest;
import io.hotshard.replication.Message.VoteResponse;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.LogPosition;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a message as {@code frameHeader term:8 identity:18 commitPoint:24 recipient:1 kind:1} and then its record's fields in
 * order. Fields have fixed widths, so that a frame with a payload is allocated once, at its exact size.
 */
final class MessageCodec {
    static final int ENTRY_HEADER_BYTES = Long.BYTES + 1 + Integer.BYTES;

    private static final int SMALL_FRAME_BYTES = 176;
    private static final Kind[] KINDS = Kind.values();
    private static final Recipient[] RECIPIENTS = Recipient.values();
    private static final DiskState[] DISK_STATES = DiskState.values();
    private static final DiscardState[] DISCARD_STATES = DiscardState.values();

    private enum Kind {
        VOTE_REQUEST,
        VOTE_RESPONSE,
        APPEND,
        CHECKPOINT_CHUNK,
        APPEND_RESPONSE,
        TIMEOUT_NOW,
        TERM_NOTICE,
        REMOVAL_NOTICE,
        REFUSAL,
        REMOVAL_QUERY,
        PAUSE_NOTICE,
        TRANSFER_REFUSAL,
        FRAGMENT,
        DISCARD_PERMIT,
        TAKEOVER_REQUEST,
        REBUILD_REQUEST,
        REBUILD_PERMIT,
        LOG_SUFFIX
    }

    private MessageCodec() {}

    static byte[] encodeFrame(int shardId, Message message) {
        return Frames.joinParts(encodeParts(shardId, message));
    }

    /** Returns the parts whose concatenation is the frame. Each payload is a part, and is not copied. */
    static byte[][] encodeParts(int shardId, Message message) {
        List<byte[]> parts = new ArrayList<>();
        ByteWriter writer = new ByteWriter(SMALL_FRAME_BYTES);
        Frames.writeHeader(writer, FrameType.REPLICATION, shardId);
        writeHeader(writer, message.header());
        switch (message) {
            case VoteRequest request -> writeVoteRequest(writer, request);
            case VoteResponse response -> writeVoteResponse(writer, response);
            case Append append -> writeAppend(writer, Kind.APPEND, append, parts);
            case LogSuffix suffix -> writeAppend(writer, Kind.LOG_SUFFIX, suffix.append(), parts);
            case CheckpointChunk chunk -> writeChunk(writer, chunk, parts);
            case AppendResponse response -> writeAppendResponse(writer, response);
            case TimeoutNow _ -> writer.writeByte(Kind.TIMEOUT_NOW.ordinal());
            case TakeoverRequest _ -> writer.writeByte(Kind.TAKEOVER_REQUEST.ordinal());
            case TermNotice _ -> writer.writeByte(Kind.TERM_NOTICE.ordinal());
            case RemovalQuery _ -> writer.writeByte(Kind.REMOVAL_QUERY.ordinal());
            case RemovalNotice notice -> writeRemovalNotice(writer, notice);
            case Refusal refusal -> writeRefusal(writer, refusal);
            case Fragment fragment -> writeFragment(writer, fragment, parts);
            case DiscardPermit permit -> writeDiscardPermit(writer, permit);
            case RebuildRequest request -> writeRebuildMessage(writer, Kind.REBUILD_REQUEST, request.requestId());
            case RebuildPermit permit -> writeRebuildMessage(writer, Kind.REBUILD_PERMIT, permit.requestId());
            case PauseNotice notice -> writePauseNotice(writer, notice);
            case TransferRefusal refusal -> writeTransferRefusal(writer, refusal);
        }
        if (writer.getLength() > 0) {
            parts.add(writer.toByteArray());
        }
        return parts.toArray(byte[][]::new);
    }

    static Message decodeFrame(byte[] frame) {
        ByteReader reader = Frames.readBody(frame);
        Header header = readHeader(reader);
        Message message = switch (reader.readEnum(KINDS)) {
            case VOTE_REQUEST -> new VoteRequest(header, reader.readBoolean(), readPosition(reader));
            case VOTE_RESPONSE -> readVoteResponse(reader, header);
            case APPEND -> readAppend(reader, header);
            case LOG_SUFFIX -> new LogSuffix(readAppend(reader, header));
            case CHECKPOINT_CHUNK -> readChunk(reader, header);
            case APPEND_RESPONSE -> readAppendResponse(reader, header);
            case TIMEOUT_NOW -> new TimeoutNow(header);
            case TAKEOVER_REQUEST -> new TakeoverRequest(header);
            case TERM_NOTICE -> new TermNotice(header);
            case PAUSE_NOTICE -> new PauseNotice(header, new ExpiryFloor(readCounter(reader), readCounter(reader)));
            case TRANSFER_REFUSAL -> new TransferRefusal(header, readCounter(reader));
            case FRAGMENT -> readFragment(reader, header);
            case DISCARD_PERMIT -> new DiscardPermit(header, readCounter(reader), readCounter(reader));
            case REBUILD_REQUEST -> new RebuildRequest(header, reader.readLong());
            case REBUILD_PERMIT -> new RebuildPermit(header, reader.readLong());
            case REMOVAL_QUERY -> new RemovalQuery(header);
            case REMOVAL_NOTICE -> new RemovalNotice(header, readCounter(reader), readCounter(reader));
            case REFUSAL -> new Refusal(header, reader.readLong(), reader.readEnum(Refusal.Reason.values()));
        };
        if (reader.hasRemaining()) {
            throw new MalformedDataException(reader.getRemainingBytes() + " bytes follow a replication message");
        }
        return message;
    }

    private static void writeHeader(ByteWriter writer, Header header) {
        writer.writeLong(header.term());
        writer.writeLong(header.incarnation());
        writer.writeLong(header.identity().directoryId());
        writer.writeBoolean(header.identity().verified());
        writer.writeBoolean(header.identity().arbiter());
        header.commitPoint().writeTo(writer);
        writer.writeByte(header.recipient().ordinal());
    }

    private static Header readHeader(ByteReader reader) {
        long term = readCounter(reader);
        Identity identity =
                new Identity(reader.readLong(), reader.readLong(), reader.readBoolean(), reader.readBoolean());
        return new Header(term, identity, CommitPoint.readFrom(reader), reader.readEnum(RECIPIENTS));
    }

    private static void writeVoteRequest(ByteWriter writer, VoteRequest request) {
        writer.writeByte(Kind.VOTE_REQUEST.ordinal());
        writer.writeBoolean(request.preVote());
        writePosition(writer, request.lastPosition());
    }

    private static void writeVoteResponse(ByteWriter writer, VoteResponse response) {
        writer.writeByte(Kind.VOTE_RESPONSE.ordinal());
        writer.writeLong(response.candidateIncarnation());
        writer.writeBoolean(response.preVote());
        writer.writeBoolean(response.granted());
        writer.writeBoolean(response.preferredCandidate());
        writer.writeBoolean(response.forced());
        writer.writeVarLong(response.waivedNodeIds().size());
        response.waivedNodeIds().forEach(writer::writeVarLong);
    }

    private static VoteResponse readVoteResponse(ByteReader reader, Header header) {
        return new VoteResponse(
                header,
                reader.readLong(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                Configuration.readNodeIds(reader));
    }

    private static void writeAppend(ByteWriter writer, Kind kind, Append append, List<byte[]> parts) {
        writer.writeByte(kind.ordinal());
        writer.writeLong(append.sequence());
        writePosition(writer, append.previous());
        writer.writeLong(append.commitIndex());
        writer.writeLong(append.confirmedTimeMs());
        writer.writeInt(append.entries().size());
        for (LogEntry entry : append.entries()) {
            writer.writeLong(entry.term());
            writer.writeByte(entry.type());
            writePayload(writer, entry.payload(), parts);
        }
    }

    private static Append readAppend(ByteReader reader, Header header) {
        long sequence = readCounter(reader);
        LogPosition previous = readPosition(reader);
        long commitIndex = readCounter(reader);
        long confirmedTimeMs = reader.readLong();
        int entryCount = reader.readInt();
        if (entryCount < 0 || previous.term() > header.term()) {
            throw new MalformedDataException(
                    "append of term=" + header.term() + " has entryCount=" + entryCount + " after " + previous);
        }
        List<LogEntry> entries = new ArrayList<>();
        long minTerm = previous.term();
        for (int offset = 1; offset <= entryCount; offset++) {
            long term = readCounter(reader);
            int type = reader.readByte();
            if (term < minTerm || term > header.term() || (type > RaftLog.NO_OP && type != RaftLog.CONFIGURATION)) {
                throw new MalformedDataException("entry has term=" + term + " and type=" + type
                        + "; expected a known type and a term from " + minTerm + " to " + header.term());
            }
            entries.add(new LogEntry(term, previous.index() + offset, type, readPayload(reader)));
            if (type == RaftLog.CONFIGURATION) {
                checkConfiguration(entries.getLast());
            }
            minTerm = term;
        }
        return new Append(header, sequence, previous, commitIndex, confirmedTimeMs, entries);
    }

    private static void checkConfiguration(LogEntry entry) {
        Configuration configuration = Configuration.decodeBytes(entry.payload());
        if (configuration.getEntryIndex() != entry.index()
                || configuration.voterNodeIds().isEmpty()
                || configuration.dataNodeIds().isEmpty()) {
            throw new MalformedDataException("entry at index=" + entry.index() + " holds " + configuration);
        }
    }

    private static void writeRemovalNotice(ByteWriter writer, RemovalNotice notice) {
        writer.writeByte(Kind.REMOVAL_NOTICE.ordinal());
        writer.writeLong(notice.configurationIndex());
        writer.writeLong(notice.version());
    }

    private static void writePauseNotice(ByteWriter writer, PauseNotice notice) {
        writer.writeByte(Kind.PAUSE_NOTICE.ordinal());
        writer.writeLong(notice.expiryFloor().floorMs());
        writer.writeLong(notice.expiryFloor().lastIndex());
    }

    private static void writeRefusal(ByteWriter writer, Refusal refusal) {
        writer.writeByte(Kind.REFUSAL.ordinal());
        writer.writeLong(refusal.refusedIncarnation());
        writer.writeByte(refusal.reason().ordinal());
    }

    private static void writeChunk(ByteWriter writer, CheckpointChunk chunk, List<byte[]> parts) {
        writer.writeByte(Kind.CHECKPOINT_CHUNK.ordinal());
        writer.writeLong(chunk.sequence());
        writer.writeLong(chunk.transferId());
        writePosition(writer, chunk.position());
        writer.writeLong(chunk.sizeBytes());
        writer.writeBoolean(chunk.optional());
        writer.writeLong(chunk.chunkIndex());
        writePayload(writer, chunk.chunk(), parts);
    }

    private static CheckpointChunk readChunk(ByteReader reader, Header header) {
        long sequence = readCounter(reader);
        long transferId = readCounter(reader);
        return new CheckpointChunk(
                header,
                sequence,
                transferId,
                readPosition(reader),
                readCounter(reader),
                reader.readBoolean(),
                readCounter(reader),
                readPayload(reader));
    }

    private static void writeTransferRefusal(ByteWriter writer, TransferRefusal refusal) {
        writer.writeByte(Kind.TRANSFER_REFUSAL.ordinal());
        writer.writeLong(refusal.transferId());
    }

    private static void writeFragment(ByteWriter writer, Fragment fragment, List<byte[]> parts) {
        writer.writeByte(Kind.FRAGMENT.ordinal());
        writer.writeLong(fragment.sequence());
        writer.writeLong(fragment.frameId());
        writer.writeInt(fragment.frameBytes());
        writer.writeInt(fragment.offset());
        writePayload(writer, fragment.bytes(), parts);
    }

    private static Fragment readFragment(ByteReader reader, Header header) {
        Fragment fragment = new Fragment(
                header,
                readCounter(reader),
                readCounter(reader),
                reader.readInt(),
                reader.readInt(),
                readPayload(reader));
        if (fragment.offset() < 0 || (long) fragment.offset() + fragment.bytes().length > fragment.frameBytes()) {
            throw new MalformedDataException("a fragment has offset=" + fragment.offset() + " and length="
                    + fragment.bytes().length + " in frameBytes=" + fragment.frameBytes());
        }
        return fragment;
    }

    private static void writeDiscardPermit(ByteWriter writer, DiscardPermit permit) {
        writer.writeByte(Kind.DISCARD_PERMIT.ordinal());
        writer.writeLong(permit.sequence());
        writer.writeLong(permit.storedIndex());
    }

    private static void writeRebuildMessage(ByteWriter writer, Kind kind, long requestId) {
        writer.writeByte(kind.ordinal());
        writer.writeLong(requestId);
    }

    private static void writeAppendResponse(ByteWriter writer, AppendResponse response) {
        writer.writeByte(Kind.APPEND_RESPONSE.ordinal());
        writer.writeLong(response.leaderIncarnation());
        writer.writeLong(response.sequence());
        writer.writeLong(response.matchedIndex());
        writer.writeLong(response.durableIndex());
        LogPosition rejectionHint = response.rejectionHint();
        writer.writeBoolean(rejectionHint != null);
        if (rejectionHint != null) {
            writePosition(writer, rejectionHint);
        }
        writer.writeLong(response.transferProgress().transferId());
        writer.writeLong(response.transferProgress().receivedCount());
        writer.writeLong(response.transferProgress().writtenCount());
        writer.writeLong(response.wallTimeMs());
        writer.writeLong(response.clockLagMs());
        writer.writeBoolean(response.electable());
        writer.writeBoolean(response.outOfMemory());
        writer.writeBoolean(response.nearlyFull());
        writer.writeByte(response.diskState().ordinal());
        writer.writeLong(response.entrySpaceBytes());
        writer.writeBoolean(response.freeingSpace());
        writer.writeByte(response.discardState().ordinal());
        writer.writeBoolean(response.diskSlow());
        writer.writeLong(response.fragmentSequence());
        writer.writeLong(response.competingLoad());
        writer.writeInt(response.cpuSpeed());
        writer.writeInt(response.machine().cpuSpeed());
        writer.writeInt(response.machine().utilizationPercent());
        writer.writeInt(response.machine().stolenPercent());
    }

    private static AppendResponse readAppendResponse(ByteReader reader, Header header) {
        return new AppendResponse(
                header,
                reader.readLong(),
                readCounter(reader),
                readCounter(reader),
                readCounter(reader),
                reader.readBoolean() ? readPosition(reader) : null,
                new TransferProgress(readCounter(reader), readCounter(reader), readCounter(reader)),
                reader.readLong(),
                readCounter(reader),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readEnum(DISK_STATES),
                readCounter(reader),
                reader.readBoolean(),
                reader.readEnum(DISCARD_STATES),
                reader.readBoolean(),
                readCounter(reader),
                readCounter(reader),
                reader.readInt(),
                new MachineLoad(reader.readInt(), reader.readInt(), reader.readInt()));
    }

    private static void writePosition(ByteWriter writer, LogPosition position) {
        writer.writeLong(position.term());
        writer.writeLong(position.index());
    }

    private static LogPosition readPosition(ByteReader reader) {
        return new LogPosition(readCounter(reader), readCounter(reader));
    }

    private static void writePayload(ByteWriter writer, byte[] payload, List<byte[]> parts) {
        writer.writeInt(payload.length);
        parts.add(writer.toByteArray());
        parts.add(payload);
        writer.clear();
    }

    private static byte[] readPayload(ByteReader reader) {
        return reader.readBytes(reader.readInt());
    }

    /** Reads a term, index, sequence or count. The upper limit keeps arithmetic on it from overflowing. */
    private static long readCounter(ByteReader reader) {
        long value = reader.readLong();
        if (value < 0 || value > Long.MAX_VALUE / 2) {
            throw new MalformedDataException("value=" + value + " is out of range for a term, index or count");
        }
        return value;
    }
}
