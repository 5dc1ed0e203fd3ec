package io.hotshard.engine.scheduling;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Limits;
import io.hotshard.api.Outcome;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.LengthLimitException;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.ScheduledCallHeader;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.call.DueCall;
import io.hotshard.engine.statistics.CallStatistics;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.engine.transaction.ScheduledCallEncoder;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.LogText;
import io.hotshard.protocol.json.RecordAccess;
import io.hotshard.storage.rows.RowStore;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps scheduled calls as rows in time order, and hands them to the executor when they are due. A call's effects
 * commit with the deletion of its row, so it takes effect exactly once. A call that fails keeps its row, and is retried.
 */
public final class Scheduler implements ScheduledCallEncoder {
    private static final Logger LOGGER = LoggerFactory.getLogger(Scheduler.class);

    private final int shardId;
    private final Clock clock;
    private final FunctionRunner runner;
    private final EffectWriter effects;
    private final ShardMetadata metadata;
    private final CallStatistics statistics;
    /** The ID counter at the start of the term. */
    private final long inheritedLastId;

    private final ReservedPermits reservedPermits;
    private final DueCallDispatcher dispatcher;
    private final ByteWriter scratch = new ByteWriter();
    /** The calls that have been handed out and have not ended. */
    private final Map<ScheduledCall, DueCall> startedCalls = new HashMap<>();

    /** The partitions whose due calls wait for disk space or heap. */
    private final PartitionFilter deferredPartitions = new PartitionFilter();

    private String lastFailure = "";
    private boolean isExecutingDueCall;
    private long lastTimeMs;

    public Scheduler(
            int shardId,
            Clock clock,
            FunctionRunner runner,
            EffectWriter effects,
            ShardMetadata metadata,
            CallStatistics statistics,
            LongPredicate isServed) {
        this.shardId = shardId;
        this.clock = clock;
        this.runner = runner;
        this.effects = effects;
        this.metadata = metadata;
        this.statistics = statistics;
        this.inheritedLastId = metadata.getLastScheduledCallId();
        this.reservedPermits = new ReservedPermits(getCallIdPrefix(), this::isOwnCall, metadata.getTimeMs());
        this.dispatcher = new DueCallDispatcher(
                effects::getRows,
                reservedPermits,
                (key, homeHash) -> isServed.test(homeHash) && !startedCalls.containsKey(key));
    }

    @Override
    public <A extends Record> ScheduledCall encodeCall(
            long timeMs,
            long id,
            ScheduledCallHeader header,
            TransactionFunction<A, ?> function,
            A arguments,
            ByteWriter output) {
        header.encodeHeader(output);
        int argumentOffset = output.getLength();
        // The margin is for the trailing nulls.
        output.limitAppendedBytes(2 * Limits.MAX_ARGUMENT_BYTES);
        try {
            function.getArgumentCodec().encode(arguments, output);
        } catch (LengthLimitException _) {
            throw discardArguments(function, output, argumentOffset);
        } finally {
            output.removeLimit();
        }
        if (output.getLength() - argumentOffset > Limits.MAX_ARGUMENT_BYTES) {
            // A deploy can have appended these to a call that reschedules itself. Each is one zero byte.
            output.truncate(output.getLength() - RecordAccess.countTrailingNulls(arguments));
        }
        if (output.getLength() - argumentOffset > Limits.MAX_ARGUMENT_BYTES) {
            throw discardArguments(function, output, argumentOffset);
        }
        long dueMs = Math.max(timeMs, metadata.getTimeMs());
        ScheduledCall key = new ScheduledCall(dueMs, getCallIdPrefix() ^ id);
        dispatcher.includeKey(key);
        if (!isExecutingDueCall) {
            dispatcher.addPermit(header.homeHash());
            reservedPermits.reservePermit(key, header.homeHash(), metadata.getTimeMs());
        }
        return key;
    }

    /** The function can catch the returned error, and go on writing to output. */
    private static HotshardException discardArguments(
            TransactionFunction<?, ?> function, ByteWriter output, int argumentOffset) {
        output.truncate(argumentOffset);
        return new HotshardException(
                ErrorCode.TOO_LARGE,
                Outcome.NOT_APPLIED,
                "the arguments of scheduled function " + function + " exceed " + Limits.MAX_ARGUMENT_BYTES + " bytes");
    }

    public void trimBuffer(int maxBytes) {
        scratch.clearAndTrim(maxBytes);
    }

    /**
     * The shard ID fills a call ID from the top, so that it stays unique when the call moves to another shard, and leaves
     * the most bits for the counter. The sign bit separates it from the IDs of the first release.
     */
    private long getCallIdPrefix() {
        return Long.reverse(2L * shardId + 1);
    }

    private boolean isOwnCall(ScheduledCall key) {
        long id = key.callId() ^ getCallIdPrefix();
        return id > inheritedLastId && id <= metadata.getLastScheduledCallId();
    }

    /** Hands out all due calls again, after the served partitions have changed. */
    public void rewind() {
        dispatcher.rewind();
    }

    /** Repeats the failed and the postponed calls without further delay. */
    public void retryFailedCalls() {
        dispatcher.getRetries().resetBackoff();
    }

    /** Sets whether a call that a client has scheduled can start before the backlog of its partition. */
    public void setOvertakingAllowed(boolean isAllowed) {
        dispatcher.setOvertakingAllowed(isAllowed);
    }

    /** Returns the monotonic time from which due calls may start, or Long.MAX_VALUE if none is due. */
    public long getNextStartNs() {
        if (metadata.getTimeMs() < lastTimeMs) {
            // Calls that were due, and their retries, are in the future again.
            rewind();
        }
        lastTimeMs = metadata.getTimeMs();
        return dispatcher.getNextStartNs(lastTimeMs);
    }

    /** Returns a call that the caller must execute at once and end with {@link #endCall}, or null if none was found yet. */
    public @Nullable DueCall takeDueCall(long nowNs) {
        DueCall call = dispatcher.takeCall(metadata.getTimeMs(), nowNs);
        if (call != null) {
            startedCalls.put(call.key, call);
        }
        return call;
    }

    /** Runs execution, which executes call once, and charges its cost. */
    public void executePaced(DueCall call, Consumer<DueCall> execution) {
        long startNs = clock.getMonotonicNs();
        isExecutingDueCall = true;
        execution.accept(call);
        isExecutingDueCall = false;
        dispatcher.chargeExecution(call, startNs, clock.getMonotonicNs());
    }

    /** Returns whether call may borrow rows now. If not, it must end, and is handed out again. */
    public boolean tryAdmitLoan(DueCall call) {
        return dispatcher.tryAdmitLoan(call, clock.getMonotonicNs());
    }

    /** Hands out call again after it has ended. A first attempt precedes the later calls of its partition. */
    public void repeatCall(DueCall call) {
        if (call.isRetry) {
            postponeCall(call);
        } else {
            dispatcher.requeueCall(call);
        }
    }

    /** Leaves call, which must end, to the next retry pass. It does not count as failed. */
    public void postponeCall(DueCall call) {
        dispatcher.getRetries().schedulePass(metadata.getTimeMs(), call.isRetry);
    }

    /** Keeps call, which must end, and the later calls of its partition pending until {@link #resumeLockedPartitions}. */
    public void suspendLockedPartition(DueCall call) {
        dispatcher.suspendPartition(call);
    }

    public void resumeLockedPartitions() {
        dispatcher.resumeQueues(metadata.getTimeMs());
    }

    /** Decodes the row of call under catalog. Returns false if a function has cancelled it, or if it has failed here. */
    public boolean tryDecodeCall(DueCall call, Catalog catalog) {
        ScheduledCall key = call.key;
        scratch.clearAndTrim(Limits.MAX_ARGUMENT_BYTES);
        int length = effects.getRows()
                .get(SystemTables.PARTITION_HASH, SystemTables.SCHEDULED_CALLS, key.timeMs(), key.callId(), scratch);
        if (length == RowStore.ABSENT) {
            return false;
        }
        try {
            decodeCall(call, catalog, new ByteReader(scratch.getArray(), 0, length));
            if (catalog.isPaused(call.function)) {
                recordFailure(key, "function " + call.function + " is paused");
                return false;
            }
            return true;
        } catch (Throwable thrown) {
            recordFailure(key, "the call cannot be decoded: " + FunctionRunner.describeThrowable(thrown));
            return false;
        } finally {
            runner.endExecution(catalog.getMonitor());
        }
    }

    public void completeCall(ScheduledCall key) {
        effects.deleteSystemRow(SystemTables.SCHEDULED_CALLS, key.timeMs(), key.callId());
    }

    public void endCall(DueCall call) {
        startedCalls.remove(call.key, call);
        if (call.key.timeMs() > metadata.getTimeMs()) {
            // The cursor has passed its row, and getNextStartNs may not run before the time has caught up.
            rewind();
        }
    }

    /** Keeps call pending until {@link #resumeDeferredCalls}. The caller must defer its partition's later calls too. */
    public void deferCall(DueCall call, String reason) {
        deferredPartitions.addPartition(call.partitionHash);
        recordFailure(call.key, reason);
    }

    public boolean hasDeferredCall(long partitionHash) {
        return deferredPartitions.containsPartition(partitionHash);
    }

    /** Hands out the deferred calls again in time order, and withdraws the started calls that would overtake them. */
    public void resumeDeferredCalls() {
        startedCalls.values().removeIf(call -> hasDeferredCall(call.partitionHash));
        deferredPartitions.clear();
        rewind();
    }

    /** Returns whether call must end without an execution, because its row is handed out again or the time went back. */
    public boolean isWithdrawn(DueCall call) {
        return startedCalls.get(call.key) != call || call.key.timeMs() > metadata.getTimeMs();
    }

    public void recordFailure(ScheduledCall key, String message) {
        DueCall call = startedCalls.get(key);
        dispatcher.getRetries().recordFailure(metadata.getTimeMs(), call != null && call.isRetry);
        lastFailure = LogText.escapeControlCharacters(message);
        // Logs at powers of two, so that a mass failure does not stall the executor.
        long failureCount = statistics.countFailedScheduledCall();
        if (Long.bitCount(failureCount) == 1) {
            LOGGER.warn("{} failed and will be retried, failureCount={}: {}", key, failureCount, lastFailure);
        }
    }

    public FailingCalls getFailingCalls() {
        long callCount = dispatcher.getRetries().countFailingCalls();
        return new FailingCalls(callCount, callCount == 0 ? "" : lastFailure);
    }

    private static void decodeCall(DueCall call, Catalog catalog, ByteReader row) {
        ScheduledCallHeader header = ScheduledCallHeader.decodeHeader(row);
        int functionId = header.functionId();
        TransactionFunction<?, ?> function = catalog.findFunction(functionId);
        if (function == null) {
            FunctionSignature removed = catalog.findSignature(functionId);
            throw new MalformedDataException("the running version lacks the scheduled function "
                    + (removed == null ? "with functionId=" + functionId : removed.name())
                    + "; deploy one that declares it");
        }
        catalog.getMonitor().beginExecution(function, Phase.ARGUMENTS, header.homeHash());
        int argumentBytes = row.getRemainingBytes();
        call.bindArguments(catalog, function, function.getArgumentCodec().decode(row), argumentBytes);
        // The row belongs to the partition that scheduled it, whatever a later version selects.
        call.partitionHash = header.homeHash();
    }
}
