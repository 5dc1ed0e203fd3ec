package io.hotshard.engine.loan;

import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeySpans;
import io.hotshard.storage.rows.RowStore;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;

/** Chooses the intervals that a call requests after an execution. That decides only how many loans the call needs. */
final class IntervalPlanner {
    /** An interval has room for 2^10 times the last change of its key. */
    private static final int STEP_COUNT_BITS = 10;

    private final Borrower borrower;
    private final LongPredicate isOwned;
    private final KeyInterval scratchKey = new KeyInterval();

    IntervalPlanner(Borrower borrower, LongPredicate isOwned) {
        this.isOwned = isOwned;
        this.borrower = borrower;
    }

    /**
     * Gives spans to each missing key that has replaced an absent key or an interval among unusedRows. A key that an
     * interval has excluded may have a row, and so stays single.
     */
    void widenChangedKeys(RowKeys keys, List<BorrowedRow> unusedRows) {
        for (int index = 0; index < keys.getKeyCount(); index++) {
            KeyInterval key = keys.readKey(index, new KeyInterval());
            BorrowedRow previous = unusedRows.stream()
                    .filter(row -> row.isInTableOf(key))
                    .min(Comparator.<BorrowedRow>comparingDouble(
                                    row -> Math.abs((double) (key.firstKey - row.firstKey)))
                            .thenComparingDouble(row -> Math.abs((double) (key.secondKey - row.secondKey))))
                    .orElse(null);
            if (previous != null
                    && previous.getValueLength(key) == RowStore.ABSENT
                    && !previous.excludesKey(key)
                    && borrower.findPresentRow(key) == null) {
                keys.setSpans(index, computeSpans(previous, key));
            }
        }
    }

    /** Gives each of keys that a present interval provides the spans of that interval. */
    void widenToPresentIntervals(RowKeys keys) {
        for (int index = 0; index < keys.getKeyCount(); index++) {
            if (borrower.findPresentRow(keys.readKey(index, scratchKey)) instanceof BorrowedRow row
                    && !row.isSingleKey()) {
                keys.setSpans(index, row.spans);
            }
        }
    }

    private static int computeSpans(KeyInterval previous, KeyInterval key) {
        int firstSpan = computeSpan(previous.firstKey, KeySpans.getFirstSpan(previous.spans), key.firstKey);
        int secondSpan = computeSpan(previous.secondKey, KeySpans.getSecondSpan(previous.spans), key.secondKey);
        // The spans that key has already come from the transaction ID.
        return KeySpans.packSpans(
                selectWiderSpan(firstSpan, KeySpans.getFirstSpan(key.spans)),
                selectWiderSpan(secondSpan, KeySpans.getSecondSpan(key.spans)));
    }

    private static int computeSpan(long previousValue, int previousSpan, long value) {
        if (KeySpans.containsValue(previousValue, previousSpan, value)) {
            return previousSpan;
        }
        int span = KeySpans.computeSpan(value - previousValue, STEP_COUNT_BITS);
        boolean hasChangedDirection = span * previousSpan < 0;
        return hasChangedDirection ? KeySpans.UNBOUNDED : span;
    }

    private static int selectWiderSpan(int span, int otherSpan) {
        return Math.abs(span) > Math.abs(otherSpan) ? span : otherSpan;
    }

    /**
     * Returns the keys to claim, in which each interval of another shard is missing. Overlapping intervals are never
     * here together, so one replaces all those of the call that overlap it, also the present ones.
     */
    RowKeys mergeIntervals(RowKeys keys) {
        boolean canOverlap = false;
        for (int index = 0; index < keys.getKeyCount(); index++) {
            canOverlap |= !keys.isSingleKey(index) && isMergeNeeded(keys, index);
        }
        if (!canOverlap) {
            return keys;
        }
        List<KeyInterval> remainingKeys = keys.listKeys();
        List<KeyInterval> missingIntervals = remainingKeys.stream()
                .filter(key ->
                        !key.isSingleKey() && !isOwned.test(key.partitionHash) && borrower.findPresentRow(key) == null)
                .toList();
        for (KeyInterval interval : missingIntervals) {
            boolean hasGrown = remainingKeys.contains(interval);
            while (hasGrown) {
                hasGrown = remainingKeys.removeIf(
                        key -> key != interval && tryInclude(interval, key, missingIntervals.contains(key)));
            }
        }
        RowKeys mergedKeys = new RowKeys(remainingKeys.size());
        for (KeyInterval key : remainingKeys) {
            if (!missingIntervals.contains(key) && !isOwned.test(key.partitionHash)) {
                key.spans = KeySpans.NONE;
            }
            mergedKeys.addInterval(key);
        }
        return mergedKeys;
    }

    /** Returns whether the interval at index is present, or shares its table with another of keys. */
    private boolean isMergeNeeded(RowKeys keys, int index) {
        keys.readKey(index, scratchKey);
        for (int otherIndex = 0; otherIndex < keys.getKeyCount(); otherIndex++) {
            if (otherIndex != index && keys.isInTableAt(otherIndex, scratchKey)) {
                return true;
            }
        }
        return borrower.findPresentRow(scratchKey) != null;
    }

    private boolean tryInclude(KeyInterval interval, KeyInterval key, boolean isMissingInterval) {
        if (isMissingInterval) {
            if (!interval.overlapsInterval(key)) {
                return false;
            }
            interval.includeInterval(key);
        } else if (borrower.findPresentRow(key) instanceof BorrowedRow row
                && !row.isSingleKey()
                && interval.overlapsInterval(row)) {
            interval.includeInterval(new KeyInterval().setInterval(key, row.spans));
        } else {
            return false;
        }
        return true;
    }
}
