package io.hotshard.engine.statistics;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.TransactionFunction;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Counts a replica's replies by function and by hot partition. The counts continue across terms and deploys. */
public final class CallStatistics {
    /** The function under which refused arguments count. An application's function of this name shares the counter. */
    public static final String INVALID_CALL_NAME = "invalidCall";

    private record CountedFunction(TransactionFunction<?, ?> function, ReplyCounter counter) {}

    private final Int2ObjectHashMap<CountedFunction> functionsById = new Int2ObjectHashMap<>();
    private final HotPartitionTracker partitions = new HotPartitionTracker();
    private @Nullable TransactionFunction<?, ?> lastFunction;
    private ReplyCounter lastCounter = new ReplyCounter();
    private long timeNs;
    private long failedScheduledCallCount;

    /** refusedCallCount is the shard's total so far. */
    public void advanceTime(long nowNs, long refusedCallCount, boolean hasQueuedCalls) {
        timeNs = nowNs;
        partitions.advanceWindow(nowNs, refusedCallCount, hasQueuedCalls);
    }

    /** Returns the start of the executor's current slice. */
    public long getTimeNs() {
        return timeNs;
    }

    public void sampleCall(TransactionFunction<?, ?> function, long partitionHash) {
        if (partitions.countCall()) {
            partitions.addSample(function.getHomeKind(), partitionHash, timeNs);
        }
    }

    /** Counts the status and the latency of a reply to a client at the release of latencies. */
    public void countReply(
            TransactionFunction<?, ?> function,
            long partitionHash,
            long arrivalNs,
            PendingLatencies latencies,
            byte[] reply,
            int offset,
            int length) {
        int statusIndex = ReplyCounter.readStatusIndex(reply, offset, length);
        if (!latencies.tryExtendRun(function, partitionHash, arrivalNs, statusIndex)) {
            latencies.startRun(
                    function,
                    partitionHash,
                    arrivalNs,
                    statusIndex,
                    getCounter(function),
                    partitions.findCounter(partitionHash));
        }
    }

    public void countScheduledResult(TransactionFunction<?, ?> function, byte[] result, int length) {
        getCounter(function).countStatus(ReplyCounter.readStatusIndex(result, 0, length), 1);
    }

    /** Counts a read of a paused function, which is answered while it is decoded. */
    public void countPausedRead(TransactionFunction<?, ?> function) {
        getCounter(function).countStatus(ErrorCode.FUNCTION_PAUSED.ordinal(), 1);
    }

    public long countFailedScheduledCall() {
        return ++failedScheduledCallCount;
    }

    public long getFailedScheduledCallCount() {
        return failedScheduledCallCount;
    }

    public List<HotPartition> getHotPartitions() {
        return partitions.getHotPartitions();
    }

    public Map<String, Map<String, Long>> getReplyCounts() {
        return mapByFunctionName(counted -> counted.counter().getCountsByStatus(counted.function()));
    }

    public Map<String, Latencies> getLatencies() {
        return mapByFunctionName(counted -> counted.counter().getLatencies());
    }

    private <T> Map<String, T> mapByFunctionName(Function<CountedFunction, T> mapper) {
        Map<String, T> valuesByName = new TreeMap<>();
        functionsById
                .values()
                .forEach(counted -> valuesByName.put(counted.function().getName(), mapper.apply(counted)));
        return valuesByName;
    }

    private ReplyCounter getCounter(TransactionFunction<?, ?> function) {
        if (function != lastFunction) {
            CountedFunction counted = functionsById.get(function.getId());
            lastFunction = function;
            lastCounter = counted == null ? new ReplyCounter() : counted.counter();
            // The internal function must not replace the application's, which has the names of the rejections.
            boolean mayBeInternal = function.getName().equals(INVALID_CALL_NAME)
                    && function.getRejections().isEmpty();
            if (counted == null || (counted.function() != function && !mayBeInternal)) {
                functionsById.put(function.getId(), new CountedFunction(function, lastCounter));
            }
        }
        return lastCounter;
    }
}
