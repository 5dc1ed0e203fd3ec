package io.hotshard.engine.batch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A set of request ID timestamps. Its size is bounded, so it can also contain timestamps between two that were added,
 * but it never loses one.
 *
 * @param intervals in ascending order, with gaps between them
 */
public record TimestampSet(List<Interval> intervals) {
    public static final TimestampSet EMPTY = new TimestampSet(List.of());

    static final int MAX_INTERVAL_COUNT = 64;

    /** The timestamps from startMs up to, but excluding, endMs. */
    public record Interval(long startMs, long endMs) {}

    public boolean containsTimestamp(long timestampMs) {
        for (int index = intervals.size() - 1; index >= 0; index--) {
            Interval interval = intervals.get(index);
            if (timestampMs >= interval.startMs()) {
                return timestampMs < interval.endMs();
            }
        }
        return false;
    }

    /** Returns a time above every timestamp of the set. */
    long getEndMs() {
        return intervals.isEmpty() ? 0 : intervals.getLast().endMs();
    }

    /** Returns the lowest timestamp that the set lacks. */
    long findFirstGapMs() {
        return intervals.isEmpty() || intervals.getFirst().startMs() > 0
                ? 0
                : intervals.getFirst().endMs();
    }

    /** Returns the lowest timestamp from startMs on that is in this set and not in other, or Long.MAX_VALUE. */
    long findFirstOutside(TimestampSet other, long startMs) {
        for (Interval interval : intervals) {
            long timestampMs = Math.max(interval.startMs(), startMs);
            for (Interval excluded : other.intervals) {
                if (excluded.startMs() <= timestampMs) {
                    timestampMs = Math.max(timestampMs, excluded.endMs());
                }
            }
            if (timestampMs < interval.endMs()) {
                return timestampMs;
            }
        }
        return Long.MAX_VALUE;
    }

    TimestampSet withInterval(long startMs, long endMs) {
        return startMs < endMs ? mergeWith(new TimestampSet(List.of(new Interval(startMs, endMs)))) : this;
    }

    TimestampSet withoutInterval(long startMs, long endMs) {
        return selectBefore(startMs)
                .mergeWith(new TimestampSet(intervals.stream()
                        .filter(interval -> interval.endMs() > endMs)
                        .map(interval -> new Interval(Math.max(interval.startMs(), endMs), interval.endMs()))
                        .toList()));
    }

    TimestampSet selectBefore(long endMs) {
        return new TimestampSet(intervals.stream()
                .filter(interval -> interval.startMs() < endMs)
                .map(interval -> new Interval(interval.startMs(), Math.min(interval.endMs(), endMs)))
                .toList());
    }

    TimestampSet mergeWith(TimestampSet other) {
        List<Interval> merged = new ArrayList<>();
        Stream.concat(intervals.stream(), other.intervals.stream())
                .sorted(Comparator.comparingLong(Interval::startMs))
                .forEachOrdered(next -> {
                    boolean isConnected = !merged.isEmpty()
                            && next.startMs() <= merged.getLast().endMs();
                    merged.add(isConnected ? joinIntervals(merged.removeLast(), next) : next);
                });
        while (merged.size() > MAX_INTERVAL_COUNT) {
            int index = findLeastSignificantGap(merged);
            Interval next = merged.remove(index + 1);
            merged.set(index, joinIntervals(merged.get(index), next));
        }
        return new TimestampSet(List.copyOf(merged));
    }

    /**
     * Returns the index of the interval before the gap that is shortest in relation to its age. The gap that a clock step
     * has left therefore outlasts longer ones in the past, which new IDs cannot fall into.
     */
    private static int findLeastSignificantGap(List<Interval> intervals) {
        long endMs = intervals.getLast().endMs();
        int minIndex = 0;
        double minRatio = Double.MAX_VALUE;
        for (int index = 0; index + 1 < intervals.size(); index++) {
            long gapStartMs = intervals.get(index).endMs();
            double ratio = (double) (intervals.get(index + 1).startMs() - gapStartMs) / (endMs - gapStartMs);
            if (ratio < minRatio) {
                minRatio = ratio;
                minIndex = index;
            }
        }
        return minIndex;
    }

    private static Interval joinIntervals(Interval first, Interval second) {
        return new Interval(first.startMs(), Math.max(first.endMs(), second.endMs()));
    }
}
