package io.hotshard.engine.heap;

/**
 * One use of a node's heap. Pools are independent, so work that releases the bytes of one never waits for another.
 * Their limits add up to about the whole heap, but an account alone can fill only half of a pool that has no shares.
 */
public enum HeapPool {
    /** The effects, replies and undo logs of uncommitted batches. */
    BATCHES(6),
    /** Calls that have left the queue, and wait for rows or for the disk. */
    WAITING_CALLS(10),
    /** Calls in the leaders' queues, in equal shares. */
    CALL_QUEUES(20),
    /** Committed entries that replicas keep in memory until they have applied or sent them, in equal shares. */
    LOG_CACHES(20),
    /** Pages of exports, from their execution until their connection has sent them. */
    EXPORTS(3),
    /** Requests for pages that wait for their execution. */
    EXPORT_REQUESTS(1),
    /** The bodies of HTTP requests, until their calls have ended. */
    HTTP_REQUESTS(8),
    /** HTTP responses that their sockets have not accepted yet. */
    HTTP_RESPONSES(12),
    /** Frames for binary clients that their sockets have not accepted yet. */
    CLIENT_REPLIES(8),
    /** Messages for other shards that are not acknowledged yet. */
    LINK_SENDS(4),
    /** Messages of other shards that are not delivered yet. */
    LINK_RECEIVES(4),
    /** The values of rows that other shards have lent. */
    BORROWED_ROWS(6);

    private final int heapPercent;

    HeapPool(int heapPercent) {
        this.heapPercent = heapPercent;
    }

    long computeLimitBytes(long heapBytes) {
        return heapBytes / 100 * heapPercent;
    }
}
