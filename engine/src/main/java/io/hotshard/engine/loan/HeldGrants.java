package io.hotshard.engine.loan;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Limits how long the rows of an {@link OptimisticGroup} stay here while their calls wait for other owners. */
final class HeldGrants {
    /** Outlasts a stall of an overloaded owner, which would otherwise make each call borrow its rows twice. */
    private static final long UNCONTENDED_TIMEOUT_NS = 200_000_000;

    /** In the order of their answers. */
    private final ArrayDeque<OptimisticGroup> groups = new ArrayDeque<>();

    void addGroup(OptimisticGroup group, long nowNs) {
        group.answeredNs = nowNs;
        groups.add(group);
    }

    /** Passes onTimeout each group that still has calls, and whose hold ends by timeNs. It can pass a group again. */
    void expireGroups(long timeNs, Predicate<OptimisticGroup> isContended, Consumer<OptimisticGroup> onTimeout) {
        while (!groups.isEmpty()
                && (groups.getFirst().callCount == 0
                        || groups.getFirst().answeredNs <= timeNs - UNCONTENDED_TIMEOUT_NS)) {
            OptimisticGroup group = groups.removeFirst();
            if (group.callCount > 0) {
                onTimeout.accept(group);
            }
        }
        for (OptimisticGroup group : groups) {
            if (group.answeredNs > timeNs - Reservation.INITIAL_HOLD_TIMEOUT_NS) {
                break;
            }
            if (group.callCount > 0 && isContended.test(group)) {
                onTimeout.accept(group);
            }
        }
    }
}
