package io.hotshard.protocol;

import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/**
 * Writes, and iterates over, a batch of calls of one priority to one shard.
 *
 * <pre>
 * header priority:1 timeoutMs:4 { callId:4 functionId:4 requestId:16 length:var arguments }*
 * </pre>
 *
 * The shard refuses calls that have been queued for timeoutMs. callId is unique among the connection's unanswered
 * calls. A read-only call's requestId is ignored.
 */
public final class CallFrame {
    /** Names no function. A client calls it to find the leader, which alone does not answer UNAVAILABLE. */
    public static final int PROBE_FUNCTION_ID = 0;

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
            ByteWriter writer, int callId, int functionId, long requestIdHigh, long requestIdLow, byte[] arguments) {
        writer.writeInt(callId);
        writer.writeInt(functionId);
        writer.writeLong(requestIdHigh);
        writer.writeLong(requestIdLow);
        writer.writeSizedBytes(arguments);
    }

    /** Returns the number of calls in frame, or throws MalformedDataException. */
    public static int countCalls(byte[] frame) {
        int callCount = 0;
        for (CallFrame calls = new CallFrame(frame); calls.hasNextCall(); calls.readNextCall()) {
            callCount++;
        }
        return callCount;
    }

    public boolean hasNextCall() {
        return reader.hasRemaining();
    }

    public void readNextCall() {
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
