package io.hotshard.testkit.history;

import io.hotshard.testkit.history.Attempt.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What all the attempts with one request ID say about it; or a scheduled call, about which no client hears. */
final class Request {
    final Transaction transaction;
    final @Nullable Request parent;
    final DependencyGraph.Node node;
    private final String name;

    /** The start of the first attempt that may have taken effect. */
    long startNs = Long.MAX_VALUE;

    /** The first attempt to end with a result. */
    @Nullable
    Attempt result;

    /** Whether the request returned OK, or a client observed its effects. */
    boolean committed;

    Request(String name, Transaction transaction, @Nullable Request parent, DependencyGraph graph) {
        this.name = name;
        this.transaction = transaction;
        this.parent = parent;
        this.node = graph.addNode(this);
    }

    void addAttempt(Attempt attempt, List<String> violations) {
        if (attempt.status() != Status.NOT_APPLIED) {
            startNs = Math.min(startNs, attempt.startNs());
        }
        if (!attempt.status().isResult()) {
            return;
        }
        if (result != null
                && (result.status() != attempt.status()
                        || !result.observedLists().equals(attempt.observedLists()))) {
            violations.add("a retry returned a different result: " + result + " and " + attempt);
        }
        if (result == null || attempt.endNs() < result.endNs()) {
            result = attempt;
        }
    }

    /** Returns whether the replies allow that the request's writes took effect. */
    boolean mayHaveCommitted() {
        if (parent != null) {
            return parent.mayHaveCommitted();
        }
        return startNs != Long.MAX_VALUE
                && transaction.guard() != Transaction.Guard.THROW
                && (result == null || result.status() == Status.OK);
    }

    void markCommitted() {
        committed = true;
        if (parent != null) {
            parent.markCommitted();
        }
    }

    @Override
    public String toString() {
        return name + " startNs=" + startNs + " " + (result == null ? transaction : result);
    }
}
