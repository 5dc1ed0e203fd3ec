package io.hotshard.client.core;

import io.hotshard.api.Limits;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.CallFlags;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Fingerprinter;
import io.hotshard.protocol.json.RecordAccess;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call as it is sent, which no longer depends on the application's classes. Immutable. */
public final class EncodedCall {
    private static final int MAX_RETAINED_WRITER_BYTES = 4096;
    private static final ThreadLocal<ByteWriter> ARGUMENT_WRITERS = ThreadLocal.withInitial(ByteWriter::new);

    private final int functionId;
    final Priority priority;
    final boolean readOnly;
    final long partitionHash;
    final byte[] arguments;
    private final long maxCatalogVersion;
    private final List<Long> jarIds;
    private final int flags;

    private EncodedCall(int functionId, Priority priority, boolean readOnly, long partitionHash, byte[] arguments) {
        this(
                functionId,
                priority,
                readOnly,
                partitionHash,
                arguments,
                CallFrame.ANY_VERSION,
                List.of(),
                CallFlags.NONE);
    }

    private EncodedCall(
            int functionId,
            Priority priority,
            boolean readOnly,
            long partitionHash,
            byte[] arguments,
            long maxCatalogVersion,
            List<Long> jarIds,
            int flags) {
        this.flags = flags;
        this.jarIds = jarIds;
        this.maxCatalogVersion = maxCatalogVersion;
        this.functionId = functionId;
        this.priority = priority;
        this.readOnly = readOnly;
        this.partitionHash = partitionHash;
        this.arguments = arguments;
    }

    /** Runs function's home selector and encodes arguments, on any thread. */
    public static <A extends Record> EncodedCall encodeCall(TransactionFunction<A, ?> function, A arguments) {
        long partitionHash = function.hashHomePartition(arguments);
        ByteWriter writer = ARGUMENT_WRITERS.get();
        writer.clear();
        function.getArgumentCodec().encode(arguments, writer);
        if (writer.getLength() > Limits.MAX_ARGUMENT_BYTES) {
            // A deploy can have appended these since the first attempt, which was within the limit. Each is one zero
            // byte.
            writer.truncate(writer.getLength() - RecordAccess.countTrailingNulls(arguments));
        }
        if (writer.getLength() > MAX_RETAINED_WRITER_BYTES) {
            ARGUMENT_WRITERS.remove();
        }
        return new EncodedCall(
                function.getId(), function.getPriority(), function.isReadOnly(), partitionHash, writer.toByteArray());
    }

    public long getPartitionHash() {
        return partitionHash;
    }

    /**
     * Returns this call, which a shard refuses if it runs a version of the application above version, or a configured jar
     * that a non-empty permittedJarIds lacks.
     */
    public EncodedCall withMaxCatalogVersion(long version, List<Long> permittedJarIds) {
        return new EncodedCall(
                functionId, priority, readOnly, partitionHash, arguments, version, permittedJarIds, flags);
    }

    /** Returns this call with further {@link CallFlags}. */
    public EncodedCall withFlags(int addedFlags) {
        return new EncodedCall(
                functionId,
                priority,
                readOnly,
                partitionHash,
                arguments,
                maxCatalogVersion,
                jarIds,
                flags | addedFlags);
    }

    /** Appends this call to a {@link CallFrame}. */
    public void writeAttempt(ByteWriter writer, int callId, @Nullable RequestId requestId) {
        long highBits = requestId == null ? 0 : requestId.highBits();
        long lowBits = requestId == null ? 0 : requestId.lowBits();
        CallFrame.writeCall(
                writer,
                callId,
                functionId,
                partitionHash,
                highBits,
                lowBits,
                arguments,
                maxCatalogVersion,
                jarIds,
                flags);
    }

    /** Returns the call of {@link CallFrame#LOOKUP_FUNCTION_ID} that asks for this one's stored result. */
    public EncodedCall createLookup(long minCatalogVersion) {
        return createLookup(functionId, priority, partitionHash, arguments, minCatalogVersion);
    }

    /** Returns the call of {@link CallFrame#LOOKUP_FUNCTION_ID} that asks partitionHash for the result of a write. */
    public static EncodedCall createLookup(
            int functionId, Priority priority, long partitionHash, byte[] arguments, long minCatalogVersion) {
        ByteWriter writer = new ByteWriter();
        writer.writeLong(new Fingerprinter().computeFingerprint(functionId, arguments, 0, arguments.length));
        writer.writeLong(minCatalogVersion);
        return new EncodedCall(CallFrame.LOOKUP_FUNCTION_ID, priority, false, partitionHash, writer.toByteArray());
    }

    /** Returns the call of {@link CallFrame#PROGRESS_FUNCTION_ID} to the shard that serves partitionHash. */
    public static EncodedCall createProgressQuery(long partitionHash) {
        return new EncodedCall(CallFrame.PROGRESS_FUNCTION_ID, Priority.HIGH, true, partitionHash, new byte[0]);
    }

    /** Returns whether a shard takes this call and other, given one request ID, for attempts of the same request. */
    public boolean matchesCall(EncodedCall other) {
        return partitionHash == other.partitionHash && matchesArguments(other);
    }

    /** Returns whether this call and other differ at most in their home partitions. */
    public boolean matchesArguments(EncodedCall other) {
        // Like a fingerprint, the comparison ignores trailing zeros.
        int length = Math.max(arguments.length, other.arguments.length);
        return functionId == other.functionId
                && Arrays.equals(Arrays.copyOf(arguments, length), Arrays.copyOf(other.arguments, length));
    }
}
