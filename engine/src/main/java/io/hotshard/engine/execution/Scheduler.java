package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.protocol.Clock;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps scheduled calls as rows in time order, and hands them to the executor when they are due. A call's effects, or
 * its recorded failure, commit with the deletion of its row, so it takes effect exactly once.
 *
 * <pre>
 * scheduled call = partitionHash:8 functionId:4 arguments
 * failed call    = message:string scheduledCall
 * </pre>
 */
final class Scheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(Scheduler.class);

    /** A call ID ends in its shard's ID, so that it stays unique when the call moves to another shard. */
    private static final int SHARD_ID_BITS = 20;

    private static final ScheduledCall FIRST_KEY = new ScheduledCall(Long.MIN_VALUE, 0);

    private final int shardId;
    private final Clock clock;
    private final FunctionRunner runner;
    private final EffectWriter effects;
    private final ShardMetadata metadata;
    private final CallStatistics statistics;
    private final DueCallPacer pacer = new DueCallPacer();
    private final ByteWriter scratch = new ByteWriter();
    /** The calls below this key have been handed out. */
    private ScheduledCall cursor = FIRST_KEY;
    /** No call that has yet to be handed out is due before this. */
    private long nextDueMs = Long.MIN_VALUE;

    private boolean isExecutingDueCall;
    private long postponedCallCount;

    Scheduler(
            int shardId,
            Clock clock,
            FunctionRunner runner,
            EffectWriter effects,
            ShardMetadata metadata,
            CallStatistics statistics) {
        this.shardId = shardId;
        this.clock = clock;
        this.runner = runner;
        this.effects = effects;
        this.metadata = metadata;
        this.statistics = statistics;
    }

    /** Appends the value of a call's row to output, and returns its key. */
    <A extends Record> ScheduledCall encodeCall(
            long timeMs, long partitionHash, TransactionFunction<A, ?> function, A arguments, ByteWriter output) {
        output.writeLong(partitionHash);
        output.writeInt(function.getId());
        function.getArgumentCodec().encode(arguments, output);
        long dueMs = Math.max(timeMs, metadata.getTimeMs());
        nextDueMs = Math.min(nextDueMs, dueMs);
        ScheduledCall key = new ScheduledCall(dueMs, metadata.allocateId() << SHARD_ID_BITS | shardId);
        if (dueMs == cursor.timeMs() && key.callId() < cursor.callId()) {
            // The cursor has passed a call of a range that is still arriving.
            cursor = key;
        }
        if (!isExecutingDueCall) {
            pacer.prepayCall();
        }
        return key;
    }

    /** Hands out all due calls again, after the served partitions or the application have changed. */
    void rewind() {
        cursor = FIRST_KEY;
        nextDueMs = Long.MIN_VALUE;
    }

    /** Returns the monotonic time from which due calls may start, or Long.MAX_VALUE if none is due. */
    long getNextStartNs() {
        return nextDueMs <= metadata.getTimeMs() ? pacer.getNextStartNs() : Long.MAX_VALUE;
    }

    /** Skips the calls whose function or arguments catalog lacks. They stay pending until a deploy restores those. */
    List<DueCall> takeDueCalls(Catalog catalog, int maxCallCount, LongPredicate isServed) {
        long nowNs = clock.getMonotonicNs();
        int callCount = pacer.countStartableCalls(maxCallCount, nowNs);
        Map<ScheduledCall, byte[]> dueRows = new LinkedHashMap<>();
        nextDueMs = Long.MAX_VALUE;
        effects.getRows()
                .scanPartition(
                        SystemTables.PARTITION_HASH,
                        SystemTables.SCHEDULED_CALLS,
                        cursor.timeMs(),
                        cursor.callId(),
                        (_, _, timeMs, callId, value, length) -> {
                            if (timeMs > metadata.getTimeMs() || dueRows.size() == callCount) {
                                nextDueMs = timeMs;
                                return false;
                            }
                            dueRows.put(new ScheduledCall(timeMs, callId), Arrays.copyOf(value, length));
                            cursor = new ScheduledCall(timeMs, callId + 1);
                            return true;
                        });
        List<DueCall> calls = new ArrayList<>();
        dueRows.forEach((key, row) -> {
            catalog.getMonitor().beginExecution();
            try {
                if (isServed.test(SystemTables.readHomeHash(row, 0))) {
                    calls.add(decodeCall(catalog, key, new ByteReader(row), nowNs));
                }
            } catch (MalformedDataException e) {
                if (Long.bitCount(++postponedCallCount) == 1) {
                    LOGGER.warn("{} waits for the version that scheduled it: {}", key, e.getMessage());
                }
            } catch (Throwable thrown) {
                recordFailure(key, "the call cannot be decoded: " + FunctionRunner.describeThrowable(thrown));
            } finally {
                runner.endExecution(catalog.getMonitor());
            }
        });
        return calls;
    }

    /** Runs execution, which executes call once, and charges its cost. */
    void executePaced(DueCall call, Consumer<DueCall> execution) {
        long startNs = clock.getMonotonicNs();
        isExecutingDueCall = true;
        execution.accept(call);
        isExecutingDueCall = false;
        if (!call.prepaid) {
            pacer.chargeExecution(startNs, clock.getMonotonicNs(), call.reservation != null);
        }
    }

    /** Returns false once a function has cancelled the call. */
    boolean isPending(ScheduledCall key) {
        scratch.clear();
        return readRow(key) != RowStore.ABSENT;
    }

    void completeCall(ScheduledCall key) {
        effects.deleteSystemRow(SystemTables.SCHEDULED_CALLS, key.timeMs(), key.callId());
    }

    void recordFailure(ScheduledCall key, String message) {
        deleteOldestFailureIfExpired();
        scratch.clear();
        scratch.writeString(message);
        readRow(key);
        effects.putSystemRow(SystemTables.FAILED_CALLS, key.timeMs(), key.callId(), scratch);
        completeCall(key);
        // Logs at powers of two, so that a mass failure does not stall the executor.
        long failureCount = statistics.countFailedScheduledCall();
        if (Long.bitCount(failureCount) == 1) {
            LOGGER.warn("{} failed, failureCount={}: {}", key, failureCount, message);
        }
    }

    /** Each new record replaces an expired one, so the table is bounded by the failures of one retention period. */
    private void deleteOldestFailureIfExpired() {
        List<ScheduledCall> expiredKeys = new ArrayList<>(1);
        effects.getRows()
                .scanPartition(
                        SystemTables.PARTITION_HASH,
                        SystemTables.FAILED_CALLS,
                        Long.MIN_VALUE,
                        0,
                        (_, _, timeMs, callId, _, _) -> {
                            if (timeMs < metadata.getExpiryFloorMs()) {
                                expiredKeys.add(new ScheduledCall(timeMs, callId));
                            }
                            return false;
                        });
        expiredKeys.forEach(key -> effects.deleteSystemRow(SystemTables.FAILED_CALLS, key.timeMs(), key.callId()));
    }

    private int readRow(ScheduledCall key) {
        return effects.getRows()
                .get(SystemTables.PARTITION_HASH, SystemTables.SCHEDULED_CALLS, key.timeMs(), key.callId(), scratch);
    }

    private DueCall decodeCall(Catalog catalog, ScheduledCall key, ByteReader row, long nowNs) {
        row.skipBytes(Long.BYTES);
        int functionId = row.readInt();
        TransactionFunction<?, ?> function = catalog.findFunction(functionId);
        if (function == null) {
            throw new MalformedDataException("the application has no function with functionId=" + functionId);
        }
        int argumentBytes = row.getRemainingBytes();
        Record arguments = function.getArgumentCodec().decode(row);
        return new DueCall(key, pacer.chargeStart(nowNs), catalog, function, arguments, argumentBytes);
    }
}
