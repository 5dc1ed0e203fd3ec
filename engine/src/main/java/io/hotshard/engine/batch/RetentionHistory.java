package io.hotshard.engine.batch;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The values that resultRetentionMs has had on a shard, or on the earlier owners of its ranges. Another shard can have
 * expired an ID under any of them. See journal/design/home-record-expiry.md.
 *
 * @param retentionMs the latest value, or 0 if none is known
 * @param shorterPeriods the earlier values that were below it
 */
public record RetentionHistory(long retentionMs, List<Period> shorterPeriods) {
    public static final RetentionHistory EMPTY = new RetentionHistory(0, List.of());

    /** retentionMs applied to IDs whose timestamps are below endMs. */
    public record Period(long retentionMs, long endMs) {}

    /** Returns the shortest retention that has applied to an ID with timestampMs. */
    long findShortestRetentionMs(long timestampMs, long currentRetentionMs) {
        return shorterPeriods.stream()
                .filter(period -> timestampMs < period.endMs)
                .mapToLong(Period::retentionMs)
                .reduce(currentRetentionMs, Math::min);
    }

    /** Returns the history whose latest value is newRetentionMs from timeMs on. */
    RetentionHistory withRetention(long newRetentionMs, long timeMs) {
        return new RetentionHistory(newRetentionMs, List.of()).addEarlierHistory(this, timeMs);
    }

    /** Adds the values of earlier, whose latest one ends at timeMs. Drops the periods whose IDs have all expired by then. */
    RetentionHistory addEarlierHistory(RetentionHistory earlier, long timeMs) {
        Period latest = new Period(earlier.retentionMs, timeMs + ShardMetadata.MAX_ID_LEAD_MS);
        return new RetentionHistory(
                retentionMs,
                Stream.of(shorterPeriods, earlier.shorterPeriods, List.of(latest))
                        .flatMap(List::stream)
                        .filter(period -> period.retentionMs > 0 && period.retentionMs < retentionMs)
                        .filter(period -> period.endMs > timeMs - retentionMs)
                        .collect(Collectors.toMap(Period::retentionMs, Period::endMs, Math::max, TreeMap::new))
                        .entrySet()
                        .stream()
                        .map(entry -> new Period(entry.getKey(), entry.getValue()))
                        .toList());
    }
}
