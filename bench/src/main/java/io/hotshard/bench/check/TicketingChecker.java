package io.hotshard.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.bench.check.TicketingModel.Step;
import io.hotshard.protocol.json.RecordJson;
import io.hotshard.ticketing.TicketingApplication;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Searches for one serial order of a group's requests that respects real time and in which {@link TicketingModel}
 * gives every result, rejections and reads included. It is the depth-first search of Wing and Gong with Lowe's cache.
 * A request with only NOT_APPLIED errors is left out, so any effect of it makes the search fail.
 */
final class TicketingChecker {
    private static final int MAX_VISITED_COUNT = 500_000;
    private static final Map<String, TransactionFunction<?, ?>> FUNCTIONS_BY_NAME = new TicketingApplication()
            .getFunctions().stream().collect(Collectors.toMap(TransactionFunction::getName, function -> function));

    private record Operation(
            TransactionFunction<?, ?> function,
            Record arguments,
            Result<?> result,
            String resultJson,
            long startNs,
            CallRecord answer) {
        boolean changesState() {
            return !function.isReadOnly() && result.isOk();
        }

        Step applyTo(TicketingState state) {
            return TicketingModel.applyCall(state, function.getName(), arguments, result);
        }

        boolean matchesStep(Step step) {
            return result.getRejection() == step.result().getRejection()
                    && resultJson.equals(formatResult(step.result()));
        }
    }

    private record Prefix(BitSet orderedIndexes, TicketingState state) {}

    private final List<Operation> operations;
    private final Set<Prefix> visitedPrefixes = new HashSet<>();
    private Prefix longestPrefix = new Prefix(new BitSet(), TicketingState.EMPTY);

    private TicketingChecker(List<Operation> operations) {
        this.operations = operations;
    }

    static List<String> findViolations(List<RequestHistory> requests) {
        List<Operation> operations = new ArrayList<>();
        for (RequestHistory request : requests) {
            CallRecord answer = request.findFirstAnswer();
            if (answer != null && answer.result() != null) {
                operations.add(parseOperation(request.getStartNs(), answer));
            } else if (answer != null) {
                return List.of("a ticketing function failed: " + answer);
            } else if (request.isWrite() && request.mayHaveExecuted()) {
                return List.of("not checked, because a write has an unknown outcome: "
                        + request.calls().getLast());
            }
        }
        operations.sort(Comparator.comparingLong(Operation::startNs));
        TicketingChecker checker = new TicketingChecker(operations);
        return checker.completeOrder(new BitSet(), TicketingState.EMPTY)
                ? List.of()
                : List.of(checker.describeFailure());
    }

    private static Operation parseOperation(long startNs, CallRecord answer) {
        TransactionFunction<?, ?> function = FUNCTIONS_BY_NAME.get(answer.function());
        if (function == null) {
            throw new IllegalArgumentException("the history has the unknown function=" + answer.function());
        }
        Record arguments = RecordJson.fromTree(function.getArgumentType(), answer.arguments());
        Result<?> result = RecordJson.resultFromTree(function, Objects.requireNonNull(answer.result()));
        return new Operation(function, arguments, result, formatResult(result), startNs, answer);
    }

    /** Returns whether the operations outside orderedIndexes, which this method keeps, can follow from state. */
    private boolean completeOrder(BitSet orderedIndexes, TicketingState state) {
        appendReads(orderedIndexes, state);
        if (orderedIndexes.cardinality() == operations.size()) {
            return true;
        }
        Prefix prefix = new Prefix(orderedIndexes, state);
        if (visitedPrefixes.size() == MAX_VISITED_COUNT || !visitedPrefixes.add(prefix)) {
            return false;
        }
        if (orderedIndexes.cardinality() > longestPrefix.orderedIndexes.cardinality()) {
            longestPrefix = prefix;
        }
        for (int index : listCandidates(orderedIndexes)) {
            Operation operation = operations.get(index);
            Step step = operation.applyTo(state);
            if (operation.matchesStep(step)) {
                BitSet extendedIndexes = (BitSet) orderedIndexes.clone();
                extendedIndexes.set(index);
                if (completeOrder(extendedIndexes, step.state())) {
                    return true;
                }
            }
        }
        for (TicketingState expiredState : TicketingModel.listExpiries(state)) {
            if (completeOrder((BitSet) orderedIndexes.clone(), expiredState)) {
                return true;
            }
        }
        return false;
    }

    /** A read or a rejection that is valid now can be ordered now, since that excludes no order of the others. */
    private void appendReads(BitSet orderedIndexes, TicketingState state) {
        int previousCount;
        do {
            previousCount = orderedIndexes.cardinality();
            for (int index : listCandidates(orderedIndexes)) {
                Operation operation = operations.get(index);
                if (!operation.changesState() && operation.matchesStep(operation.applyTo(state))) {
                    orderedIndexes.set(index);
                }
            }
        } while (orderedIndexes.cardinality() > previousCount);
    }

    /** Returns the unordered operations that started before any unordered one ended. */
    private List<Integer> listCandidates(BitSet orderedIndexes) {
        List<Integer> indexes = new ArrayList<>();
        long firstEndNs = Long.MAX_VALUE;
        for (int index = orderedIndexes.nextClearBit(0);
                index < operations.size() && operations.get(index).startNs <= firstEndNs;
                index = orderedIndexes.nextClearBit(index + 1)) {
            indexes.add(index);
            firstEndNs = Math.min(firstEndNs, operations.get(index).answer.endNs());
        }
        return indexes;
    }

    private String describeFailure() {
        StringBuilder description = new StringBuilder(
                visitedPrefixes.size() == MAX_VISITED_COUNT
                        ? "no serial order was found within " + MAX_VISITED_COUNT + " search states"
                        : "no serial order exists");
        description.append("; the longest valid prefix has %d of %d requests, and none of these can follow it:"
                .formatted(longestPrefix.orderedIndexes.cardinality(), operations.size()));
        for (int index : listCandidates(longestPrefix.orderedIndexes)) {
            Operation operation = operations.get(index);
            description.append("\n  %s\n    expected %s"
                    .formatted(
                            operation.answer,
                            formatResult(operation.applyTo(longestPrefix.state).result())));
        }
        return description.toString();
    }

    private static String formatResult(Result<?> result) {
        return new String(RecordJson.formatResult(result), UTF_8);
    }
}
