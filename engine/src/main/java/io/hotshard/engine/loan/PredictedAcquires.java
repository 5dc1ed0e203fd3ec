package io.hotshard.engine.loan;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Limits the wait of calls that requested rows before their first execution. Such a call may need no row at all, so an
 * unavailable owner must not delay it. An owner whose grant is late gets no such calls until one is on time again.
 */
final class PredictedAcquires {
    /** Longer than the stalls of a small machine, since a call acquires its rows again after a timeout. */
    private static final long TIMEOUT_NS = 250_000_000;

    /** In the order of their deadlines. */
    private final ArrayDeque<OptimisticGroup> groups = new ArrayDeque<>();

    private int lateOwnerCount;

    boolean hasLateOwner() {
        return lateOwnerCount > 0;
    }

    /** Follows the addition of call to its groups. */
    void recordRequest(RowWaiter call, boolean isPredicted, long nowNs) {
        for (GroupShare share = call; share != null; share = share.nextShare) {
            OptimisticGroup group = share.getGroup();
            group.hasPredictedCalls |= isPredicted;
            if ((isPredicted || group.owner.isLate) && group.deadlineNs == Long.MAX_VALUE) {
                group.deadlineNs = nowNs + TIMEOUT_NS;
                groups.add(group);
            }
        }
    }

    /** Passes each group with predicted calls whose grant is late to onTimeout. */
    void expireGroups(long nowNs, Consumer<OptimisticGroup> onTimeout) {
        while (!groups.isEmpty() && (groups.getFirst().pendingRowMask == 0 || groups.getFirst().deadlineNs <= nowNs)) {
            OptimisticGroup group = groups.removeFirst();
            boolean isLate = group.pendingRowMask != 0;
            lateOwnerCount += Boolean.compare(isLate, group.owner.isLate);
            group.owner.isLate = isLate;
            if (group.owner.isLate && group.hasPredictedCalls) {
                onTimeout.accept(group);
            }
        }
    }
}
