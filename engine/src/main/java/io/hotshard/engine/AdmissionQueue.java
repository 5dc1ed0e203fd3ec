package io.hotshard.engine;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ReplyFrame;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * The frames of calls that wait for the executor, undecoded and bounded in bytes. Connections take turns, and high
 * priority gets most turns but not all.
 */
final class AdmissionQueue {
    private static final int FRAME_OVERHEAD_BYTES = 128;
    private static final int HIGH_PRIORITY_TURNS = 8;
    private static final int RETRY_DELAY_MS = 50;
    private static final CallError QUEUE_FULL = createRefusal("the shard's queue is full");
    private static final CallError REPLIES_UNREAD = createRefusal("the connection has too many unread replies");
    private static final CallError TIMED_OUT =
            new CallError(ErrorCode.TIMEOUT, Outcome.NOT_APPLIED, "the call timed out in the shard's queue");

    /** Starts the current call of frame, and returns whether another may follow in this turn. */
    @FunctionalInterface
    interface CallHandler {
        boolean startCall(ClientConnection connection, CallFrame frame, long arrivalNs);
    }

    private record QueuedFrame(CallFrame calls, int byteCount, long arrivalNs) {}

    /** One connection's frames of one priority; it exists while it has any. */
    private static final class Backlog {
        final ClientConnection connection;
        final ArrayDeque<QueuedFrame> frames = new ArrayDeque<>(2);
        long byteCount;

        Backlog(ClientConnection connection) {
            this.connection = connection;
        }
    }

    private static final class PriorityClass {
        final IdentityHashMap<ClientConnection, Backlog> backlogsByConnection = new IdentityHashMap<>();
        final ArrayDeque<Backlog> turnOrder = new ArrayDeque<>();
    }

    private final int shardId;
    private final long maxQueuedBytes;
    private final PriorityClass highPriority = new PriorityClass();
    private final PriorityClass normalPriority = new PriorityClass();
    private long queuedBytes;
    private int queuedCallCount;
    private long refusedCallCount;
    private int consecutiveHighPriorityTurns;

    AdmissionQueue(int shardId, long maxQueuedBytes) {
        this.shardId = shardId;
        this.maxQueuedBytes = maxQueuedBytes;
    }

    boolean isEmpty() {
        return queuedCallCount == 0;
    }

    int getQueuedCallCount() {
        return queuedCallCount;
    }

    long getRefusedCallCount() {
        return refusedCallCount;
    }

    void offerFrame(ClientConnection connection, byte[] frame, long nowNs) {
        int callCount = CallFrame.countCalls(frame);
        if (callCount == 0) {
            return;
        }
        CallFrame calls = new CallFrame(frame);
        PriorityClass priorityClass = calls.getPriority() == Priority.HIGH ? highPriority : normalPriority;
        Backlog backlog = priorityClass.backlogsByConnection.get(connection);
        if (!hasCapacity(priorityClass, backlog == null ? 0 : backlog.byteCount)) {
            refuseCalls(connection, calls, QUEUE_FULL);
            return;
        }
        if (backlog == null) {
            backlog = new Backlog(connection);
            priorityClass.backlogsByConnection.put(connection, backlog);
            priorityClass.turnOrder.add(backlog);
        }
        QueuedFrame queued = new QueuedFrame(calls, frame.length + FRAME_OVERHEAD_BYTES, nowNs);
        backlog.frames.add(queued);
        backlog.byteCount += queued.byteCount();
        queuedBytes += queued.byteCount();
        queuedCallCount += callCount;
    }

    /** Gives the next connection a turn of up to maxCallCount calls from its oldest frame, and returns their count. */
    int serveTurn(int maxCallCount, long nowNs, CallHandler handler) {
        PriorityClass priorityClass = selectPriorityClass();
        Backlog backlog = priorityClass.turnOrder.removeFirst();
        QueuedFrame frame = backlog.frames.getFirst();
        CallFrame calls = frame.calls();
        int callCount = 0;
        if (nowNs - frame.arrivalNs() > calls.getTimeoutMs() * 1_000_000L) {
            callCount = refuseCalls(backlog.connection, calls, TIMED_OUT);
        } else if (!backlog.connection.isWritable()) {
            callCount = refuseCalls(backlog.connection, calls, REPLIES_UNREAD);
        } else {
            for (boolean proceed = true; proceed && callCount < maxCallCount && calls.hasNextCall(); callCount++) {
                calls.readNextCall();
                proceed = handler.startCall(backlog.connection, calls, frame.arrivalNs());
            }
        }
        queuedCallCount -= callCount;
        if (!calls.hasNextCall()) {
            backlog.frames.removeFirst();
            backlog.byteCount -= frame.byteCount();
            queuedBytes -= frame.byteCount();
        }
        if (backlog.frames.isEmpty()) {
            priorityClass.backlogsByConnection.remove(backlog.connection);
        } else {
            priorityClass.turnOrder.add(backlog);
        }
        return callCount;
    }

    void refuseAll(CallError error) {
        for (PriorityClass priorityClass : List.of(highPriority, normalPriority)) {
            for (Backlog backlog : priorityClass.turnOrder) {
                backlog.frames.forEach(frame -> refuseCalls(backlog.connection, frame.calls(), error));
            }
            priorityClass.turnOrder.clear();
            priorityClass.backlogsByConnection.clear();
        }
        queuedBytes = 0;
        queuedCallCount = 0;
    }

    /** The second half of the queue is kept for connections that hold less than an equal share of the first. */
    private boolean hasCapacity(PriorityClass priorityClass, long connectionBytes) {
        long sharedBytes = maxQueuedBytes / 2;
        return queuedBytes < sharedBytes
                || (queuedBytes < maxQueuedBytes
                        && connectionBytes < sharedBytes / (priorityClass.turnOrder.size() + 1));
    }

    private PriorityClass selectPriorityClass() {
        if (!highPriority.turnOrder.isEmpty()
                && (normalPriority.turnOrder.isEmpty() || consecutiveHighPriorityTurns++ < HIGH_PRIORITY_TURNS)) {
            return highPriority;
        }
        consecutiveHighPriorityTurns = 0;
        return normalPriority;
    }

    /** Answers the remaining calls with error, and returns their count. */
    private int refuseCalls(ClientConnection connection, CallFrame calls, CallError error) {
        ByteWriter replies = new ByteWriter();
        ReplyFrame.writeHeader(replies, shardId);
        int callCount = ReplyFrame.writeRefusals(replies, calls, error);
        connection.sendFrame(replies.toByteArray());
        refusedCallCount += callCount;
        return callCount;
    }

    private static CallError createRefusal(String message) {
        return new CallError(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED, message, RETRY_DELAY_MS, Frames.NO_NODE, 0);
    }
}
