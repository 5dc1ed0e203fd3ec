package io.hotshard.engine.loan;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Limits the wait of calls that requested rows before their first execution. Such a call may need no row at all, so an
 * unavailable owner must not hold it up.
 */
final class PredictedAcquires {
    /** Several times the round trip of an acquire between small, busy machines. */
    private static final long TIMEOUT_NS = 100_000_000;
    /** After a timeout a call acquires its rows again. With this pause, a slow owner gets at most 2% more acquires. */
    private static final long BACKOFF_NS = 50 * TIMEOUT_NS;

    /** In the order of their deadlines. */
    private final ArrayDeque<OptimisticGroup> groups = new ArrayDeque<>();

    /** Starts the timeout of a group that has received a predicted call, unless it is running. */
    void addGroup(OptimisticGroup group, long nowNs) {
        if (group.deadlineNs == Long.MAX_VALUE) {
            group.deadlineNs = nowNs + TIMEOUT_NS;
            groups.add(group);
        }
    }

    /** Passes each group whose grant is late to onTimeout. */
    void expireGroups(long nowNs, Consumer<OptimisticGroup> onTimeout) {
        while (!groups.isEmpty() && (groups.getFirst().pendingRowMask == 0 || groups.getFirst().deadlineNs <= nowNs)) {
            OptimisticGroup group = groups.removeFirst();
            if (group.pendingRowMask != 0) {
                group.owner.nextPredictionNs = nowNs + BACKOFF_NS;
                onTimeout.accept(group);
            }
        }
    }
}
