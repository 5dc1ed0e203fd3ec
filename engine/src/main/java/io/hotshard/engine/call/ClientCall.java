package io.hotshard.engine.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Priority;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.statistics.CallTrace;
import io.hotshard.protocol.CallFlags;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Fingerprints;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.HomeLink;
import io.hotshard.protocol.HomeRedirect;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client's attempt at a request. The executor reuses the object, unless the attempt has waited. */
@SuppressWarnings("NullAway.Init")
public final class ClientCall extends TransactionCall {
    /** Decoding can multiply the size by 30, so longer arguments wait encoded. */
    private static final int MAX_RETAINED_ARGUMENT_BYTES = 64;

    public ClientConnection connection;
    public int callId;
    /** The {@link CallFlags}. */
    public int flags;

    public long arrivalNs;
    public long startNs;
    public long requestIdHigh;
    /** Includes the salt of homeLink, as the key of the result does. */
    public long requestIdLow;

    public @Nullable HomeLink homeLink;
    /** The SipHash of the arguments as they were sent. */
    public long fingerprint;
    /** Null unless the constructor has changed the arguments. */
    public @Nullable ConstructedArguments constructedArguments;
    /** Null unless some version has let clients call the function. */
    public @Nullable FunctionSignature signature;

    public HomeRole homeRole;
    /** The home that the running version selects. It equals partitionHash if homeRole is HOME. */
    public long selectedHomeHash;

    /** Valid only for the two roles of an array home. */
    public long declaredHomeHash;

    public long hintedPartitionHash;
    /** A client that still waits sends another attempt before this time, which then extends it. */
    public long abandonedNs;

    /** Other attempts that arrived while this one was waiting, and get its reply. */
    public List<Caller> retries = List.of();

    /** Whether recent calls like this one have borrowed predictable rows. */
    public boolean hasLoanPredictor;

    /** Equal for all attempts at one request. */
    public long requestHash;

    /** The index in the table of waiting calls. */
    public int waitingSlot;

    private int functionId;

    /** The frame, or a copy of the arguments once the attempt has waited. */
    private byte[] argumentArray;

    private int argumentOffset;

    /** Starts the attempt that is frame's current call. */
    public void readHeader(ClientConnection connection, CallFrame frame, long arrivalNs) {
        if (getState() != CallState.QUEUED) {
            transitionTo(CallState.QUEUED);
        }
        this.connection = connection;
        this.callId = frame.getCallId();
        this.functionId = frame.getFunctionId();
        this.flags = frame.getCallFlags();
        this.partitionHash = frame.getPartitionHash();
        this.argumentArray = frame.getArray();
        this.argumentOffset = frame.getArgumentOffset();
        this.arrivalNs = arrivalNs;
        this.transactionId = 0;
        this.homeRole = HomeRole.HOME;
        this.requestIdHigh = frame.getRequestIdHigh();
        this.homeLink = flags == CallFlags.NONE ? null : frame.getHomeLink();
        this.requestIdLow = frame.getRequestIdLow() ^ getKeySalt();
        this.abandonedNs = arrivalNs + 2 * MILLISECONDS.toNanos(frame.getTimeoutMs());
    }

    private long getKeySalt() {
        return homeLink == null ? 0 : homeLink.keySalt();
    }

    /** Returns the low half of the request ID without the salt. */
    public long getSentRequestIdLow() {
        return requestIdLow ^ getKeySalt();
    }

    public int getFunctionId() {
        return functionId;
    }

    public long getConstructedFingerprint() {
        return constructedArguments == null ? fingerprint : constructedArguments.fingerprint();
    }

    /** Returns the fingerprint of the sent arguments that results have before cluster version 3. */
    public long computeWeakFingerprint() {
        return Fingerprints.computeFingerprint(functionId, argumentArray, argumentOffset, argumentBytes);
    }

    public boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }

    /** Runs the function's selectors, which are application code. The call stays in the partition to which it was sent. */
    public void bindArguments(
            Catalog catalog, TransactionFunction<?, ?> function, Record arguments, int argumentBytes) {
        setArguments(catalog, function, arguments, argumentBytes);
        selectedHomeHash = hashHomePartition(function, arguments);
        hintedPartitionHash = function.hasPartitionHint() ? hashHintedPartition(function, arguments) : selectedHomeHash;
    }

    /** Makes the call hold neither its frame nor large decoded arguments. */
    public void compactArguments() {
        argumentArray = copyArguments();
        argumentOffset = 0;
        if (argumentBytes > MAX_RETAINED_ARGUMENT_BYTES && isValid()) {
            arguments = null;
        }
    }

    /** Follows an execution after which the call waits. The function can have changed an array or a list. */
    public void dropMutableArguments() {
        if (function.hasMutableArguments() || argumentBytes > MAX_RETAINED_ARGUMENT_BYTES) {
            arguments = null;
        }
    }

    /** Loads each cache line of this object, and its arguments. The caller must store the meaningless result. */
    public long prefetchFields() {
        return ownershipEpoch
                + hintedTableId
                + requestIdHigh
                + abandonedNs
                + retries.size()
                + (arguments == null ? argumentArray.length : isValid() ? 1 : 0);
    }

    public ByteReader wrapArguments(ByteReader reader) {
        return reader.wrap(argumentArray, argumentOffset, argumentBytes);
    }

    /** Returns a frame whose current call is this one, as caller sent it except for its timeout. */
    public CallFrame createFrame(Caller caller) {
        ByteWriter writer = new ByteWriter();
        CallFrame.writeHeader(writer, Frames.NO_SHARD, Priority.NORMAL, 0);
        CallFrame.writeCall(
                writer,
                caller.callId(),
                functionId,
                partitionHash,
                requestIdHigh,
                getSentRequestIdLow(),
                copyArguments(),
                flags,
                homeLink);
        CallFrame frame = new CallFrame(writer.toByteArray());
        frame.readNextCall();
        return frame;
    }

    /** Makes retry get this call's reply.  */
    public void addRetry(ClientCall retry) {
        retries.add(retry.getCaller());
        if (retry.isCancellation()) {
            flags |= CallFlags.CANCEL;
        }
        abandonedNs = Math.max(abandonedNs, retry.abandonedNs);
    }

    public byte[] copyArguments() {
        return Arrays.copyOfRange(argumentArray, argumentOffset, argumentOffset + argumentBytes);
    }

    @Override
    public boolean isAbandoned(long nowNs) {
        return nowNs > abandonedNs;
    }

    @Override
    public int getChargedBytes() {
        return getParkedBytes();
    }

    public Caller getCaller() {
        return new Caller(connection, callId);
    }

    /** Returns the function under which statistics count this call. A paused function's call is an InvalidCall. */
    public TransactionFunction<?, ?> getReportedFunction() {
        return function == InvalidCall.FUNCTION
                        && arguments instanceof InvalidCall invalid
                        && invalid.code() == ErrorCode.FUNCTION_PAUSED
                ? Objects.requireNonNull(catalog.findFunction(functionId))
                : function;
    }

    public CallTrace createTrace(long endNs) {
        UUID requestId = new UUID(requestIdHigh, getSentRequestIdLow());
        return new CallTrace(function, partitionHash, requestId, arrivalNs, startNs, endNs, hasWaited());
    }

    @Override
    public List<Caller> getCallers() {
        return Stream.concat(Stream.of(getCaller()), retries.stream()).toList();
    }

    /** A lookup of a stored result names no function either. */
    public boolean hasKnownFunction() {
        return !(arguments instanceof InvalidCall invalid && invalid.code() == ErrorCode.UNKNOWN_FUNCTION);
    }

    /** Returns whether the result of this call is a home record, if its request has no result here. */
    public boolean needsHomeRecord() {
        if (homeRole == HomeRole.HOME || !isValid()) {
            return false;
        }
        if (homeRole == HomeRole.RECORD_PARTITION) {
            return !isCancellation();
        }
        // The versions of a request's records increase, so shards that switch at different times cause no cycle.
        boolean canRedirect = homeRole == HomeRole.DECLARED_ARRAY_HOME
                || (homeLink == null
                        ? hasFlag(CallFlags.MAY_FORWARD)
                        : catalog.getVersion() > homeLink.catalogVersion());
        return canRedirect && selectedHomeHash != partitionHash;
    }

    /** Requires {@link #needsHomeRecord}. The record has a salt unless the selected home cannot have an earlier one. */
    public byte[] encodeHomeRecord(int clusterVersion) {
        boolean isFirstVisit = !homeRole.followsHomeRecord()
                || (hasFlag(CallFlags.MAY_FORWARD)
                        && (homeRole == HomeRole.RECORDED_HOME || selectedHomeHash != declaredHomeHash));
        // This node can learn of cluster version 3 after the one that stored the link.
        boolean hasVersion = clusterVersion >= ClusterVersions.V3 || homeLink != null;
        return new HomeRedirect(
                        HomeRedirect.Target.RECORDED_HOME,
                        selectedHomeHash,
                        hasVersion ? catalog.getVersion() : HomeRedirect.NO_VERSION,
                        isFirstVisit ? 0 : HomeRedirect.computeKeySalt(catalog.getVersion()))
                .encodeReply(partitionHash);
    }

    @Override
    public boolean isOutsideSelectedHome() {
        return homeRole.followsHomeRecord() && selectedHomeHash != partitionHash;
    }

    /** Such a call only reads an immutable result, so it is no attempt of its request. */
    public boolean isLegacyLookup() {
        return functionId == CallFrame.LEGACY_LOOKUP_FUNCTION_ID;
    }

    /**
     * Returns whether the call stores a cancellation if its request has no result. That requires the request's only home.
     * Without a home record, only application code can tell whether it has changed an array home.
     */
    public boolean isCancellation() {
        return (flags & CallFlags.CANCEL) != 0
                && signature != null
                && signature.isHomeKnown()
                && !signature.readOnly()
                && !(arguments instanceof InvalidCall invalid
                        && (invalid.code() == ErrorCode.PERMISSION_DENIED
                                || (invalid.isTransient()
                                        && signature.mayChangeArrayHome()
                                        && !homeRole.followsHomeRecord())));
    }

    public boolean isValid() {
        return !(arguments instanceof InvalidCall);
    }

    public boolean isSameRequest(ClientCall other) {
        return !function.isReadOnly()
                && requestIdLow == other.requestIdLow
                && requestIdHigh == other.requestIdHigh
                && partitionHash == other.partitionHash
                && !isLegacyLookup()
                && !other.isLegacyLookup();
    }

    private <A extends Record> long hashHintedPartition(TransactionFunction<A, ?> function, Record arguments) {
        try {
            return function.hashHintedPartition(function.getArgumentType().cast(arguments));
        } catch (VirtualMachineError | LinkageError transientError) {
            throw transientError;
        } catch (RuntimeException | Error _) {
            // A hint must not decide the call's result, but the limits of an execution apply to it.
            catalog.getMonitor().checkLimits();
            return selectedHomeHash;
        }
    }
}
