package io.hotshard.engine.heap;

/**
 * One use of a node's heap, with its percentage of the {@link HeapBudget}. Pools are independent, so work that releases the
 * bytes of one never waits for another. journal/design/memory-budget.md gives the reasons for the percentages.
 */
public enum HeapPool {
    /** Frames of clients that wait for the thread of their replica. */
    RECEIVED_CLIENT_FRAMES(3),
    /** Frames of nodes that wait for the thread of their replica or of the agent. */
    RECEIVED_PEER_FRAMES(5),
    /** Frames for other nodes that wait for the thread of their sockets. */
    OUTGOING_PEER_FRAMES(3),
    /** The queued calls and the answers of the relays for other nodes' leaders, in equal shares. */
    RELAYS(4),
    /** The bodies of HTTP requests, until their calls have ended, and the large pages of streams. */
    HTTP_REQUESTS(6),
    /** Calls in the leaders' queues, in equal shares. */
    CALL_QUEUES(14),
    /** Calls that have left the queue, and wait for rows or for the disk. */
    WAITING_CALLS(15),
    /** The effects, replies and undo logs of uncommitted batches. */
    BATCHES(6),
    /** Committed replies that wait for their frame, and the arrays that streams keep for them, in equal shares. */
    ANSWERS(4),
    /** Frames for binary clients that wait for the thread of their sockets, and the large entries that replies are built from. */
    CLIENT_REPLIES(6),
    /** Committed entries that replicas keep in memory until they have applied or sent them, in equal shares. */
    LOG_CACHES(12),
    /** Pages of exports, from their execution until their connection has sent them. */
    EXPORTS(2),
    /** Requests for pages that wait for their execution. */
    EXPORT_REQUESTS(1),
    /** Messages for other shards that are not acknowledged yet. */
    LINK_SENDS(4),
    /** Messages of other shards that are not delivered yet. */
    LINK_RECEIVES(4),
    /** The values of rows that other shards have lent. */
    BORROWED_ROWS(6),
    /** The chunks of moving ranges that are not acknowledged yet, in equal shares. */
    RANGE_COPIES(5);

    private final int budgetPercent;

    HeapPool(int budgetPercent) {
        this.budgetPercent = budgetPercent;
    }

    long computeLimitBytes(long budgetBytes) {
        return budgetBytes / 100 * budgetPercent;
    }
}
