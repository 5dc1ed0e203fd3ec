package io.hotshard.engine.loan;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Limits how long the rows of an {@link OptimisticGroup} stay here while their calls wait for other owners. */
final class HeldGrants {
    /** In the order of their answers. */
    private final ArrayDeque<OptimisticGroup> groups = new ArrayDeque<>();

    void addGroup(OptimisticGroup group, long nowNs) {
        group.holdDeadlineNs = nowNs + Reservation.INITIAL_HOLD_TIMEOUT_NS;
        groups.add(group);
    }

    /** Passes onTimeout each group that still has calls, and whose hold ends by timeNs. */
void expireGroups(long timeNs, Consumer<OptimisticGroup> onTimeout) {
while (!groups.isEmpty() && (groups.getFirst().callCount == 0 || groups.getFirst().holdDeadlineNs <= timeNs)) {
OptimisticGroup group = groups.removeFirst();
if (group.callCount > 0) { onTimeout.accept(group); } } }
}
