package io.hotshard.cluster.node;

/** One use of the direct memory that buffers a node's sockets, with its percentage of that in the {@link MemoryBudget}. */
public enum SocketPool {
    /** Frames for other nodes that their sockets have not accepted yet. */
    PEER_SENDS(31),
    /** The received parts of clients' frames. */
    PARTIAL_FRAMES(22),
    /** Frames for binary clients that their sockets have not accepted yet. */
    CLIENT_REPLIES(19),
    /** HTTP responses that their sockets have not accepted yet. */
    HTTP_RESPONSES(28);

    private final int budgetPercent;

    SocketPool(int budgetPercent) {
        this.budgetPercent = budgetPercent;
    }

    long computeLimitBytes(long budgetBytes) {
        return budgetBytes / 100 * budgetPercent;
    }
}
