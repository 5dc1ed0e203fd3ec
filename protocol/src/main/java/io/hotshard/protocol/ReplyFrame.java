package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.feed.ChangeMessage;
import org.jspecify.annotations.Nullable;

/**
 * Writes, and iterates over, a batch of replies from one shard, in any order.
 *
 * <pre>
 * header {@link StreamStatus} position:20 { callId:4 length:var reply }*
 * reply = RESULT:1 result | ERROR:1 {@link CallError} | HOME_REDIRECT:1 {@link HomeRedirect}
 * </pre>
 *
 * A length of 0 repeats the previous reply, which must be an error. position is a committed {@link HistoryPosition} that
 * includes everything that the frame's results reflect, or NONE.
 */
public final class ReplyFrame {
    public static final int RESULT = 0;
    public static final int ERROR = 1;
    public static final int HOME_REDIRECT = 3;
    /** A node never drops a reply of up to this size, since the error that would replace it saves little. */
    public static final int MAX_SMALL_REPLY_BYTES = 1024;
    /** The offset of the first reply. */
    public static final int HEADER_BYTES =
            Frames.HEADER_BYTES + StreamStatus.ENCODED_BYTES + HistoryPosition.FIXED_BYTES;

    private final ByteReader reader;
    private final ByteReader body = new ByteReader();
    private final StreamStatus status;
    private final HistoryPosition position;
    private int replyOffset;
    private int replyLength;
    private int callId;
    private @Nullable CallError error;
    private @Nullable HomeRedirect homeRedirect;

    public ReplyFrame(byte[] frame) {
        reader = Frames.readBody(frame);
        status = StreamStatus.decode(reader);
        position = HistoryPosition.decodeFixed(reader);
    }

    public static void writeHeader(ByteWriter writer, int shardId) {
        writeHeader(writer, shardId, StreamStatus.NONE);
    }

    public static void writeHeader(ByteWriter writer, int shardId, StreamStatus status) {
        writeHeader(writer, shardId, status, HistoryPosition.NONE);
    }

    public static void writeHeader(ByteWriter writer, int shardId, StreamStatus status, HistoryPosition position) {
        Frames.writeHeader(writer, FrameType.REPLIES, shardId);
        status.encode(writer);
        position.encodeFixed(writer);
    }

    public static void writeReply(ByteWriter writer, int callId, byte[] reply, int replyLength) {
        writeReply(writer, callId, reply, 0, replyLength);
    }

    public static void writeReply(ByteWriter writer, int callId, byte[] reply, int replyOffset, int replyLength) {
        writer.writeInt(callId);
        writer.writeSizedBytes(reply, replyOffset, replyLength);
    }

    /** Answers the remaining calls with the same reply, which is written once. */
    public static void writeRefusals(ByteWriter writer, CallFrame calls, byte[] reply) {
        for (int replyLength = reply.length; calls.hasNextCall(); replyLength = 0) {
            calls.readNextCall();
            writeReply(writer, calls.getCallId(), reply, replyLength);
        }
    }

    /** Returns a frame that answers every call of a CALLS, EXPORT or CHANGES frame with error. */
    public static byte[] refuseFrame(byte[] requestFrame, CallError error) {
        if (Frames.getType(requestFrame) == FrameType.CHANGES) {
            return new ChangeMessage.Failure(
                            ChangeMessage.decodeFrame(requestFrame).requestId(), error)
                    .encodeFrame(Frames.getShardId(requestFrame));
        }
        ByteWriter writer = new ByteWriter();
        writeHeader(writer, Frames.getShardId(requestFrame));
        if (Frames.getType(requestFrame) == FrameType.EXPORT) {
            byte[] reply = error.encodeReply();
            writeReply(writer, ExportFrame.decodeFrame(requestFrame).callId(), reply, reply.length);
        } else {
            writeRefusals(writer, new CallFrame(requestFrame), error.encodeReply());
        }
        return writer.toByteArray();
    }

    public StreamStatus getStatus() {
        return status;
    }

    public HistoryPosition getPosition() {
        return position;
    }

    public boolean hasNextReply() {
        return reader.hasRemaining();
    }

    public void readNextReply() {
        callId = reader.readInt();
        int length = reader.readLength();
        if (length > 0) {
            replyOffset = reader.skipBytes(length);
            replyLength = length;
            body.wrap(reader.getArray(), replyOffset, length);
            int kind = body.readByte();
            homeRedirect = kind == HOME_REDIRECT ? HomeRedirect.decode(body) : null;
            error = kind == RESULT || kind == HOME_REDIRECT ? null : CallError.decode(body);
        } else if (error == null) {
            throw new MalformedDataException("the reply to callId=" + callId + " is empty, and follows no error");
        }
    }

    public int getCallId() {
        return callId;
    }

    /** Returns the offset in the frame of the current reply, or of the one that it repeats. */
    public int getReplyOffset() {
        return replyOffset;
    }

    public int getReplyLength() {
        return replyLength;
    }

    public @Nullable HomeRedirect getHomeRedirect() {
        return homeRedirect;
    }

    /** Returns the reply's error, or null if it has a result or a redirect to another partition. */
    public @Nullable CallError getError() {
        return error;
    }

    /** Returns the encoded result, valid until the next reply is read. */
    public ByteReader getBody() {
        return body;
    }
}
