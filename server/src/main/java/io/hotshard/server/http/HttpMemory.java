package io.hotshard.server.http;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.cluster.node.SocketPool;
import io.hotshard.engine.heap.HeapAccount;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.server.net.InputLimit;
import io.hotshard.server.net.UnsentByteLimit;
import io.netty.channel.Channel;
import java.util.function.LongSupplier;

/** Bounds the input, the requests in progress and the unsent responses of one HTTP port, by {@link RequestClass}. Thread-safe. */
final class HttpMemory {
    /** Bounds the work that abandoned requests leave behind. */
    private static final int MAX_OPERATOR_REQUEST_COUNT = 4096;

    // The other classes get these fractions of the calls' memory for sockets.
    private static final int OPERATOR_DIVISOR = 4;
    private static final int ANONYMOUS_DIVISOR = 8;

    private final HeapAccount requests;
    private final UnsentByteLimit responses;
    private final UnsentByteLimit operatorResponses;
    private final UnsentByteLimit anonymousResponses;
    private final SharedBodies anonymousBodies;
    private final InputLimit authenticatedInput;
    private final InputLimit anonymousInput;
    private final long maxRequestBytes;
    private long operatorRequestBytes;
    private int operatorRequestCount;

    HttpMemory(MemoryBudget budget) {
        this.requests = budget.getHeap().openAccount(HeapPool.HTTP_REQUESTS);
        LongSupplier socketBytes = () -> budget.getLimitBytes(SocketPool.HTTP_RESPONSES);
        this.responses = new UnsentByteLimit(socketBytes);
        this.operatorResponses = new UnsentByteLimit(() -> socketBytes.getAsLong() / OPERATOR_DIVISOR);
        this.anonymousResponses = new UnsentByteLimit(() -> socketBytes.getAsLong() / ANONYMOUS_DIVISOR);
        this.anonymousBodies = new SharedBodies(() -> socketBytes.getAsLong() / ANONYMOUS_DIVISOR);
        this.authenticatedInput = new InputLimit(() -> socketBytes.getAsLong() / OPERATOR_DIVISOR);
        this.anonymousInput = new InputLimit(() -> socketBytes.getAsLong() / ANONYMOUS_DIVISOR);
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

    synchronized boolean canStartOperatorRequest() {
        return operatorRequestBytes < maxRequestBytes && operatorRequestCount < MAX_OPERATOR_REQUEST_COUNT;
    }

    InputLimit getInputLimit(boolean hasPresentedToken) {
        return hasPresentedToken ? authenticatedInput : anonymousInput;
    }

    static boolean canHoldResult(int resultBytes, UnsentByteLimit.Account connection) {
        return resultBytes <= ReplyFrame.MAX_SMALL_REPLY_BYTES || connection.canHoldLargeResult();
    }

    SharedBodies getAnonymousBodies() {
        return anonymousBodies;
    }

    UnsentByteLimit.Account openResponseAccount(Channel channel, RequestClass requestClass) {
        return switch (requestClass) {
            case CALL -> responses.openAccount(channel);
            case OPERATOR -> operatorResponses.openAccount(channel);
            case ANONYMOUS -> anonymousResponses.openAccount(channel);
        };
    }

    /** Charges one request, or releases it. A public route retains nothing of a request, and {@link HttpRouter} limits their number. */
    synchronized void addRequestBytes(RequestClass requestClass, long deltaBytes) {
        switch (requestClass) {
            case CALL -> requests.addBytes(deltaBytes);
            case OPERATOR -> {
                operatorRequestBytes += deltaBytes;
                operatorRequestCount += Long.signum(deltaBytes);
            }
            case ANONYMOUS -> {}
        }
    }
}
