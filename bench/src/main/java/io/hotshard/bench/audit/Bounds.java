package io.hotshard.bench.audit;

import org.agrona.collections.LongArrayList;

/**
 * The least and the greatest value that a quantity can have had at each instant, when each change is only known to
 * have happened within an interval. Add all changes before the first query.
 */
final class Bounds {
    private final LowerBound lowerBound;
    private final LowerBound negatedUpperBound;

    Bounds(long initialValue) {
        lowerBound = new LowerBound(initialValue);
        negatedUpperBound = new LowerBound(-initialValue);
    }

    void addChange(long delta, long fromUs, long toUs) {
        lowerBound.addChange(delta, fromUs, toUs);
        negatedUpperBound.addChange(-delta, fromUs, toUs);
    }

    /** Returns whether the quantity can have been at most value at some instant in fromUs..toUs. */
    boolean canBeAtMost(long value, long fromUs, long toUs) {
        return lowerBound.reachesValue(value, fromUs, toUs);
    }

    boolean canBeAtLeast(long value, long fromUs, long toUs) {
        return negatedUpperBound.reachesValue(-value, fromUs, toUs);
    }

    /** Returns false if the quantity was certainly above value throughout fromUs..toUs, or certainly below. */
    boolean canBeEqual(long value, long fromUs, long toUs) {
        return canBeAtMost(value, fromUs, toUs) && canBeAtLeast(value, fromUs, toUs);
    }

    /** Applies each decrease as early as possible, and each increase as late as possible. */
    private static final class LowerBound {
        private final long initialValue;
        private final TimedSteps steps = new TimedSteps();
        private final LongArrayList deltas = new LongArrayList();
        /** The bound before each step, and after the last. Empty until the first query. */
        private long[] values = {};

        LowerBound(long initialValue) {
            this.initialValue = initialValue;
        }

        void addChange(long delta, long fromUs, long toUs) {
            steps.addStep(delta < 0 ? fromUs : toUs, delta < 0 ? 0 : 1, deltas.size());
            deltas.addLong(delta);
        }

        boolean reachesValue(long value, long fromUs, long toUs) {
            if (values.length == 0) {
                computeValues();
            }
            int index = steps.findFirstIndex(fromUs);
            while (values[index] > value && index < steps.getSize() && steps.getTimeUs(index) <= toUs) {
                index++;
            }
            return values[index] <= value;
        }

        private void computeValues() {
            steps.sortSteps();
            values = new long[steps.getSize() + 1];
            values[0] = initialValue;
            for (int index = 0; index < steps.getSize(); index++) {
                values[index + 1] = values[index] + deltas.getLong(steps.getPayload(index));
            }
        }
    }
}
