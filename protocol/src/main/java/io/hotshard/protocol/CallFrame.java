package io.hotshard.protocol;

import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import java.util.Arrays;

/**
 * Writes, and iterates over, a batch of calls of one priority to one shard.
 *
 * <pre>
 * header priority:1 timeoutMs:4 { partitionTag:2 callId:4 functionId:4 requestId:16 length:var arguments }*
 * </pre>
 *
 * The shard refuses calls that have been queued for timeoutMs. callId is unique among the connection's unanswered
 * calls. A read-only call's requestId is ignored. partitionTag is the low bits of the home partition's hash. It lets
 * the shard queue a call fairly without decoding it, and has no effect on its result.
 */
public final class CallFrame {
    /**
     * Names no function. A client calls it to find the leader, which alone does not answer UNAVAILABLE. Another replica
     * withholds its answer for a while, in case it is elected.
     */
    public static final int PROBE_FUNCTION_ID = 0;

    /** The size of callId, functionId and requestId. */
    private static final int IDS_BYTES = 24;

    private static final int MIN_CALL_BYTES = Character.BYTES + IDS_BYTES + 1;
    private static final Priority[] PRIORITIES = Priority.values();

    private final ByteReader reader;
    private final Priority priority;
    private final int timeoutMs;
    private int callId;
    private int functionId;
    private long requestIdHigh;
    private long requestIdLow;
    private int argumentOffset;
    private int argumentLength;

    public CallFrame(byte[] frame) {
        reader = Frames.readBody(frame);
        priority = reader.readEnum(PRIORITIES);
        timeoutMs = reader.readInt();
    }

    public static void writeHeader(ByteWriter writer, int shardId, Priority priority, int timeoutMs) {
        Frames.writeHeader(writer, FrameType.CALLS, shardId);
        writer.writeByte(priority.ordinal());
        writer.writeInt(timeoutMs);
    }

    public static void writeCall(
            ByteWriter writer,
            int callId,
            int functionId,
            long partitionHash,
            long requestIdHigh,
            long requestIdLow,
            byte[] arguments) {
        writer.writeChar((char) partitionHash);
        writer.writeInt(callId);
        writer.writeInt(functionId);
        writer.writeLong(requestIdHigh);
        writer.writeLong(requestIdLow);
        writer.writeSizedBytes(arguments);
    }

    /** Returns the partition tag of each call in frame, or throws MalformedDataException. */
    public static char[] readPartitionTags(byte[] frame) {
        ByteReader reader = new CallFrame(frame).reader;
        char[] tags = new char[reader.getRemainingBytes() / MIN_CALL_BYTES];
        int callCount = 0;
        while (reader.hasRemaining()) {
            char tag = reader.readChar();
            reader.skipBytes(IDS_BYTES);
            reader.skipBytes(reader.readLength());
            tags[callCount++] = tag;
        }
        return callCount == tags.length ? tags : Arrays.copyOf(tags, callCount);
    }

    /** Returns whether frame holds nothing but one call of {@link #PROBE_FUNCTION_ID} without arguments. */
    public static boolean isProbe(byte[] frame) {
        CallFrame calls = new CallFrame(frame);
        if (calls.reader.getRemainingBytes() != MIN_CALL_BYTES) {
            return false;
        }
        calls.readNextCall();
        return calls.functionId == PROBE_FUNCTION_ID;
    }

    /** Reads the next call, and appends it to another frame. */
    public void copyNextCall(ByteWriter writer) {
        int offset = reader.getPosition();
        readNextCall();
        writer.writeBytes(reader.getArray(), offset, reader.getPosition() - offset);
    }

    public boolean hasNextCall() {
        return reader.hasRemaining();
    }

    public void readNextCall() {
        reader.skipBytes(Character.BYTES);
        callId = reader.readInt();
        functionId = reader.readInt();
        requestIdHigh = reader.readLong();
        requestIdLow = reader.readLong();
        argumentLength = reader.readLength();
        argumentOffset = reader.skipBytes(argumentLength);
    }

    public Priority getPriority() {
        return priority;
    }

    public int getTimeoutMs() {
        return timeoutMs;
    }

    public int getCallId() {
        return callId;
    }

    public int getFunctionId() {
        return functionId;
    }

    public long getRequestIdHigh() {
        return requestIdHigh;
    }

    public long getRequestIdLow() {
        return requestIdLow;
    }

    public byte[] getArray() {
        return reader.getArray();
    }

    public int getArgumentOffset() {
        return argumentOffset;
    }

    public int getArgumentLength() {
        return argumentLength;
    }
}
