package io.hotshard.client.core;

import io.hotshard.api.Limits;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.CallFlags;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.HomeLink;
import io.hotshard.protocol.HomeRedirect;
import io.hotshard.protocol.json.RecordAccess;
import io.hotshard.transport.read.ReadKey;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** A call as it is sent, which no longer depends on the application's classes. Immutable. */
public final class EncodedCall {
    private static final int MAX_RETAINED_WRITER_BYTES = 4096;
    private static final ThreadLocal<ByteWriter> ARGUMENT_WRITERS = ThreadLocal.withInitial(ByteWriter::new);

    final int functionId;
    final Priority priority;
    final boolean readOnly;
    final long partitionHash;
    final byte[] arguments;
    private final int flags;
    private final @Nullable HomeLink homeLink;

    public EncodedCall(
            int functionId, Priority priority, boolean readOnly, long partitionHash, byte[] arguments, int flags) {
        this(functionId, priority, readOnly, partitionHash, arguments, flags, null);
    }

    private EncodedCall(
            int functionId,
            Priority priority,
            boolean readOnly,
            long partitionHash,
            byte[] arguments,
            int flags,
            @Nullable HomeLink homeLink) {
        this.homeLink = homeLink;
        this.flags = flags;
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
                function.getId(),
                function.getPriority(),
                function.isReadOnly(),
                partitionHash,
                writer.toByteArray(),
                CallFlags.NONE);
    }

    public long getPartitionHash() {
        return partitionHash;
    }

    public boolean isReadOnly() {
        return readOnly;
    }

    /** Returns this call with further {@link CallFlags}. */
    public EncodedCall withFlags(int addedFlags) {
        return new EncodedCall(functionId, priority, readOnly, partitionHash, arguments, flags | addedFlags, homeLink);
    }

    /** Appends this call to a {@link CallFrame}. */
    public void writeAttempt(ByteWriter writer, int callId, @Nullable RequestId requestId) {
        long highBits = requestId == null ? 0 : requestId.highBits();
        long lowBits = requestId == null ? 0 : requestId.lowBits();
        CallFrame.writeCall(writer, callId, functionId, partitionHash, highBits, lowBits, arguments, flags, homeLink);
    }

    ReadKey createReadKey(SeenPositions positions) {
        return new ReadKey(functionId, partitionHash, arguments, flags, priority, positions);
    }

    static EncodedCall createRead(ReadKey key) {
        return new EncodedCall(
                key.functionId(), key.priority(), true, key.partitionHash(), key.arguments(), key.flags());
    }

    EncodedCall followRedirect(HomeRedirect redirect) {
        if (redirect.target() == HomeRedirect.Target.UNCONFIRMED_RANGE) {
            // The arguments remain, because the client's pendingBytes include their length.
            return new EncodedCall(
                    CallFrame.CONFIRM_EXPIRY_FUNCTION_ID,
                    Priority.NORMAL,
                    false,
                    redirect.partitionHash(),
                    arguments,
                    CallFlags.NONE);
        }
        int newFlags = flags & ~(CallFlags.FOLLOWS_HOME_RECORD | CallFlags.MAY_FORWARD);
        HomeLink newLink = null;
        if (redirect.target() == HomeRedirect.Target.RECORDED_HOME) {
            boolean isFirstRecord = (flags & CallFlags.FOLLOWS_HOME_RECORD) == 0;
            newFlags |= CallFlags.FOLLOWS_HOME_RECORD | (isFirstRecord ? CallFlags.MAY_FORWARD : CallFlags.NONE);
            if (redirect.hasLink()) {
                long firstHomeHash = isFirstRecord
                        ? redirect.partitionHash()
                        : homeLink == null ? partitionHash : homeLink.firstHomeHash();
                newLink = new HomeLink(redirect.catalogVersion(), redirect.keySalt(), firstHomeHash);
            }
        }
        return new EncodedCall(functionId, priority, readOnly, redirect.partitionHash(), arguments, newFlags, newLink);
    }

    /** Returns the call of {@link CallFrame#LEGACY_LOOKUP_FUNCTION_ID} to partitionHash. */
    public static EncodedCall createLegacyLookup(long partitionHash, Collection<Long> fingerprints) {
        ByteWriter writer = new ByteWriter();
        fingerprints.forEach(writer::writeLong);
        return new EncodedCall(
                CallFrame.LEGACY_LOOKUP_FUNCTION_ID,
                Priority.NORMAL,
                false,
                partitionHash,
                writer.toByteArray(),
                CallFlags.NONE);
    }

    /** Returns the call of {@link CallFrame#PROGRESS_FUNCTION_ID} to the shard that serves partitionHash. */
    public static EncodedCall createProgressQuery(long partitionHash) {
        return new EncodedCall(
                CallFrame.PROGRESS_FUNCTION_ID, Priority.HIGH, true, partitionHash, new byte[0], CallFlags.NONE);
    }
}
