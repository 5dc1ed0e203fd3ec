package io.hotshard.protocol;

import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes, and iterates over, a batch of calls of one priority to one shard.
 *
 * <pre>
 * header priority:1 timeoutMs:4 clientCount:4 sequence:4 sendTimeNs:8 backlogCallCount:4 refusedCallCount:4
 * largeReplyBytes:4 runCount:4
 * { partitionHash:8 callId:4 functionId:4 requestId:16 length:var arguments }*
 * {@link PositionRuns}
 * </pre>
 *
 * The shard refuses calls that have been queued for timeoutMs. callId is unique among the connection's unanswered
 * calls. A read-only call's requestId is 0, or {@link #POLL_REQUEST_ID_LOW}. partitionHash is that of the home partition. With it, the shard
 * queues a call fairly and finds its stored result without decoding the arguments, which a later version of the
 * application may refuse.
 *
 * <p>sequence numbers the frames of a stream, which a {@link StreamStatus} acknowledges. sendTimeNs is a lower bound
 * for the receiver's monotonic time when the frame was sent. Either is 0 if the sender has none.
 * backlogCallCount is the number of calls that still wait at the sender, and refusedCallCount the number that it has
 * refused since its last report. clientCount is the number of a relay's clients, and 0 from a client.
 * largeReplyBytes is the size of the large results of reads that the sender has received since its last frame.
 */
public final class CallFrame {
    /**
     * Names no function. A client calls it to find the leader, which alone does not answer UNAVAILABLE. Another replica
     * withholds its answer for a while, in case it is elected.
     */
    public static final int PROBE_FUNCTION_ID = 0;

    /** How long a follower withholds that answer. Well below the time after which a client regards a probe as lost. */
    public static final long PROBE_HOLD_NS = 250_000_000;

    /**
     * Names no function. Its arguments are legacy fingerprints of 8 bytes each. The reply is the result that a
     * release without home records has stored for the request, REQUEST_ID_CONFLICT if that has none of the fingerprints, or
     * UNKNOWN_FUNCTION if there is none.
     */
    public static final int LEGACY_LOOKUP_FUNCTION_ID = 1;

    /** Names no function. It has neither arguments nor a request ID, and its result is a {@link ShardProgress}. */
    public static final int PROGRESS_FUNCTION_ID = 2;

    /** Replaces the function ID of a call that has {@link CallFlags}. Its arguments then end with [HomeLink] flags:1 functionId:4. */
    private static final int FLAGGED_FUNCTION_ID = 3;

    /**
     * Names no function, and its arguments are ignored. Its request ID has expired in its record partition. The shard commits
     * that expiry for the consecutive partitions that it serves from the call's on, and redirects the call to the next one. The
     * owner of the last partition answers REQUEST_EXPIRED, since the request can then execute nowhere.
     */
    public static final int CONFIRM_EXPIRY_FUNCTION_ID = 4;

    /** Names no function. It replaces that of a call which the caller's token does not allow. */
    public static final int DENIED_FUNCTION_ID = 5;

    /**
     * Names no function. It replaces that of a call which a node could not check against the caller's token, since it knows no
     * such function. The original ID is then the low half of the request ID.
     */
    public static final int UNCHECKED_FUNCTION_ID = 6;

    /** With a high half of 0, the request ID of a read that polls for a watch. Relays pace such reads. */
    public static final long POLL_REQUEST_ID_LOW = 1;

    private static final int SUFFIX_BYTES = 1 + Integer.BYTES;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    // The fixed-width fields of a call.
    private static final int CALL_ID_OFFSET = 8;
    private static final int FUNCTION_ID_OFFSET = 12;
    private static final int REQUEST_ID_OFFSET = 16;
    private static final int LENGTH_OFFSET = 32;

    private static final int CACHE_LINE_BYTES = 64;
    /** About one quantum of short calls. */
    private static final int PREFETCH_BYTES = 32 * CACHE_LINE_BYTES;

    private static final int PROBE_TIMEOUT_MS = 1_000;
    private static final int MIN_CALL_BYTES = LENGTH_OFFSET + 1;
    private static final int TIMEOUT_OFFSET = Frames.HEADER_BYTES + 1;
    private static final int CLIENT_COUNT_OFFSET = TIMEOUT_OFFSET + Integer.BYTES;
    private static final int SEQUENCE_OFFSET = CLIENT_COUNT_OFFSET + Integer.BYTES;
    private static final int LARGE_REPLY_BYTES_OFFSET = SEQUENCE_OFFSET + 3 * Integer.BYTES + Long.BYTES;
    static final int RUN_COUNT_OFFSET = LARGE_REPLY_BYTES_OFFSET + Integer.BYTES;
    private static final int PROBE_BYTES = encodeProbe(0).length;
    private static final Priority[] PRIORITIES = Priority.values();

    private final byte[] frame;
    private final Priority priority;
    private final int clientCount;
    private final int sequence;
    private final long sendTimeNs;
    private final int backlogCallCount;
    private final int refusedCallCount;
    private final int callsEndOffset;
    /** The offset of each call, and then callsEndOffset. Further elements are unused. */
    private final int[] callOffsets;

    private final char[] partitionTags;
    private int timeoutMs;
    private int callIndex = -1;
    private int callOffset;
    private int nextCallOffset;
    /** The first position run that does not end before the current call, or an earlier one. */
    private int runOffset;

    private @Nullable HistoryPosition runPosition;
    private int prefetchedOffset;

    /** Indexes the calls, so that another thread can skip over them without loading them. A malformed frame throws. */
    public CallFrame(byte[] frame) {
        this.frame = frame;
        ByteReader reader = Frames.readBody(frame);
        priority = reader.readEnum(PRIORITIES);
        timeoutMs = reader.readInt();
        clientCount = reader.readInt();
        sequence = reader.readInt();
        sendTimeNs = reader.readLong();
        backlogCallCount = reader.readInt();
        refusedCallCount = reader.readInt();
        reader.skipBytes(Integer.BYTES);
        int runCount = reader.readInt();
        if (runCount < 0 || runCount > reader.getRemainingBytes() / PositionRuns.RUN_BYTES) {
            throw new MalformedDataException(
                    "runCount=" + runCount + " does not fit a frame of length=" + frame.length);
        }
        callsEndOffset = frame.length - runCount * PositionRuns.RUN_BYTES;
        runOffset = callsEndOffset;
        nextCallOffset = reader.getPosition();

        char[] tags = new char[(callsEndOffset - nextCallOffset) / MIN_CALL_BYTES];
        callOffsets = new int[tags.length + 1];
        int callCount = 0;
        for (int offset = nextCallOffset; offset < callsEndOffset; callCount++) {
            int endOffset = findCallEnd(offset);
            callOffsets[callCount] = offset;
            tags[callCount] = (char) (long) LONG.get(frame, offset);
            offset = endOffset;
        }
        callOffsets[callCount] = callsEndOffset;
        partitionTags = callCount == tags.length ? tags : Arrays.copyOf(tags, callCount);
    }

    /** Creates an independent iterator whose next call has firstCallIndex. Another thread may be advancing original. */
    public CallFrame(CallFrame original, int firstCallIndex) {
        frame = original.frame;
        priority = original.priority;
        timeoutMs = original.timeoutMs;
        clientCount = original.clientCount;
        sequence = original.sequence;
        sendTimeNs = original.sendTimeNs;
        backlogCallCount = original.backlogCallCount;
        refusedCallCount = original.refusedCallCount;
        callsEndOffset = original.callsEndOffset;
        runOffset = callsEndOffset;
        callOffsets = original.callOffsets;
        partitionTags = original.partitionTags;
        callIndex = firstCallIndex - 1;
        nextCallOffset = callOffsets[firstCallIndex];
    }

    public static void writeHeader(ByteWriter writer, int shardId, Priority priority, int timeoutMs) {
        Frames.writeHeader(writer, FrameType.CALLS, shardId);
        writer.writeByte(priority.ordinal());
        writer.writeInt(timeoutMs);
        writer.writeInt(0);
        writer.writeInt(0);
        writer.writeLong(0);
        writer.writeInt(0);
        writer.writeInt(0);
        writer.writeInt(0);
        writer.writeInt(0);
    }

    /** Changes a frame that has not been sent. */
    public static void setTimeoutMs(byte[] frame, int timeoutMs) {
        ByteBuffer.wrap(frame).order(ByteOrder.LITTLE_ENDIAN).putInt(TIMEOUT_OFFSET, timeoutMs);
    }

    /** Changes a frame that has not been sent. */
    public static void setClientCount(byte[] frame, int clientCount) {
        INT.set(frame, CLIENT_COUNT_OFFSET, clientCount);
    }

    /** Changes a frame that has not been sent. */
    public static void setLargeReplyBytes(byte[] frame, int byteCount) {
        INT.set(frame, LARGE_REPLY_BYTES_OFFSET, byteCount);
    }

    /** Reads only the header. Returns 0 for a frame that is too short, or of another type. */
    public static int getLargeReplyBytes(byte[] frame) {
        return frame.length >= RUN_COUNT_OFFSET && Frames.getType(frame) == FrameType.CALLS
                ? Math.max(0, (int) INT.get(frame, LARGE_REPLY_BYTES_OFFSET))
                : 0;
    }

    /** Changes a frame that has not been sent. */
    public static void setStreamFields(
            byte[] frame, int sequence, long sendTimeNs, int backlogCallCount, int refusedCallCount) {
        ByteBuffer.wrap(frame)
                .order(ByteOrder.LITTLE_ENDIAN)
                .position(SEQUENCE_OFFSET)
                .putInt(sequence)
                .putLong(sendTimeNs)
                .putInt(backlogCallCount)
                .putInt(refusedCallCount);
    }

    public static void writeCall(
            ByteWriter writer,
            int callId,
            int functionId,
            long partitionHash,
            long requestIdHigh,
            long requestIdLow,
            byte[] arguments) {
        writeCall(writer, callId, functionId, partitionHash, requestIdHigh, requestIdLow, arguments, CallFlags.NONE);
    }

    public static void writeCall(
            ByteWriter writer,
            int callId,
            int functionId,
            long partitionHash,
            long requestIdHigh,
            long requestIdLow,
            byte[] arguments,
            int flags) {
        writeCall(writer, callId, functionId, partitionHash, requestIdHigh, requestIdLow, arguments, flags, null);
    }

    public static void writeCall(
            ByteWriter writer,
            int callId,
            int functionId,
            long partitionHash,
            long requestIdHigh,
            long requestIdLow,
            byte[] arguments,
            int flags,
            @Nullable HomeLink homeLink) {
        boolean hasFlags = flags != CallFlags.NONE || homeLink != null;
        int linkBytes = homeLink == null ? 0 : HomeLink.ENCODED_BYTES;
        writer.writeLong(partitionHash);
        writer.writeInt(callId);
        writer.writeInt(hasFlags ? FLAGGED_FUNCTION_ID : functionId);
        writer.writeLong(requestIdHigh);
        writer.writeLong(requestIdLow);
        writer.writeVarLong((long) arguments.length + (hasFlags ? linkBytes + SUFFIX_BYTES : 0));
        writer.writeBytes(arguments);
        if (homeLink != null) {
            homeLink.encode(writer);
        }
        if (hasFlags) {
            writer.writeByte(homeLink == null ? flags : flags | CallFlags.HAS_HOME_LINK);
            writer.writeInt(functionId);
        }
    }

    /** Returns the low bits of each call's partitionHash. The caller must not change them. */
    public char[] getPartitionTags() {
        return partitionTags;
    }

    /** Returns a frame with one call of {@link #PROBE_FUNCTION_ID}, whose callId is negative. */
    public static byte[] encodeProbe(int shardId) {
        return encodeProbe(shardId, -1);
    }

    /** Does the same with a negative callId of the sender's choice. */
    public static byte[] encodeProbe(int shardId, int callId) {
        ByteWriter writer = new ByteWriter();
        writeHeader(writer, shardId, Priority.HIGH, PROBE_TIMEOUT_MS);
        writeCall(writer, callId, PROBE_FUNCTION_ID, 0, 0, 0, new byte[0]);
        return writer.toByteArray();
    }

    /** Returns whether frame holds nothing but one call of {@link #PROBE_FUNCTION_ID} without arguments. */
    public static boolean isProbe(byte[] frame) {
        if (frame.length != PROBE_BYTES || Frames.getType(frame) != FrameType.CALLS) {
            return false;
        }
        CallFrame calls = new CallFrame(frame);
        if (!calls.hasNextCall()) {
            return false;
        }
        calls.readNextCall();
        return calls.getFunctionId() == PROBE_FUNCTION_ID;
    }

    /** Reads the next call, and appends it to another frame. */
    public void copyNextCall(ByteWriter writer) {
        readNextCall();
        writer.writeBytes(frame, callOffset, nextCallOffset - callOffset);
    }

    /** Appends the current call to another frame, under newCallId. */
    public void copyCall(ByteWriter writer, int newCallId) {
        int offset = writer.getLength();
        writer.writeBytes(frame, callOffset, nextCallOffset - callOffset);
        writer.setInt(offset + CALL_ID_OFFSET, newCallId);
    }

    /** Changes the current call, in the frame's array, to one that a shard answers with PERMISSION_DENIED. */
    public void denyCall() {
        INT.set(frame, callOffset + FUNCTION_ID_OFFSET, DENIED_FUNCTION_ID);
    }

    /** Changes the current call, in the frame's array, to one of {@link #UNCHECKED_FUNCTION_ID}. */
    public void markCallUnchecked() {
        long originalId = getFunctionId();
        INT.set(frame, callOffset + FUNCTION_ID_OFFSET, UNCHECKED_FUNCTION_ID);
        // A high half of 0 would let a relay merge the call as a read.
        LONG.set(frame, callOffset + REQUEST_ID_OFFSET, -1L);
        LONG.set(frame, callOffset + REQUEST_ID_OFFSET + Long.BYTES, originalId);
    }

    public boolean hasNextCall() {
        return nextCallOffset < callsEndOffset;
    }

    public int getCallCount() {
        return partitionTags.length;
    }

    public int getUnreadBytes() {
        return callsEndOffset - nextCallOffset;
    }

    /** Returns the index of the current call, or -1 before the first. */
    public int getCallIndex() {
        return callIndex;
    }

    public void readNextCall() {
        callOffset = nextCallOffset;
        nextCallOffset = callOffsets[++callIndex + 1];
    }

    /** Loads the next calls into the processor's cache, unless it has done so. The caller must store the meaningless result. */
    public int prefetchCalls() {
        return nextCallOffset > prefetchedOffset ? loadLines() : 0;
    }

    private int loadLines() {
        prefetchedOffset = Math.min(callOffset + PREFETCH_BYTES, callsEndOffset);
        int sum = frame[prefetchedOffset - 1];
        for (int offset = callOffset; offset < prefetchedOffset; offset += CACHE_LINE_BYTES) {
            sum += frame[offset];
        }
        return sum;
    }

    private int findCallEnd(int offset) {
        int argumentOffset = offset + MIN_CALL_BYTES;
        int length = argumentOffset <= callsEndOffset ? frame[argumentOffset - 1] : -1;
        if (length >= 0 && length <= callsEndOffset - argumentOffset) {
            return argumentOffset + length;
        }
        ByteReader reader = createLengthReader(offset);
        reader.skipBytes(reader.readLength());
        return reader.getPosition();
    }

    /** Only a call with long arguments or a malformed one needs this. */
    private ByteReader createLengthReader(int offset) {
        ByteReader reader = new ByteReader(frame, offset, callsEndOffset - offset);
        reader.skipBytes(LENGTH_OFFSET);
        return reader;
    }

    public Priority getPriority() {
        return priority;
    }

    public int getTimeoutMs() {
        return timeoutMs;
    }

    /** Lowers the value of {@link #getTimeoutMs} by the time that the frame took to arrive. */
    public void deductTransitTime(int transitMs) {
        timeoutMs = Math.max(0, timeoutMs) - transitMs;
    }

    public int getBacklogCallCount() {
        return backlogCallCount;
    }

    public int getRefusedCallCount() {
        return refusedCallCount;
    }

    public int getClientCount() {
        return clientCount;
    }

    public int getSequence() {
        return sequence;
    }

    public long getSendTimeNs() {
        return sendTimeNs;
    }

    /** Returns the latest position that the current call's caller has seen. */
    public HistoryPosition getSeenPosition() {
        if (!findRun()) {
            return HistoryPosition.NONE;
        }
        if (runPosition == null) {
            runPosition = HistoryPosition.decodeFixed(
                    new ByteReader(frame, runOffset + Integer.BYTES, HistoryPosition.FIXED_BYTES));
        }
        return runPosition;
    }

    /** Returns false if that position is absent or in the term of position. It allocates nothing. */
    public boolean hasSeenOtherTerm(HistoryPosition position) {
        return findRun()
                && ((long) LONG.get(frame, runOffset + Integer.BYTES) != position.term()
                        || (int) INT.get(frame, runOffset + Integer.BYTES + Long.BYTES) != position.nonce());
    }

    /** Advances runOffset to the current call's run. Returns false if it has none. */
    private boolean findRun() {
        while (runOffset < frame.length && (int) INT.get(frame, runOffset) <= callIndex) {
            runOffset += PositionRuns.RUN_BYTES;
            runPosition = null;
        }
        return runOffset < frame.length;
    }

    public long getPartitionHash() {
        return (long) LONG.get(frame, callOffset);
    }

    public int getCallId() {
        return (int) INT.get(frame, callOffset + CALL_ID_OFFSET);
    }

    public int getFunctionId() {
        return (int) INT.get(frame, hasFlags() ? nextCallOffset - Integer.BYTES : callOffset + FUNCTION_ID_OFFSET);
    }

    /** Returns the current call's {@link CallFlags}. */
    public int getCallFlags() {
        return hasFlags() ? frame[nextCallOffset - SUFFIX_BYTES] & ~CallFlags.HAS_HOME_LINK : CallFlags.NONE;
    }

    public @Nullable HomeLink getHomeLink() {
        int suffixBytes = measureSuffixBytes();
        return suffixBytes > SUFFIX_BYTES
                ? HomeLink.decode(new ByteReader(frame, nextCallOffset - suffixBytes, HomeLink.ENCODED_BYTES))
                : null;
    }

    /** Returns how many bytes of the current call follow its arguments. */
    private int measureSuffixBytes() {
        if (!hasFlags()) {
            return 0;
        }
        boolean hasHomeLink = (frame[nextCallOffset - SUFFIX_BYTES] & CallFlags.HAS_HOME_LINK) != 0
                && nextCallOffset - getArgumentOffset() >= HomeLink.ENCODED_BYTES + SUFFIX_BYTES;
        return hasHomeLink ? HomeLink.ENCODED_BYTES + SUFFIX_BYTES : SUFFIX_BYTES;
    }

    private boolean hasFlags() {
        return (int) INT.get(frame, callOffset + FUNCTION_ID_OFFSET) == FLAGGED_FUNCTION_ID
                && nextCallOffset - getArgumentOffset() >= SUFFIX_BYTES;
    }

    public long getRequestIdHigh() {
        return (long) LONG.get(frame, callOffset + REQUEST_ID_OFFSET);
    }

    public long getRequestIdLow() {
        return (long) LONG.get(frame, callOffset + REQUEST_ID_OFFSET + Long.BYTES);
    }

    public boolean isPoll() {
        return getRequestIdHigh() == 0 && getRequestIdLow() == POLL_REQUEST_ID_LOW;
    }

    public byte[] getArray() {
        return frame;
    }

    public int getArgumentOffset() {
        if (frame[callOffset + LENGTH_OFFSET] >= 0) {
            return callOffset + MIN_CALL_BYTES;
        }
        ByteReader reader = createLengthReader(callOffset);
        return nextCallOffset - reader.readLength();
    }

    public int getArgumentLength() {
        return nextCallOffset - getArgumentOffset() - measureSuffixBytes();
    }
}
