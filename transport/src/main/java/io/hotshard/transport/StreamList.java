package io.hotshard.transport;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A set of streams in insertion order. Each stream owns its node, so no operation hashes or allocates. */
final class StreamList {
    /** A stream's membership of one list. */
    static final class Node {
        private final @Nullable InboundStream<?> stream;
        // Both are this node while it is in no list.
        private Node previous = this;
        private Node next = this;

        Node(@Nullable InboundStream<?> stream) {
            this.stream = stream;
        }
    }

    private final Node sentinel = new Node(null);
    private int streamCount;

    boolean isEmpty() {
        return streamCount == 0;
    }

    int getStreamCount() {
        return streamCount;
    }

    InboundStream<?> getFirstStream() {
        return Objects.requireNonNull(sentinel.next.stream);
    }

    /** Returns false, and keeps its position, if node is present. */
    boolean addNode(Node node) {
        if (node.next != node) {
            return false;
        }
        node.previous = sentinel.previous;
        node.next = sentinel;
        node.previous.next = node;
        sentinel.previous = node;
        streamCount++;
        return true;
    }

    /** Does nothing if node is absent. */
    void removeNode(Node node) {
        if (node.next != node) {
            node.previous.next = node.next;
            node.next.previous = node.previous;
            node.previous = node;
            node.next = node;
            streamCount--;
        }
    }

    InboundStream<?> removeFirstStream() {
        InboundStream<?> stream = getFirstStream();
        removeNode(sentinel.next);
        return stream;
    }
}
