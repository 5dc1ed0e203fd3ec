package io.hotshard.server.http;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.cluster.node.SocketPool;
import io.hotshard.engine.heap.HeapAccount;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.server.net.UnsentByteLimit;
import io.netty.channel.Channel;

/** Charges the requests in progress and the unsent responses of one HTTP port to the node's budget. Thread-safe. */
final class HttpMemory {
    private final HeapAccount requests;
    private final UnsentByteLimit responses;
    private final long maxRequestBytes;

    HttpMemory(MemoryBudget budget) {
        this.requests = budget.getHeap().openAccount(HeapPool.HTTP_REQUESTS);
        this.responses = new UnsentByteLimit(() -> budget.getLimitBytes(SocketPool.HTTP_RESPONSES));
        this.maxRequestBytes = budget.getLimitBytes(HeapPool.HTTP_REQUESTS);
    }

    /** Returns the error that replaces a result for which {@link #canHoldResult} is false. */
    static ApiResponse createDroppedResultResponse() {
        return ErrorResponses.createResponse(new HotshardException(
                ErrorCode.OVERLOADED,
                Outcome.UNKNOWN,
                "the node dropped the result, because its HTTP clients have too many unread responses"));
    }

    synchronized boolean canStartCall() {
        return requests.getUsedBytes() < maxRequestBytes && !responses.isExceeded();
    }

    static boolean canHoldResult(int resultBytes, UnsentByteLimit.Account connection) {
        return resultBytes <= ReplyFrame.MAX_SMALL_REPLY_BYTES || connection.canHoldLargeResult();
    }

    UnsentByteLimit.Account openResponseAccount(Channel channel) {
        return responses.openAccount(channel);
    }

    synchronized void addRequestBytes(long deltaBytes) {
        requests.addBytes(deltaBytes);
    }
}
