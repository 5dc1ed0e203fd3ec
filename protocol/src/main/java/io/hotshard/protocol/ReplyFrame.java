package io.hotshard.protocol;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/**
 * Writes, and iterates over, a batch of replies from one shard, in any order.
 *
 * <pre>
 * header { callId:4 length:var reply }*
 * reply = RESULT:1 result | ERROR:1 {@link CallError}
 * </pre>
 */
public final class ReplyFrame {
    public static final int RESULT = 0;
    public static final int ERROR = 1;

    private final ByteReader reader;
    private final ByteReader body = new ByteReader();
    private int callId;
    private boolean error;

    public ReplyFrame(byte[] frame) {
        reader = Frames.readBody(frame);
    }

    public static void writeHeader(ByteWriter writer, int shardId) {
        Frames.writeHeader(writer, FrameType.REPLIES, shardId);
    }

    public static void writeReply(ByteWriter writer, int callId, byte[] reply, int replyLength) {
        writeReply(writer, callId, reply, 0, replyLength);
    }

    public static void writeReply(ByteWriter writer, int callId, byte[] reply, int replyOffset, int replyLength) {
        writer.writeInt(callId);
        writer.writeSizedBytes(reply, replyOffset, replyLength);
    }

    /** Answers the remaining calls with error, and returns their count. */
    public static int writeRefusals(ByteWriter writer, CallFrame calls, CallError error) {
        byte[] reply = error.encodeReply();
        int callCount = 0;
        for (; calls.hasNextCall(); callCount++) {
            calls.readNextCall();
            writeReply(writer, calls.getCallId(), reply, reply.length);
        }
        return callCount;
    }

    /** Returns a frame that answers every call of a CALLS or EXPORT frame with error. */
    public static byte[] refuseFrame(byte[] requestFrame, CallError error) {
        ByteWriter writer = new ByteWriter();
        writeHeader(writer, Frames.getShardId(requestFrame));
        if (Frames.getType(requestFrame) == FrameType.EXPORT) {
            byte[] reply = error.encodeReply();
            writeReply(writer, ExportFrame.decodeFrame(requestFrame).callId(), reply, reply.length);
        } else {
            writeRefusals(writer, new CallFrame(requestFrame), error);
        }
        return writer.toByteArray();
    }

    public boolean hasNextReply() {
        return reader.hasRemaining();
    }

    public void readNextReply() {
        callId = reader.readInt();
        int length = reader.readLength();
        error = body.wrap(reader.getArray(), reader.skipBytes(length), length).readByte() != RESULT;
    }

    public int getCallId() {
        return callId;
    }

    public boolean isError() {
        return error;
    }

    /** Returns the encoded result or {@link CallError}, valid until the next reply is read. */
    public ByteReader getBody() {
        return body;
    }
}
