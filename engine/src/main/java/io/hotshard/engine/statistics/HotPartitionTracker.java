package io.hotshard.engine.statistics;

import io.hotshard.api.PartitionKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Finds the hot partitions of each second by sampling calls, and counts the replies of those that it has found. Refused
 * calls name no partition, so they are attributed only to one that has the majority of the executed calls. */
final class HotPartitionTracker {
    /** Prime, so that the samples do not fall in step with a client's batches. */
    private static final int SAMPLE_INTERVAL = 127;

    private static final long WINDOW_NS = 1_000_000_000;
    private static final int MIN_HOT_CALLS_PER_WINDOW = 1000;

    /** As many as a shared dedicated shard can have. */
    private static final int MAX_HOT_PARTITIONS = 16;

    /** A majority of fewer samples can be chance. */
    private static final int MIN_MAJORITY_SAMPLE_COUNT = 8;

    private static final class Partition {
        final PartitionKind kind;
        final long hash;
        int sampleCount;
        long estimatedCallCount;

        Partition(PartitionKind kind, long hash) {
            this.kind = kind;
            this.hash = hash;
        }
    }

    private record CountedPartition(long hash, ReplyCounter counter, long startNs) {}

    private final Long2ObjectHashMap<Partition> partitionsByHash = new Long2ObjectHashMap<>();
    /** The last window's hot partitions, busiest first, and as many again that have become hot since. */
    private final List<CountedPartition> countedPartitions = new ArrayList<>();

    private List<HotPartition> hotPartitions = List.of();
    private long windowStartNs;
    private long windowStartRefusedCallCount;
    private long estimatedCallCount;

    /** Whether the last window had refusals. Few calls may execute, so the first ones of this window are all sampled. */
    private boolean isOverloaded;

    /** The last time at which a call was sampled or none was queued. */
    private long lastProgressNs;

    private int callsUntilSample;

    /** Returns whether the caller must pass its call to {@link #addSample}. */
    boolean countCall() {
        return --callsUntilSample < 0;
    }

    void addSample(PartitionKind kind, long hash, long nowNs) {
        int interval = isOverloaded && estimatedCallCount < SAMPLE_INTERVAL ? 1 : SAMPLE_INTERVAL;
        callsUntilSample = interval - 1;
        lastProgressNs = nowNs;
        Partition partition = partitionsByHash.computeIfAbsent(hash, _ -> new Partition(kind, hash));
        partition.sampleCount++;
        partition.estimatedCallCount += interval;
        estimatedCallCount += interval;
        if ((partition.estimatedCallCount >= MIN_HOT_CALLS_PER_WINDOW || (isOverloaded && hasMajority(partition)))
                && countedPartitions.size() < 2 * MAX_HOT_PARTITIONS
                && findCounter(hash) == null) {
            countedPartitions.add(new CountedPartition(hash, new ReplyCounter(), nowNs));
        }
    }

    @Nullable
    ReplyCounter findCounter(long hash) {
        for (int index = 0; index < countedPartitions.size(); index++) {
            if (countedPartitions.get(index).hash() == hash) {
                return countedPartitions.get(index).counter();
            }
        }
        return null;
    }

    void advanceWindow(long nowNs, long refusedCallCount, boolean hasQueuedCalls) {
        if (!hasQueuedCalls) {
            lastProgressNs = nowNs;
        }
        if (nowNs - windowStartNs < WINDOW_NS) {
            return;
        }
        long refusalsPerSecond =
                Math.round(1e9 * (refusedCallCount - windowStartRefusedCallCount) / (nowNs - windowStartNs));
        List<CountedPartition> busiest = countedPartitions.stream()
                .filter(counted ->
                        estimateCallsPerSecond(counted, nowNs) + attributeRefusals(counted, refusalsPerSecond)
                                >= MIN_HOT_CALLS_PER_WINDOW)
                .sorted(Comparator.comparingLong(counted -> -estimateCallsPerSecond(counted, nowNs)))
                .limit(MAX_HOT_PARTITIONS)
                .toList();
        boolean isStalled = busiest.isEmpty() && nowNs - lastProgressNs >= WINDOW_NS / 2;
        hotPartitions = isStalled
                ? hotPartitions.stream()
                        .map(hot -> hot.withoutReplies(refusalsPerSecond))
                        .toList()
                : busiest.stream()
                        .map(counted -> summarizePartition(counted, refusalsPerSecond, nowNs))
                        .toList();
        countedPartitions.clear();
        busiest.forEach(
                counted -> countedPartitions.add(new CountedPartition(counted.hash(), new ReplyCounter(), nowNs)));
        partitionsByHash.clear();
        estimatedCallCount = 0;
        isOverloaded = refusalsPerSecond > 0;
        if (isOverloaded) {
            callsUntilSample = 0;
        }
        windowStartNs = nowNs;
        windowStartRefusedCallCount = refusedCallCount;
    }

    List<HotPartition> getHotPartitions() {
        return hotPartitions;
    }

    private boolean hasMajority(Partition partition) {
        return partition.sampleCount >= MIN_MAJORITY_SAMPLE_COUNT
                && 2 * partition.estimatedCallCount > estimatedCallCount;
    }

    /** Returns the part of refusalsPerSecond that equals the partition's share of the executed calls, if that is a majority. */
    private long attributeRefusals(CountedPartition counted, long refusalsPerSecond) {
        Partition partition = partitionsByHash.get(counted.hash());
        return partition != null && hasMajority(partition)
                ? refusalsPerSecond * partition.estimatedCallCount / estimatedCallCount
                : 0;
    }

    private long estimateCallsPerSecond(CountedPartition counted, long nowNs) {
        Partition partition = partitionsByHash.get(counted.hash());
        return partition == null ? 0 : Math.round(1e9 * partition.estimatedCallCount / (nowNs - windowStartNs));
    }

    private HotPartition summarizePartition(CountedPartition counted, long refusalsPerSecond, long nowNs) {
        Partition partition = partitionsByHash.get(counted.hash());
        return new HotPartition(
                partition.kind.formatPartition(partition.hash),
                estimateCallsPerSecond(counted, nowNs),
                counted.counter().computeRates((nowNs - counted.startNs()) / 1e9),
                refusalsPerSecond);
    }
}
