package io.hotshard.engine.call;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.protocol.ReplyFrame;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Counts replies by function and status, and samples calls to find hot partitions. */
public final class CallStatistics {
    private static final ErrorCode[] ERROR_CODES = ErrorCode.values();
    /** Prime, so that the samples do not fall in step with a client's batches. */
    private static final int SAMPLE_INTERVAL = 127;

    private static final long WINDOW_NS = 1_000_000_000;
    private static final int MIN_HOT_CALLS_PER_SECOND = 1000;
    private static final int MAX_HOT_PARTITIONS = 5;

    /** counts has an element for each error code, then for OK, then for each rejection. */
    private record ReplyCounts(TransactionFunction<?, ?> function, long[] counts) {}

    private static final class PartitionSamples {
        final PartitionKind kind;
        int sampleCount;

        PartitionSamples(PartitionKind kind) {
            this.kind = kind;
        }
    }

    private final Int2ObjectHashMap<ReplyCounts> replyCountsByFunctionId = new Int2ObjectHashMap<>();
    private final Long2ObjectHashMap<PartitionSamples> samplesByHash = new Long2ObjectHashMap<>();
    private List<HotPartition> hotPartitions = List.of();
    private @Nullable TransactionFunction<?, ?> lastFunction;
    private long[] lastCounts = {};
    private int callsUntilSample;
    private long windowStartNs;
    private long failedScheduledCallCount;

    public void countReply(TransactionFunction<?, ?> function, byte[] reply, int offset, int length) {
        if (function != lastFunction) {
            lastFunction = function;
            lastCounts = getCounts(function);
        }
        int ordinal =
                reply[offset + 1] >= 0 ? reply[offset + 1] : new ByteReader(reply, offset + 1, length - 1).readVarInt();
        int statusIndex = (reply[offset] == ReplyFrame.ERROR ? 0 : ERROR_CODES.length) + ordinal;
        // A stored result can have a rejection that only a later version of the function declares.
        if (statusIndex < lastCounts.length) {
            lastCounts[statusIndex]++;
        }
    }

    private long[] getCounts(TransactionFunction<?, ?> function) {
        ReplyCounts replyCounts = replyCountsByFunctionId.get(function.getId());
        int statusCount = ERROR_CODES.length + 1 + function.getRejections().size();
        // A deploy can append rejections, and the counts continue across it.
        if (replyCounts == null || replyCounts.counts().length < statusCount) {
            long[] counts =
                    replyCounts == null ? new long[statusCount] : Arrays.copyOf(replyCounts.counts(), statusCount);
            replyCounts = new ReplyCounts(function, counts);
            replyCountsByFunctionId.put(function.getId(), replyCounts);
        }
        return replyCounts.counts();
    }

    public void samplePartition(FunctionCall call) {
        if (--callsUntilSample < 0) {
            callsUntilSample = SAMPLE_INTERVAL - 1;
            samplesByHash.computeIfAbsent(call.partitionHash, _ -> new PartitionSamples(call.function.getHomeKind()))
                    .sampleCount++;
        }
    }

    public long countFailedScheduledCall() {
        return ++failedScheduledCallCount;
    }

    public void advanceWindow(long nowNs) {
        long elapsedNs = nowNs - windowStartNs;
        if (elapsedNs < WINDOW_NS) {
            return;
        }
        double callsPerSecondPerSample = SAMPLE_INTERVAL * 1e9 / elapsedNs;
        hotPartitions = samplesByHash.entrySet().stream()
                .filter(entry -> entry.getValue().sampleCount * callsPerSecondPerSample >= MIN_HOT_CALLS_PER_SECOND)
                .map(entry -> new HotPartition(
                        entry.getValue().kind + ":" + entry.getValue().kind.getPartitionId(entry.getKey()),
                        Math.round(entry.getValue().sampleCount * callsPerSecondPerSample)))
                .sorted(Comparator.comparingLong(HotPartition::callsPerSecond).reversed())
                .limit(MAX_HOT_PARTITIONS)
                .toList();
        samplesByHash.clear();
        windowStartNs = nowNs;
    }

    public List<HotPartition> getHotPartitions() {
        return hotPartitions;
    }

    public long getFailedScheduledCallCount() {
        return failedScheduledCallCount;
    }

    public Map<String, Map<String, Long>> getReplyCounts() {
        Map<String, Map<String, Long>> countsByFunction = new TreeMap<>();
        for (ReplyCounts replyCounts : replyCountsByFunctionId.values()) {
            Map<String, Long> countsByStatus = new TreeMap<>();
            for (int statusIndex = 0; statusIndex < replyCounts.counts().length; statusIndex++) {
                if (replyCounts.counts()[statusIndex] > 0) {
                    countsByStatus.put(
                            getStatusName(replyCounts.function(), statusIndex),
                            replyCounts.counts()[statusIndex]);
                }
            }
            countsByFunction.put(replyCounts.function().getName(), countsByStatus);
        }
        return countsByFunction;
    }

    private static String getStatusName(TransactionFunction<?, ?> function, int statusIndex) {
        if (statusIndex < ERROR_CODES.length) {
            return ERROR_CODES[statusIndex].name();
        }
        int rejectionIndex = statusIndex - ERROR_CODES.length - 1;
        return rejectionIndex < 0
                ? "OK"
                : function.getRejections().get(rejectionIndex).name();
    }
}
