package io.hotshard.transport;

import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.StreamStatus;
import java.util.Arrays;

/** What a receiver keeps of one sender: its position, its credits, and the replies that await the next answer. */
final class InboundStream<C extends StreamConnection> {
    private static final int MAX_RETAINED_REPLY_BYTES = 32 * 1024;
    private static final long MAX_READ_PAUSE_NS = 1_000_000_000;

    final C connection;
    /** The arrival of the last frame, or else the creation of this stream. */
    long lastArrivalNs;
    /** When {@link AnswerScheduler} answers even without a commit. */
    long answerDeadlineNs;
    /** Whether {@link AnswerScheduler} has this stream among its due ones. */
    boolean answerDue;

    private final long creationNs;
    private final CreditWindow highWindow = new CreditWindow();
    private final CreditWindow normalWindow = new CreditWindow();
    private ByteWriter replies = new ByteWriter();
    private long lastAnswerNs;
    private int lastSequence;
    private int backlogCallCount;
    private int unackedCallCount;
    /** Whether the last answer's credit was reduced by queued calls. */
    private boolean creditWithheld;

    InboundStream(C connection, long nowNs) {
        this.connection = connection;
        this.creationNs = nowNs;
        this.lastArrivalNs = nowNs;
    }

    /** Returns whether the sender numbers its frames, and so expects acknowledgements. */
    boolean isSequenced() {
        return lastSequence != 0;
    }

    int getBacklogCallCount() {
        return backlogCallCount;
    }

    /** Sets the number of calls that wait at the sender, and returns its change. */
    int replaceBacklog(int callCount) {
        int change = Math.max(0, callCount) - backlogCallCount;
        backlogCallCount += change;
        return change;
    }

    int getUnackedCallCount() {
        return unackedCallCount;
    }

    boolean isCreditWithheld() {
        return creditWithheld;
    }

    /** Returns whether the sender has stopped relying on this stream's credit. */
    boolean isExpired(long nowNs) {
        return nowNs - Math.max(lastArrivalNs, lastAnswerNs) > 2 * StreamSender.IDLE_TIMEOUT_NS && !hasQueuedCalls();
    }

    private boolean hasQueuedCalls() {
        return highWindow.hasQueuedCalls() || normalWindow.hasQueuedCalls();
    }

    ByteWriter getReplies() {
        return replies;
    }

    CreditWindow getWindow(Priority priority) {
        return priority == Priority.HIGH ? highWindow : normalWindow;
    }

    /** Charges a frame of callCount calls to the sender's credit, and its time in transit to its timeout. */
    void recordArrival(CallFrame calls, int callCount, long nowNs) {
        lastArrivalNs = nowNs;
        unackedCallCount += callCount;
        if (calls.getSequence() != 0) {
            lastSequence = calls.getSequence();
        }
        long sendTimeNs = calls.getSendTimeNs();
        if (sendTimeNs != 0 && sendTimeNs >= creationNs && sendTimeNs < nowNs) {
            calls.deductTransitTime((int) Math.min(Integer.MAX_VALUE, (nowNs - sendTimeNs) / 1_000_000));
        }
        CreditWindow window = getWindow(calls.getPriority());
        if (!window.addCalls(callCount, nowNs)) {
            connection.pauseReading(Math.min(MAX_READ_PAUSE_NS, window.estimateDelayNs()));
        }
    }

    StreamStatus issueStatus(boolean busy, boolean overloaded, long intervalNs, long serviceDurationNs, long nowNs) {
        unackedCallCount = 0;
        lastAnswerNs = nowNs;
        creditWithheld = hasQueuedCalls();
        int normalCredit = normalWindow.issueCredit(serviceDurationNs, nowNs);
        return new StreamStatus(
                busy || creditWithheld,
                overloaded,
                lastSequence,
                highWindow.issueCredit(serviceDurationNs, nowNs),
                normalCredit,
                backlogCallCount > 0 ? normalWindow.issueReserve(normalCredit) : 0,
                nowNs,
                (int) (intervalNs / 1000),
                (int) Math.min(Integer.MAX_VALUE, serviceDurationNs / 1_000_000));
    }

    void sendAnswer(int shardId, StreamStatus status) {
        ByteWriter header = new ByteWriter(ReplyFrame.HEADER_BYTES);
        ReplyFrame.writeHeader(header, shardId, status);
        byte[] bytes = Arrays.copyOf(header.getArray(), ReplyFrame.HEADER_BYTES + replies.getLength());
        System.arraycopy(replies.getArray(), 0, bytes, ReplyFrame.HEADER_BYTES, replies.getLength());
        replies.clear();
        if (replies.getArray().length > MAX_RETAINED_REPLY_BYTES) {
            replies = new ByteWriter();
        }
        connection.sendFrame(bytes);
    }
}
