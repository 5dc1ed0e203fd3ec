package io.hotshard.testkit.history;

import io.hotshard.testkit.history.Attempt.Status;
import io.hotshard.testkit.history.DependencyGraph.Node;
import io.hotshard.testkit.history.Transaction.Guard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks a list-append history for strict serializability, exactly-once results, durability, true rejections and true
 * NOT_APPLIED errors, in time linear in its size apart from sorting.
 *
 * <p>Lists only grow and elements are unique, so the longest observed version of a list gives the order of its
 * writers, and the length of any other observation places the reader between two of them (the method of Elle). A lost
 * write is a cycle through a later read, so a history should end with a read of every list.
 */
public final class HistoryChecker {
    private record Append(Request request, ListKey list) {}

    private record Observation(Request request, ListKey list, List<Long> elements) {}

    /** The known writers of a list in order, followed by a node that precedes all unobserved appends. */
    private record WriterOrder(List<Node> nodes) {
        Node getEnd() {
            return nodes.getLast();
        }
    }

    private final List<String> violations = new ArrayList<>();
    private final DependencyGraph graph = new DependencyGraph();
    private final List<Request> requests = new ArrayList<>();
    private final Map<Long, Append> appendsByElement = new LinkedHashMap<>();
    private final List<Observation> observations = new ArrayList<>();
    private final Map<ListKey, List<Long>> longestVersions = new LinkedHashMap<>();
    private final Set<Long> observedElements = new HashSet<>();
    private final Map<ListKey, WriterOrder> writerOrders = new HashMap<>();

    private HistoryChecker() {}

    /** Returns a description of each violation found; none if the history is valid. */
    public static List<String> findViolations(List<Attempt> attempts) {
        HistoryChecker checker = new HistoryChecker();
        checker.collectRequests(attempts);
        checker.requests.forEach(checker::collectObservations);
        checker.checkVersions();
        if (checker.violations.isEmpty()) {
            checker.checkSerialOrder();
        }
        return checker.violations;
    }

    /** Returns a violation for each acknowledged scheduled append that no attempt observed, not even a final read. */
    public static List<String> findLostScheduledCalls(List<Attempt> attempts) {
        Set<Long> observedElements = new HashSet<>();
        attempts.forEach(attempt -> attempt.observedLists().forEach(observedElements::addAll));
        return attempts.stream()
                .filter(attempt -> attempt.status() == Status.OK)
                .flatMap(attempt -> attempt.transaction().scheduledOperations().stream())
                .filter(append -> !observedElements.contains(append.value()))
                .distinct()
                .map(append -> "an acknowledged scheduled call never ran: " + append)
                .toList();
    }

    private void collectRequests(List<Attempt> attempts) {
        Map<String, Request> requestsById = new HashMap<>();
        for (Attempt attempt : attempts) {
            Request request = attempt.requestId() == null
                    ? addRequest("read", attempt.transaction(), null)
                    : requestsById.computeIfAbsent(
                            attempt.requestId(), id -> addRequest(id, attempt.transaction(), null));
            request.addAttempt(attempt, violations);
        }
    }

    private Request addRequest(String name, Transaction transaction, @Nullable Request parent) {
        Request request = new Request(name, transaction, parent, graph);
        requests.add(request);
        for (Operation operation : transaction.operations()) {
            if (operation.kind() == Operation.Kind.APPEND
                    && appendsByElement.put(operation.value(), new Append(request, operation.list())) != null) {
                throw new IllegalArgumentException("two operations append element=" + operation.value());
            }
        }
        if (!transaction.scheduledOperations().isEmpty()) {
            Transaction scheduled = new Transaction(transaction.homePartitionId(), transaction.scheduledOperations());
            Request child = addRequest("call scheduled by " + name, scheduled, request);
            graph.addEdge(request.node, child.node, "it scheduled", scheduled);
        }
        return request;
    }

    private void collectObservations(Request request) {
        Attempt result = request.result;
        if (result == null || result.status() == Status.REQUEST_CANCELLED) {
            return;
        }
        if (!isStatusPossible(request.transaction.guard(), result.status())) {
            violations.add("the function cannot return this status: " + request);
        } else if (result.status() == Status.OK) {
            request.markCommitted();
            replayOperations(request, result.observedLists().iterator());
        }
    }

    private static boolean isStatusPossible(Guard guard, Status status) {
        return switch (guard) {
            case NONE -> status == Status.OK;
            case REQUIRE_AT_LEAST -> status == Status.OK || status == Status.TOO_SHORT;
            case REQUIRE_FEWER -> status == Status.OK || status == Status.TOO_LONG;
            case THROW -> status == Status.FUNCTION_FAILED;
        };
    }

    /** Records each list before and after the request, and checks that the request saw its own writes. */
    private void replayOperations(Request request, Iterator<List<Long>> observedLists) {
        Map<ListKey, List<Long>> currentVersions = new HashMap<>();
        for (Operation operation : request.transaction.operations()) {
            for (ListKey list : operation.listObservedKeys()) {
                List<Long> elements = observedLists.next();
                List<Long> expectedElements = currentVersions.putIfAbsent(list, elements);
                if (expectedElements == null) {
                    observations.add(new Observation(request, list, elements));
                } else if (!expectedElements.equals(elements)) {
                    violations.add("list " + list + " changed within a transaction: " + request);
                }
                if (operation.kind() == Operation.Kind.APPEND) {
                    List<Long> extended = new ArrayList<>(elements);
                    extended.add(operation.value());
                    currentVersions.put(list, extended);
                    observations.add(new Observation(request, list, extended));
                }
            }
        }
    }

    private void checkVersions() {
        for (Observation observation : observations) {
            longestVersions.merge(
                    observation.list,
                    observation.elements,
                    (left, right) -> left.size() >= right.size() ? left : right);
        }
        for (Observation observation : observations) {
            List<Long> longest = longestVersions.getOrDefault(observation.list, List.of());
            if (!longest.subList(0, observation.elements.size()).equals(observation.elements)) {
                violations.add("list " + observation.list + " has diverging versions " + longest + " and "
                        + observation.elements + " in " + observation.request);
            }
        }
        longestVersions.forEach((list, elements) -> elements.forEach(element -> checkElement(list, element)));
    }

    private void checkElement(ListKey list, long element) {
        Append append = appendsByElement.get(element);
        if (append == null || !append.list.equals(list)) {
            violations.add("list " + list + " holds element=" + element + ", which no request appended to it");
        } else if (!observedElements.add(element)) {
            violations.add("list " + list + " holds element=" + element + " twice: " + append.request);
        } else if (!append.request.mayHaveCommitted()) {
            violations.add("list " + list + " holds element=" + element + " of a failed request: " + append.request);
        } else {
            append.request.markCommitted();
        }
    }

    private void checkSerialOrder() {
        for (Observation observation : observations) {
            requireAtLeast(observation.request, observation.list, observation.elements.size());
            requireFewer(observation.request, observation.list, observation.elements.size() + 1);
        }
        appendsByElement.forEach((element, append) -> {
            if (append.request.committed && !observedElements.contains(element)) {
                graph.addEdge(getWriterOrder(append.list).getEnd(), append.request.node, "", append.list);
            }
        });
        requests.forEach(this::addRejectionEdges);
        addRealTimeEdges();
        String cycle = graph.findCycle();
        if (cycle != null) {
            violations.add("no serial order exists, because of this cycle:" + cycle);
        }
    }

    private void addRejectionEdges(Request request) {
        if (request.result != null && request.result.status() != Status.OK) {
            ListKey list = request.transaction.operations().getFirst().list();
            if (request.result.status() == Status.TOO_LONG) {
                requireAtLeast(request, list, request.transaction.guardLength());
            } else if (request.result.status() == Status.TOO_SHORT) {
                requireFewer(request, list, request.transaction.guardLength());
            }
        }
    }

    /** Orders request after the append that gave list this length. */
    private void requireAtLeast(Request request, ListKey list, int length) {
        List<Node> writers = getWriterOrder(list).nodes;
        if (length > 0) {
            graph.addEdge(
                    writers.get(Math.min(length, writers.size()) - 1), request.node, "that saw its append to", list);
        }
    }

    /** Orders request before the append that gave list this length. */
    private void requireFewer(Request request, ListKey list, int length) {
        List<Node> writers = getWriterOrder(list).nodes;
        if (length > 0 && length <= writers.size()) {
            graph.addEdge(request.node, writers.get(length - 1), "it did not see a later append to", list);
        }
    }

    private WriterOrder getWriterOrder(ListKey list) {
        return writerOrders.computeIfAbsent(list, _ -> {
            List<Node> nodes = new ArrayList<>();
            for (long element : longestVersions.getOrDefault(list, List.of())) {
                nodes.add(Objects.requireNonNull(appendsByElement.get(element)).request.node);
            }
            nodes.add(graph.addNode(null));
            for (int index = 1; index < nodes.size(); index++) {
                graph.addEdge(nodes.get(index - 1), nodes.get(index), "it appended earlier to", list);
            }
            return new WriterOrder(nodes);
        });
    }

    /** Orders each request after all that had a result before it started, through one node per end time. */
    private void addRealTimeEdges() {
        NavigableMap<Long, Node> nodesByEndNs = new TreeMap<>();
        for (Request request : requests) {
            if (request.result != null) {
                Node endNode = nodesByEndNs.computeIfAbsent(request.result.endNs(), _ -> graph.addNode(null));
                graph.addEdge(request.node, endNode, "it ended before that started, at endNs", request.result.endNs());
            }
        }
        nodesByEndNs.forEach((endNs, node) -> addEdgeFromEarlierEnd(nodesByEndNs, endNs, node));
        for (Request request : requests) {
            if (request.startNs != Long.MAX_VALUE) {
                addEdgeFromEarlierEnd(nodesByEndNs, request.startNs, request.node);
            }
        }
    }

    private void addEdgeFromEarlierEnd(NavigableMap<Long, Node> nodesByEndNs, long timeNs, Node node) {
        Map.Entry<Long, Node> earlier = nodesByEndNs.lowerEntry(timeNs);
        if (earlier != null) {
            graph.addEdge(earlier.getValue(), node, "", timeNs);
        }
    }
}
