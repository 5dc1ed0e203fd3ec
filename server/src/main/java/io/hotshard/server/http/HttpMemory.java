package io.hotshard.server.http;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.engine.heap.HeapAccount;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.engine.heap.HeapPool;

/** Charges the requests in progress and the unsent responses of one HTTP port to the node's budget. Thread-safe. */
final class HttpMemory {
    /** A result up to this size is always sent, since the error that would replace it saves little. */
    private static final int MAX_SMALL_RESULT_BYTES = 1024;

    private final HeapAccount requests;
    private final HeapAccount responses;
    private final long maxRequestBytes;
    private final long maxResponseBytes;

    HttpMemory(HeapBudget budget) {
        this.requests = budget.openAccount(HeapPool.HTTP_REQUESTS);
        this.responses = budget.openAccount(HeapPool.HTTP_RESPONSES);
        this.maxRequestBytes = budget.getLimitBytes(HeapPool.HTTP_REQUESTS);
        this.maxResponseBytes = budget.getLimitBytes(HeapPool.HTTP_RESPONSES);
    }

    /** Returns the error that replaces a result for which {@link #canHoldResult} is false. */
    static ApiResponse createDroppedResultResponse() {
        return ErrorResponses.createResponse(new HotshardException(
                ErrorCode.OVERLOADED,
                Outcome.UNKNOWN,
                "the node dropped the result, because its HTTP clients have too many unread responses"));
    }

    synchronized boolean canStartCall() {
        return requests.getUsedBytes() < maxRequestBytes && responses.getUsedBytes() < maxResponseBytes;
    }

    /**
     * A connection with unsent bytes can use half of the limit, and any other three quarters. So slow readers leave
     * capacity for other connections, and large results leave capacity for small ones.
     */
    boolean canHoldResult(int resultBytes, long connectionUnsentBytes) {
        return resultBytes <= MAX_SMALL_RESULT_BYTES
                || getResponseBytes() < maxResponseBytes / 4 * (connectionUnsentBytes > 0 ? 2 : 3);
    }

    synchronized void addRequestBytes(long deltaBytes) {
        requests.addBytes(deltaBytes);
    }

    synchronized void addResponseBytes(long deltaBytes) {
        responses.addBytes(deltaBytes);
    }

    private synchronized long getResponseBytes() {
        return responses.getUsedBytes();
    }
}
