package io.hotshard.testkit.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Constraints of the form "this precedes that in the serial order". A serial order exists if they have no cycle. */
final class DependencyGraph {
    /** A transaction, or an auxiliary point in the order that saves a quadratic number of edges. */
    static final class Node {
        private final @Nullable Object subject;
        private final List<Edge> outgoingEdges = new ArrayList<>();
        private final List<Edge> incomingEdges = new ArrayList<>();
        private int unorderedPredecessorCount;

        private Node(@Nullable Object subject) {
            this.subject = subject;
        }
    }

    private record Edge(Node from, Node to, String reason, Object detail) {}

    private final List<Node> nodes = new ArrayList<>();

    /** Adds a node. subject describes it in a report, and is null for an auxiliary node. */
    Node addNode(@Nullable Object subject) {
        nodes.add(new Node(subject));
        return nodes.getLast();
    }

    void addEdge(Node from, Node to, String reason, Object detail) {
        if (from != to) {
            Edge edge = new Edge(from, to, reason, detail);
            from.outgoingEdges.add(edge);
            to.incomingEdges.add(edge);
            to.unorderedPredecessorCount++;
        }
    }

    /** Returns a description of one short cycle, or null if there is none. Call it once. */
    @Nullable
    String findCycle() {
        removeOrderableNodes();
        Node node =
                nodes.stream().filter(DependencyGraph::isUnordered).findFirst().orElse(null);
        if (node == null) {
            return null;
        }
        // Every remaining node has a remaining predecessor, so a long enough walk backwards ends on a cycle.
        for (int step = 0; step < nodes.size(); step++) {
            node = node.incomingEdges.stream()
                    .map(Edge::from)
                    .filter(DependencyGraph::isUnordered)
                    .findFirst()
                    .orElseThrow();
        }
        StringBuilder description = new StringBuilder();
        for (Edge edge : findShortestCycle(node)) {
            if (edge.from.subject != null) {
                description.append(
                        "\n  %s\n    precedes the next: %s %s".formatted(edge.from.subject, edge.reason, edge.detail));
            }
        }
        return description.toString();
    }

    private void removeOrderableNodes() {
        ArrayDeque<Node> orderable = new ArrayDeque<>(
                nodes.stream().filter(node -> !isUnordered(node)).toList());
        while (!orderable.isEmpty()) {
            for (Edge edge : orderable.removeFirst().outgoingEdges) {
                if (--edge.to.unorderedPredecessorCount == 0) {
                    orderable.add(edge.to);
                }
            }
        }
    }

    private static List<Edge> findShortestCycle(Node start) {
        Map<Node, Edge> arrivalEdges = new LinkedHashMap<>();
        ArrayDeque<Node> frontier = new ArrayDeque<>(List.of(start));
        while (!arrivalEdges.containsKey(start)) {
            for (Edge edge : frontier.removeFirst().outgoingEdges) {
                if (arrivalEdges.putIfAbsent(edge.to, edge) == null) {
                    frontier.add(edge.to);
                }
            }
        }
        List<Edge> cycle = new ArrayList<>();
        for (Edge edge = arrivalEdges.remove(start); edge != null; edge = arrivalEdges.remove(edge.from)) {
            cycle.add(edge);
        }
        Collections.reverse(cycle);
        return cycle;
    }

    private static boolean isUnordered(Node node) {
        return node.unorderedPredecessorCount > 0;
    }
}
