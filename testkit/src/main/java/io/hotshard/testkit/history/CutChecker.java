package io.hotshard.testkit.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that some lists, such as those of a backup, are the result of a prefix of a valid history's serial order. */
public final class CutChecker {
    private final Map<ListKey, List<Long>> lists;
    private final List<String> violations = new ArrayList<>();

    private CutChecker(Map<ListKey, List<Long>> lists) {
        this.lists = lists;
    }

    /**
     * Returns a description of each violation found.
     *
     * @param startNs the prefix must include every attempt that had its result by then
     * @param hasScheduledAppends whether all calls that the prefix scheduled must have run
     */
    public static List<String> findViolations(
            List<Attempt> history, Map<ListKey, List<Long>> lists, long startNs, boolean hasScheduledAppends) {
        CutChecker checker = new CutChecker(lists);
        lists.forEach((list, elements) -> {
            if (Set.copyOf(elements).size() < elements.size()) {
                checker.violations.add("list " + list + " repeats an element: " + elements);
            }
        });
        history.forEach(attempt -> checker.checkAttempt(attempt, startNs, hasScheduledAppends));
        return checker.violations;
    }

    private void checkAttempt(Attempt attempt, long startNs, boolean hasScheduledAppends) {
        Transaction transaction = attempt.transaction();
        boolean isOk = attempt.status() == Attempt.Status.OK;
        boolean hasRunScheduledCall = hasAnyAppend(transaction.scheduledOperations());
        if (!(isOk && attempt.endNs() < startNs) && !hasRunScheduledCall && !hasAnyAppend(transaction.operations())) {
            return;
        }
        requireAppends(transaction.operations(), attempt);
        if (hasScheduledAppends || hasRunScheduledCall) {
            requireAppends(transaction.scheduledOperations(), attempt);
        }
        if (isOk) {
            requireObservations(attempt);
        }
    }

    private boolean hasAnyAppend(List<Operation> operations) {
        return streamAppends(operations).anyMatch(this::hasAppend);
    }

    private void requireAppends(List<Operation> operations, Attempt attempt) {
        streamAppends(operations)
                .filter(append -> !hasAppend(append))
                .forEach(append -> violations.add("the cut lacks " + append + " of " + attempt));
    }

    private void requireObservations(Attempt attempt) {
        Iterator<List<Long>> observedLists = attempt.observedLists().iterator();
        for (Operation operation : attempt.transaction().operations()) {
            for (ListKey list : operation.listObservedKeys()) {
                if (Collections.indexOfSubList(getElements(list), observedLists.next()) != 0) {
                    violations.add("list " + list + " is " + getElements(list) + ", but the cut includes " + attempt);
                }
            }
        }
    }

    private boolean hasAppend(Operation append) {
        return getElements(append.list()).contains(append.value());
    }

    private List<Long> getElements(ListKey list) {
        return lists.getOrDefault(list, List.of());
    }

    private static Stream<Operation> streamAppends(List<Operation> operations) {
        return operations.stream().filter(operation -> operation.kind() == Operation.Kind.APPEND);
    }
}
