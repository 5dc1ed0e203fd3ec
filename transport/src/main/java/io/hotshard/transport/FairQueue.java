package io.hotshard.transport;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ReplyFrame;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A queue that serves connections round-robin. Of each limit, the first half is open to all, and the second is kept for
 * connections that hold less than an equal share of the first.
 */
final class FairQueue<C extends StreamConnection> {
    /** A connection keeps the head of the queue for this many calls, so that small frames do not lower its share. */
    private static final int QUANTUM_CALLS = 32;
    /** A relay's quantum grows with its clients, or those of the largest relay would have all of a small backlog. */
    private static final long QUANTUM_CALLS_PER_CLIENT = 2;
    /** Bounds the wait of the other connections. */
    private static final int MAX_QUANTUM_CALLS = 256;

    private static final int RETRY_DELAY_MS = 50;
    private static final byte[] QUEUE_FULL = encodeRefusal("the shard's queue is full");
    private static final byte[] REPLIES_UNREAD = encodeRefusal("the connection has too many unread replies");
    private static final byte[] TIMED_OUT = new CallError(
                    ErrorCode.TIMEOUT, Outcome.NOT_APPLIED, "the call timed out in the shard's queue")
            .encodeReply();

    /** One connection's frames. */
    private static final class Backlog<C extends StreamConnection> {
        final C connection;
        long byteCount;
        int quantumCallCount;
        private @Nullable QueuedFrame<C> firstFrame;
        private @Nullable QueuedFrame<C> lastFrame;

        Backlog(C connection) {
            this.connection = connection;
        }

        boolean isEmpty() {
            return firstFrame == null;
        }

        QueuedFrame<C> getFirstFrame() {
            return Objects.requireNonNull(firstFrame);
        }

        void addFrame(QueuedFrame<C> frame) {
            if (lastFrame == null) {
                firstFrame = frame;
            } else {
                lastFrame.next = frame;
            }
            lastFrame = frame;
        }

        void removeFirstFrame() {
            QueuedFrame<C> frame = getFirstFrame();
            firstFrame = frame.next;
            // A dead frame in the old generation would keep all later ones alive.
            frame.next = null;
            if (firstFrame == null) {
                lastFrame = null;
            }
        }
    }

    private final QueueTotals totals;
    private final int maxQuarterCount;
    private final Consumer<QueuedFrame<C>> onFrameRemoved;
    private final IdentityHashMap<C, Backlog<C>> backlogsByConnection = new IdentityHashMap<>();
    private final ArrayDeque<Backlog<C>> serviceOrder = new ArrayDeque<>();
    private int queuedCallCount;

    /**
     * Creates a queue.
     *
     * @param maxQuarterCount the quarters of maxQueuedBytes in all the shard's queues at which this one accepts nothing
     * @param onFrameRemoved called once for each offered frame, when its last call has been started or refused
     */
    FairQueue(QueueTotals totals, int maxQuarterCount, Consumer<QueuedFrame<C>> onFrameRemoved) {
        this.totals = totals;
        this.maxQuarterCount = maxQuarterCount;
        this.onFrameRemoved = onFrameRemoved;
    }

    boolean isEmpty() {
        return queuedCallCount == 0;
    }

    int getQueuedCallCount() {
        return queuedCallCount;
    }

    void offerFrame(QueuedFrame<C> frame) {
        C connection = frame.stream.connection;
        Backlog<C> backlog = backlogsByConnection.get(connection);
        byte[] refusal = findArrivalRefusal(backlog, frame);
        if (refusal != null) {
            refuseCalls(frame, refusal, frame.arrivalNs);
            onFrameRemoved.accept(frame);
            return;
        }
        if (backlog == null) {
            backlog = new Backlog<>(connection);
            backlogsByConnection.put(connection, backlog);
        }
        if (backlog.isEmpty()) {
            serviceOrder.add(backlog);
        }
        backlog.addFrame(frame);
        addToSize(backlog, frame.remainingCallCount, frame.byteCount);
    }

    /**
     * Gives the next connection a quantum of up to maxCallCount calls from its oldest frame, and returns their count. A
     * refused frame counts as one call.
     */
    int serveQuantum(int maxCallCount, long nowNs, CallHandler<C> handler) {
        Backlog<C> backlog = serviceOrder.getFirst();
        QueuedFrame<C> frame = backlog.getFirstFrame();
        byte[] refusal = findQuantumRefusal(backlog, frame, nowNs);
        if (refusal != null) {
            finishQuantum(refuseCalls(frame, refusal, nowNs));
            return 1;
        }
        CallFrame calls = frame.calls;
        int callCount = 0;
        int writeCount = 0;
        for (boolean proceed = true; proceed && callCount < maxCallCount && calls.hasNextCall(); callCount++) {
            calls.readNextCall();
            writeCount += calls.getRequestIdHigh() != 0 ? 1 : 0;
            proceed = handler.startCall(backlog.connection, calls, frame.arrivalNs);
        }
        frame.stream.servedWriteCount += writeCount;
        frame.stream.totalWriteWaitNs += writeCount * (nowNs - frame.arrivalNs);
        frame.stream.servedReadCount += callCount - writeCount;
        frame.stream.getWindow(calls.getPriority()).removeCalls(callCount, true, nowNs);
        if (frame.stream.isCreditWithheld() && frame.stream.isSequenced()) {
            totals.answers.scheduleAtCommit(frame.stream, nowNs);
        }
        return finishQuantum(callCount);
    }

    void removeEmptyBacklogs() {
        backlogsByConnection.values().removeIf(Backlog::isEmpty);
    }

    void refuseAll(byte[] refusal, long nowNs) {
        while (!isEmpty()) {
            finishQuantum(refuseCalls(serviceOrder.getFirst().getFirstFrame(), refusal, nowNs));
        }
    }

    long countQueuedBytes() {
        return serviceOrder.stream().mapToLong(backlog -> backlog.byteCount).sum();
    }

    void checkInvariants() {
        long activeBacklogCount = backlogsByConnection.values().stream()
                .filter(backlog -> !backlog.isEmpty())
                .count();
        assert activeBacklogCount == serviceOrder.size() && isEmpty() == serviceOrder.isEmpty()
                : "serviceOrder has " + serviceOrder.size() + " of activeBacklogCount=" + activeBacklogCount
                        + ", with queuedCallCount=" + queuedCallCount;
    }

    private byte @Nullable [] findArrivalRefusal(@Nullable Backlog<C> backlog, QueuedFrame<C> frame) {
        if (frame.calls.getTimeoutMs() < 0) {
            return TIMED_OUT;
        }
        return hasCapacity(
                        totals.queuedBytes,
                        backlog == null ? 0 : backlog.byteCount,
                        totals.maxQueuedBytes / 4 * maxQuarterCount)
                ? null
                : QUEUE_FULL;
    }

    private boolean hasCapacity(long size, long connectionSize, long maxSize) {
        return size < maxSize / 2 || (size < maxSize && connectionSize * (serviceOrder.size() + 1) < maxSize / 2);
    }

    private byte @Nullable [] findQuantumRefusal(Backlog<C> backlog, QueuedFrame<C> frame, long nowNs) {
        if (nowNs - frame.arrivalNs > frame.calls.getTimeoutMs() * 1_000_000L) {
            return TIMED_OUT;
        }
        return backlog.connection.isWritable() ? null : REPLIES_UNREAD;
    }

    /** Removes callCount calls from the first connection's oldest frame, and returns callCount. */
    private int finishQuantum(int callCount) {
        Backlog<C> backlog = serviceOrder.removeFirst();
        QueuedFrame<C> frame = backlog.getFirstFrame();
        frame.remainingCallCount -= callCount;
        backlog.quantumCallCount += callCount;
        addToSize(backlog, -callCount, frame.remainingCallCount == 0 ? -frame.byteCount : 0);
        if (frame.remainingCallCount == 0) {
            backlog.removeFirstFrame();
            onFrameRemoved.accept(frame);
        }
        int quantum = (int) Math.max(
                QUANTUM_CALLS, Math.min(MAX_QUANTUM_CALLS, QUANTUM_CALLS_PER_CLIENT * frame.stream.clientCount));
        if (backlog.isEmpty()) {
            backlog.quantumCallCount = 0;
        } else if (backlog.quantumCallCount < quantum) {
            serviceOrder.addFirst(backlog);
        } else {
            backlog.quantumCallCount %= quantum;
            serviceOrder.add(backlog);
        }
        return callCount;
    }

    private void addToSize(Backlog<C> backlog, int callCount, int byteCount) {
        backlog.byteCount += byteCount;
        queuedCallCount += callCount;
        totals.queuedCallCount += callCount;
        totals.queuedBytes += byteCount;
    }

    /** Answers the remaining calls of frame with refusal, and returns their count. */
    private int refuseCalls(QueuedFrame<C> frame, byte[] refusal, long nowNs) {
        ReplyFrame.writeRefusals(frame.stream.getReplies(), frame.calls, refusal);
        frame.stream.getWindow(frame.calls.getPriority()).removeCalls(frame.remainingCallCount, false, nowNs);
        totals.answers.scheduleAtCommit(frame.stream, nowNs);
        totals.refusedCallCount += frame.remainingCallCount;
        return frame.remainingCallCount;
    }

    private static byte[] encodeRefusal(String message) {
        return new CallError(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED, message, RETRY_DELAY_MS, Frames.NO_NODE, 0)
                .encodeReply();
    }
}
