package io.hotshard.protocol;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The reply to an attempt that has no result.
 *
 * @param outcome describes this attempt only; an earlier attempt with the same request ID may have been applied
 * @param retryDelayMs the least delay before a retry
 * @param leaderNodeId the shard's leader if the sender knows that it is another node; the sender itself if it leads and
 *     is UNAVAILABLE for a reason that no other replica can remedy; else {@link Frames#NO_NODE}
 * @param directoryVersion the sender's version if the call went to the wrong shard or node, else 0
 * @param redirect if the sender leads but does not serve the partition: a range around it, with the shard to ask next,
 *     or with NO_SHARD if the range has yet to arrive
 * @param isFinal whether the error is the request's result, so that outcome describes all attempts
 */
public record CallError(
        ErrorCode code,
        Outcome outcome,
        String message,
        int retryDelayMs,
        int leaderNodeId,
        long directoryVersion,
        @Nullable ShardRange redirect,
        boolean isFinal) {
    /** A leader's reply to a call of {@link CallFrame#UNCHECKED_FUNCTION_ID} for a function that it has. Relays compare all fields. */
    public static final CallError UNCHECKED_FUNCTION =
            new CallError(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "the client's node has yet to get this function");

    /** A bit of the outcome's byte. Only replies have it, and no stored result. */
    private static final int FINAL_FLAG = 0x40;

    private static final int REPLY_OUTCOME_OFFSET = 2;

    private static final ErrorCode[] CODES = ErrorCode.values();

    public CallError(ErrorCode code, Outcome outcome, String message) {
        this(code, outcome, message, 0, Frames.NO_NODE, 0);
    }

    public CallError(
            ErrorCode code,
            Outcome outcome,
            String message,
            int retryDelayMs,
            int leaderNodeId,
            long directoryVersion) {
        this(code, outcome, message, retryDelayMs, leaderNodeId, directoryVersion, null);
    }

    public CallError(
            ErrorCode code,
            Outcome outcome,
            String message,
            int retryDelayMs,
            int leaderNodeId,
            long directoryVersion,
            @Nullable ShardRange redirect) {
        this(code, outcome, message, retryDelayMs, leaderNodeId, directoryVersion, redirect, false);
    }

    /** Sets isFinal in the reply that starts at offset, if it is an error. */
    public static void markReplyFinal(byte[] reply, int offset) {
        if (reply[offset] == ReplyFrame.ERROR) {
            reply[offset + REPLY_OUTCOME_OFFSET] |= FINAL_FLAG;
        }
    }

    /** Returns whether the reply that starts at offset is the error REQUEST_CANCELLED. */
    public static boolean isCancellationReply(byte[] reply, int offset) {
        return reply[offset] == ReplyFrame.ERROR && CODES[reply[offset + 1]] == ErrorCode.REQUEST_CANCELLED;
    }

    public CallError withLeaderNodeId(int nodeId) {
        return new CallError(code, outcome, message, retryDelayMs, nodeId, directoryVersion, redirect, isFinal);
    }

    public void encode(ByteWriter writer) {
        writer.writeByte(code.ordinal());
        writer.writeByte(outcome.ordinal() | (isFinal ? FINAL_FLAG : 0));
        writer.writeString(message);
        writer.writeVarLong(retryDelayMs);
        writer.writeVarLong(leaderNodeId + 1L);
        writer.writeVarLong(directoryVersion);
        writer.writeBoolean(redirect != null);
        if (redirect != null) {
            redirect.encode(writer);
        }
    }

    /** Returns this error as a reply of a {@link ReplyFrame}. */
    public byte[] encodeReply() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(ReplyFrame.ERROR);
        encode(writer);
        return writer.toByteArray();
    }

    public static CallError decode(ByteReader reader) {
        ErrorCode code = reader.readEnum(CODES);
        int outcomeByte = reader.readByte();
        return new CallError(
                code,
                (outcomeByte & ~FINAL_FLAG) == 0 ? Outcome.NOT_APPLIED : Outcome.UNKNOWN,
                reader.readString(),
                reader.readVarInt(),
                reader.readVarInt() - 1,
                reader.readVarLong(),
                reader.readBoolean() ? ShardRange.decode(reader) : null,
                (outcomeByte & FINAL_FLAG) != 0);
    }
}
