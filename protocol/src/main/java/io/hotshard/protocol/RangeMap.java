package io.hotshard.protocol;

import io.hotshard.api.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Assigns every partition hash to a shard, or to {@link Frames#NO_SHARD}. Immutable. */
public final class RangeMap {
    private static final int MIN_BUCKETS_PER_RANGE = 4;

    public static final RangeMap UNASSIGNED =
            new RangeMap(List.of(new ShardRange(Long.MIN_VALUE, Long.MAX_VALUE, Frames.NO_SHARD)));

    private final long[] firstHashes;
    private final int[] shardIds;
    /** The range in which each of many equal buckets starts. A binary search would mispredict half of its branches. */
    private final int[] firstIndexesByBucket;

    private final int bucketShift;

    /** ranges are in ascending order and cover all hashes. Neighbours of one shard are merged. */
    public RangeMap(List<ShardRange> ranges) {
        if (ranges.isEmpty() || ranges.get(0).firstHash() != Long.MIN_VALUE) {
            throw new MalformedDataException("the first hash range does not start at Long.MIN_VALUE");
        }
        int[] boundaries = IntStream.range(0, ranges.size())
                .filter(index -> index == 0
                        || ranges.get(index).shardId() != ranges.get(index - 1).shardId())
                .toArray();
        firstHashes = Arrays.stream(boundaries)
                .mapToLong(index -> ranges.get(index).firstHash())
                .toArray();
        shardIds = Arrays.stream(boundaries)
                .map(index -> ranges.get(index).shardId())
                .toArray();
        firstIndexesByBucket = new int[Integer.highestOneBit(shardIds.length) * MIN_BUCKETS_PER_RANGE * 2];
        bucketShift = Long.SIZE - Integer.numberOfTrailingZeros(firstIndexesByBucket.length);
        for (int bucket = 1; bucket < firstIndexesByBucket.length; bucket++) {
            long firstHash = Long.MIN_VALUE + ((long) bucket << bucketShift);
            firstIndexesByBucket[bucket] = findIndexFrom(firstIndexesByBucket[bucket - 1], firstHash);
        }
    }

    /** Divides the hashes equally among the shards from 0 up to shardCount. */
    public static RangeMap divideEqually(int shardCount) {
        long width = Long.divideUnsigned(-1L, shardCount);
        return new RangeMap(IntStream.range(0, shardCount)
                .mapToObj(shardId -> new ShardRange(
                        Long.MIN_VALUE + shardId * width,
                        shardId == shardCount - 1 ? Long.MAX_VALUE : Long.MIN_VALUE + (shardId + 1) * width - 1,
                        shardId))
                .toList());
    }

    public int findShardId(long partitionHash) {
        return shardIds[findIndex(partitionHash)];
    }

    /** Returns the longest range around partitionHash that has one shard. */
    public ShardRange findRange(long partitionHash) {
        return getRange(findIndex(partitionHash));
    }

    /** Returns whether all of range is assigned to range.shardId. */
    public boolean isAssigned(ShardRange range) {
        ShardRange enclosing = findRange(range.firstHash());
        return enclosing.shardId() == range.shardId() && enclosing.containsHash(range.lastHash());
    }

    public List<ShardRange> getRanges() {
        return IntStream.range(0, shardIds.length).mapToObj(this::getRange).toList();
    }

    public List<ShardRange> getRangesOfShard(int shardId) {
        return getRanges().stream().filter(range -> range.shardId() == shardId).toList();
    }

    /** Returns this map with newRange laid over it. */
    public RangeMap withRange(ShardRange newRange) {
        List<ShardRange> ranges = new ArrayList<>();
        for (ShardRange range : getRanges()) {
            if (range.firstHash() < newRange.firstHash()) {
                long lastHash = Math.min(range.lastHash(), newRange.firstHash() - 1);
                ranges.add(new ShardRange(range.firstHash(), lastHash, range.shardId()));
            }
            if (range.containsHash(newRange.firstHash())) {
                ranges.add(newRange);
            }
            if (range.lastHash() > newRange.lastHash()) {
                long firstHash = Math.max(range.firstHash(), newRange.lastHash() + 1);
                ranges.add(new ShardRange(firstHash, range.lastHash(), range.shardId()));
            }
        }
        return new RangeMap(ranges);
    }

    /** Returns this map with newRange laid over only those hashes that it assigns to formerShardId. */
    public RangeMap withReassignedRange(int formerShardId, ShardRange newRange) {
        RangeMap result = this;
        for (ShardRange range : getRangesOfShard(formerShardId)) {
            long firstHash = Math.max(range.firstHash(), newRange.firstHash());
            long lastHash = Math.min(range.lastHash(), newRange.lastHash());
            if (firstHash <= lastHash) {
                result = result.withRange(new ShardRange(firstHash, lastHash, newRange.shardId()));
            }
        }
        return result;
    }

    private int findIndex(long partitionHash) {
        int bucket = (int) ((partitionHash - Long.MIN_VALUE) >>> bucketShift);
        return findIndexFrom(firstIndexesByBucket[bucket], partitionHash);
    }

    private int findIndexFrom(int startIndex, long partitionHash) {
        int index = startIndex;
        while (index + 1 < firstHashes.length && firstHashes[index + 1] <= partitionHash) {
            index++;
        }
        return index;
    }

    private ShardRange getRange(int index) {
        long lastHash = index + 1 < firstHashes.length ? firstHashes[index + 1] - 1 : Long.MAX_VALUE;
        return new ShardRange(firstHashes[index], lastHash, shardIds[index]);
    }
}
