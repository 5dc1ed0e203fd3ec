package io.hotshard.cli.importing;

import io.hotshard.api.Table;
import io.hotshard.engine.batch.IdEpochs;
import java.time.Duration;
import java.util.stream.IntStream;

/**
 * Infers whether a key column has the transaction IDs of a restored or recovered cluster. A false positive cannot be undone, so
 * one key that is no such ID excludes its column. See journal/bugs/clocks-and-ids/new-ids-sort-below-imported-ids.md.
 */
final class IdEpochDetector {
    /** Bounds the epochs that a false positive consumes, and excludes timestamps in nanoseconds. */
    private static final int MAX_INFERRED_EPOCH = 128;

    private static final long MAX_LEAD_MS = Duration.ofDays(1).toMillis();
    /** A counter follows the clock only at the start of a term. */
    private static final long MAX_AGE_MS = Duration.ofDays(180).toMillis();

    /** The usual factors whose product with an ID of epoch 0 can look like an ID of an epoch in which the product overflows. */
    private static final int[] OVERFLOWING_FACTORS = {256, 512, 1000, 1024, 2048, 4096};

    /** Summarizes the keys of one column that are above epoch 0. */
    private static final class KeyColumn {
        private final long[] maxRemainders = new long[OVERFLOWING_FACTORS.length];
        private long maxId;
        private long maxCounter;

        /** A key for descending order is the negation of an ID, or Long.MAX_VALUE minus it. */
        void recordKey(long key) {
            long id = key > Long.MAX_VALUE / 2 ? Long.MAX_VALUE - key : Math.abs(key);
            if (id > 0 && IdEpochs.getEpoch(id) > 0) {
                maxId = Math.max(maxId, id);
                maxCounter = Math.max(maxCounter, IdEpochs.getCounter(id));
                for (int index = 0; index < maxRemainders.length; index++) {
                    maxRemainders[index] = Math.max(maxRemainders[index], id % OVERFLOWING_FACTORS[index]);
                }
            }
        }

        long inferLastId(long timeMs) {
            boolean hasIds = IdEpochs.getEpoch(maxId) <= MAX_INFERRED_EPOCH
                    && isRecentCounter(maxCounter, timeMs)
                    && IntStream.range(0, maxRemainders.length).noneMatch(index -> hasMultiples(index, timeMs));
            return hasIds ? maxId : 0;
        }

        /** Returns whether each key can be an ID of epoch 0 times that factor, plus a row's number within its call. */
        private boolean hasMultiples(int factorIndex, long timeMs) {
            int factor = OVERFLOWING_FACTORS[factorIndex];
            return maxRemainders[factorIndex] < factor / 2 && isRecentCounter(maxId / factor, timeMs);
        }
    }

    private final KeyColumn firstColumn = new KeyColumn();
    private final KeyColumn secondColumn = new KeyColumn();
    private final boolean hasLongFirstKey;
    private final boolean hasLongSecondKey;

    IdEpochDetector(Table<?> table) {
        hasLongFirstKey = hasLongKey(table, 1);
        hasLongSecondKey = hasLongKey(table, 2);
    }

    void recordKeys(long firstKey, long secondKey) {
        if (hasLongFirstKey) {
            firstColumn.recordKey(firstKey);
        }
        if (hasLongSecondKey) {
            secondColumn.recordKey(secondKey);
        }
    }

    /** Returns the greatest ID above epoch 0 in the recorded keys, or 0. timeMs is the current wall time. */
    long inferLastId(long timeMs) {
        return Math.max(firstColumn.inferLastId(timeMs), secondColumn.inferLastId(timeMs));
    }

    /** The partition ID has componentIndex 0. */
    private static boolean hasLongKey(Table<?> table, int componentIndex) {
        return componentIndex <= table.getKeyCount()
                && table.getKeyLayout()
                                .getComponents()
                                .get(componentIndex)
                                .type()
                                .javaType()
                        == long.class;
    }

    private static boolean isRecentCounter(long counter, long timeMs) {
        return counter >= IdEpochs.computeClockCounter(timeMs - MAX_AGE_MS)
                && counter <= IdEpochs.computeClockCounter(timeMs + MAX_LEAD_MS);
    }
}
