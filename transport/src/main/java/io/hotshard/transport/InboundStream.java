package io.hotshard.transport;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.ReadLimits;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.StreamStatus;
import java.util.ArrayDeque;
import java.util.Arrays;

/** What a receiver keeps of one sender: its position, its credits, and the replies that await the next answer. */
final class InboundStream<C extends StreamConnection> {
    /** A larger array is kept only while the answers fill a quarter of it. */
    private static final int MAX_UNDERUSED_ARRAY_BYTES = 32 * 1024;
    /** Leaves space in a frame for the replies of one more batch. */
    private static final int FULL_FRAME_BYTES = Frames.MAX_NODE_FRAME_BYTES / 8;

    /** Covers the HIGH calls of one client among many during a stall and the next round of answers. */
    private static final int MIN_HIGH_WINDOW_CALLS = 8;

    private static final long MAX_READ_PAUSE_NS = 1_000_000_000;

    private static final int DROPPED_RESULT_RETRY_DELAY_MS = 200;
    private static final byte[] RESULT_DROPPED = new CallError(
                    ErrorCode.OVERLOADED,
                    Outcome.UNKNOWN,
                    "the node dropped the result, because its clients have too many unread replies",
                    DROPPED_RESULT_RETRY_DELAY_MS,
                    Frames.NO_NODE,
                    0)
            .encodeReply();

    /** Each unacknowledged burst lengthens the sender's interval, so only a few calls may wait for their replies. */
    static final int MAX_UNAWAITED_CALL_COUNT = 4;

    final C connection;
    /** The arrival of the last frame, or else the creation of this stream. */
    long lastArrivalNs;
    /** The clients for which the sender relays. */
    int clientCount;
    /** When {@link AnswerScheduler} answers even without a commit, or Long.MAX_VALUE. */
    long answerDeadlineNs = Long.MAX_VALUE;
    /** When the sender last reported large results. */
    long lastLargeReplyNs = Long.MIN_VALUE;
    // The calls with and without a request ID, since ReadLimiter last reset these.
    int servedWriteCount;
    int servedReadCount;
    /** The sum of the times that those writes were queued. */
    long totalWriteWaitNs;
    // One for each list of AnswerScheduler.
    final StreamList.Node dueNode = new StreamList.Node(this);
    final StreamList.Node highPriorityNode = new StreamList.Node(this);
    final StreamList.Node fullNode = new StreamList.Node(this);
    final StreamList.Node commitNode = new StreamList.Node(this);
    final StreamList.Node deadlineNode = new StreamList.Node(this);
    final StreamList.Node replyNode = new StreamList.Node(this);

    private final long creationNs;
    private final CreditWindow highWindow = new CreditWindow();
    private final CreditWindow normalWindow = new CreditWindow();
    /** The next answer, whose header is written last. */
    private ByteWriter replies = createAnswer();

    /** The frames of the next answer that precede replies. */
    private final ArrayDeque<ByteWriter> fullFrames = new ArrayDeque<>(0);

    /** What the connection has reserved for the next answer. */
    private long reservedBytes;

    private long lastAnswerNs;
    private int lastSequence;
    private int backlogCallCount;
    private int unackedCallCount;

    /** With more unacknowledged calls, the sender may be waiting for an answer. */
    private int maxUnawaitedCallCount = 1;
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

    /** Returns whether the sender's next calls may be waiting for an answer. A frame without calls asks for one. */
    boolean isAnswerAwaited() {
        return backlogCallCount > 0 || unackedCallCount == 0 || unackedCallCount > maxUnawaitedCallCount;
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

    /** Replaces a large reply with an error if the connection has no memory for it. */
    void addReply(int callId, byte[] reply, int offset, int length) {
        if (tryReserveBytes(length)) {
            startFrameIfFull();
            ReplyFrame.writeReply(replies, callId, reply, offset, length);
        } else {
            ReplyFrame.writeReply(replies, callId, RESULT_DROPPED, RESULT_DROPPED.length);
        }
    }

    void addEncodedReplies(byte[] encodedReplies, int offset, int length) {
        if (tryReserveBytes(length)) {
            startFrameIfFull();
            replies.writeBytes(encodedReplies, offset, length);
            return;
        }
        for (ByteReader reader = new ByteReader(encodedReplies, offset, length); reader.hasRemaining(); ) {
            int callId = reader.readInt();
            int replyLength = reader.readLength();
            addReply(callId, encodedReplies, reader.skipBytes(replyLength), replyLength);
        }
    }

    private boolean tryReserveBytes(int byteCount) {
        if (byteCount <= ReplyFrame.MAX_SMALL_REPLY_BYTES) {
            return true;
        }
        boolean isReserved = connection.tryReserveBytes(byteCount);
        reservedBytes += isReserved ? byteCount : 0;
        return isReserved;
    }

    private void startFrameIfFull() {
        if (replies.getLength() >= FULL_FRAME_BYTES) {
            fullFrames.add(replies);
            replies = createAnswer();
        }
    }

    CreditWindow getWindow(Priority priority) {
        return priority == Priority.HIGH ? highWindow : normalWindow;
    }

    /** Charges a frame of callCount calls to the sender's credit, and its time in transit to its timeout. */
    void recordArrival(CallFrame calls, int callCount, long nowNs) {
        lastArrivalNs = nowNs;
        clientCount = calls.getClientCount();
        unackedCallCount += callCount;
        lastLargeReplyNs = CallFrame.getLargeReplyBytes(calls.getArray()) > 0 ? nowNs : lastLargeReplyNs;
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

    /** A relay gets one call for each client. It reports clientCount itself, so the limit is the credit of a new stream. */
    private int computeMinHighWindow() {
        return Math.max(MIN_HIGH_WINDOW_CALLS, Math.min(StreamSender.INITIAL_CREDIT, clientCount));
    }

    /** An overloaded priority has no minimum window, so that its backlog stays at the senders, which can shed it. */
    StreamStatus issueStatus(
            boolean busy,
            boolean overloaded,
            boolean isHighPriorityOverloaded,
            long intervalNs,
            long serviceDurationNs,
            ReadLimits readLimits,
            long nowNs) {
        unackedCallCount = 0;
        lastAnswerNs = nowNs;
        creditWithheld = hasQueuedCalls();
        int normalCredit = normalWindow.issueCredit(0, serviceDurationNs, nowNs);
        return new StreamStatus(
                busy || creditWithheld,
                overloaded,
                lastSequence,
                highWindow.issueCredit(isHighPriorityOverloaded ? 0 : computeMinHighWindow(), serviceDurationNs, nowNs),
                normalCredit,
                backlogCallCount > 0 ? normalWindow.issueReserve(normalCredit) : 0,
                nowNs,
                (int) (intervalNs / 1000),
                (int) Math.min(Integer.MAX_VALUE, serviceDurationNs / 1_000_000),
                readLimits);
    }

    /** Keeps an array of at most maxRetainedBytes for the next answer. */
    void sendAnswer(int shardId, StreamStatus status, HistoryPosition position, int maxRetainedBytes) {
        int minCredit = Math.min(status.highCredit(), status.normalCredit());
        maxUnawaitedCallCount =
                status.busy() || status.overloaded() ? 0 : Math.min(MAX_UNAWAITED_CALL_COUNT, minCredit / 2);
        while (!fullFrames.isEmpty()) {
            connection.sendFrame(takeFrame(fullFrames.removeFirst(), shardId, status, position));
        }
        byte[] frame = takeFrame(replies, shardId, status, position);
        if (replies.getArray().length
                > Math.min(maxRetainedBytes, Math.max(MAX_UNDERUSED_ARRAY_BYTES, 4 * frame.length))) {
            replies = createAnswer();
        }
        connection.sendFrame(frame);
        if (reservedBytes > 0) {
            connection.releaseReservedBytes(reservedBytes);
            reservedBytes = 0;
        }
    }

    /** Leaves only the header in answer. */
    private static byte[] takeFrame(ByteWriter answer, int shardId, StreamStatus status, HistoryPosition position) {
        int length = answer.getLength();
        answer.clear();
        ReplyFrame.writeHeader(answer, shardId, status, position);
        return Arrays.copyOf(answer.getArray(), length);
    }

    private static ByteWriter createAnswer() {
        ByteWriter answer = new ByteWriter();
        answer.reserveBytes(ReplyFrame.HEADER_BYTES);
        return answer;
    }
}
