package io.hotshard.client.core;

import io.hotshard.client.core.ExportCall.Cursor;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keys of a table whose pages are read one after another.
 *
 * @param selectedHashes the only partitions to read, in ascending order; if it is empty, all are read
 */
@SuppressWarnings("ArrayRecordComponent")
public record ExportRange(Cursor start, long lastHash, long[] selectedHashes) {
    public static ExportRange selectAll(long firstHash, long lastHash) {
        return new ExportRange(getFirstKey(firstHash), lastHash, new long[0]);
    }

    /** Groups the distinct hashes by their range of rangeMap. Consecutive groups go to different shards where possible. */
    public static List<ExportRange> selectPartitions(LongStream hashes, RangeMap rangeMap) {
        long[] sortedHashes = hashes.sorted().distinct().toArray();
        List<List<ExportRange>> rounds = new ArrayList<>();
        int endIndex = 0;
        for (ShardRange range : rangeMap.getRanges()) {
            int startIndex = endIndex;
            while (endIndex < sortedHashes.length && sortedHashes[endIndex] <= range.lastHash()) {
                endIndex++;
            }
            for (int round = 0; startIndex < endIndex; round++) {
                long[] group = Arrays.copyOfRange(
                        sortedHashes, startIndex, Math.min(endIndex, startIndex + ExportFrame.MAX_SELECTED_HASHES));
                startIndex += group.length;
                if (round == rounds.size()) {
                    rounds.add(new ArrayList<>());
                }
                rounds.get(round).add(new ExportRange(getFirstKey(group[0]), group[group.length - 1], group));
            }
        }
        return rounds.stream().flatMap(List::stream).toList();
    }

    /** Returns the keys from cursor on, or null if there are none. */
    @Nullable
    ExportRange findRemainder(Cursor cursor) {
        if (cursor.partitionHash() > lastHash) {
            return null;
        }
        long[] hashes = Arrays.stream(selectedHashes)
                .filter(hash -> hash >= cursor.partitionHash())
                .toArray();
        boolean isSelected = hashes.length == 0 || hashes[0] == cursor.partitionHash();
        return new ExportRange(isSelected ? cursor : getFirstKey(hashes[0]), lastHash, hashes);
    }

    private static Cursor getFirstKey(long partitionHash) {
        return new Cursor(partitionHash, Long.MIN_VALUE, Long.MIN_VALUE);
    }
}
