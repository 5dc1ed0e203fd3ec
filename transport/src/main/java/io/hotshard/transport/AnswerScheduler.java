package io.hotshard.transport;

import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.ReadLimits;

/**
 * Decides when each stream is answered. Replies leave as soon as they are released. An acknowledgement, a credit or a
 * refusal waits for the next commit, to share its packet, but only for ACK_DELAY_NS or two intervals.
 *
 * <p>An answer costs a packet, and the sender's next burst another. So answers are limited to ANSWERS_PER_INTERVAL, and
 * any more streams are answered round-robin, which bounds the packets in both directions without delaying a commit.
 * Every second answer goes to a stream with a HIGH reply, if there is one, so a round takes at most twice as long.
 */
final class AnswerScheduler {
    static final long ACK_DELAY_NS = 10_000_000;

    /** For a sender that does not wait for the answer. It is half the time after which that probes the replicas. */
    static final long MAX_UNAWAITED_ACK_DELAY_NS = 50_000_000;

    static final int ANSWERS_PER_INTERVAL = 64;
    /** Packets take their CPU time from the executor, so a backlog lowers their rate, by up to this factor. */
    private static final int MAX_SLOWDOWN = 4;
    /** The smallest machine sends this often without stalls. */
    private static final long MAX_SPACING_NS = 150_000;
    /** The unused answers of this period remain available, so that only a sustained rate is limited. */
    private static final long MAX_SAVED_NS = 100_000_000;
    /** So many replies fill their packets, and gain nothing by waiting. */
    private static final int FULL_ANSWER_BYTES = 64 * 1024;

    /** A larger limit of all streams gains nothing. */
    private static final int MAX_USEFUL_TOTAL_BYTES = 24 * 1024 * 1024;

    private final int shardId;
    private final ServiceTimer serviceTimer;
    private final StreamList dueStreams = new StreamList();
    /** The due streams that have a reply to a HIGH call. */
    private final StreamList highPriorityStreams = new StreamList();

    private final StreamList fullStreams = new StreamList();
    private final StreamList streamsAwaitingCommit = new StreamList();
    // Both are in the order of their deadlines, and no stream is in both.
    private final StreamList streamsAwaitingDeadline = new StreamList();
    private final StreamList streamsAwaitingReply = new StreamList();

    private HistoryPosition position = HistoryPosition.NONE;
    private ReadLimits readLimits = ReadLimits.NONE;
    private long intervalNs;
    private boolean overloaded;
    private long highPriorityOverloadEndNs = Long.MIN_VALUE;
    private boolean isHighPriorityTurn;
    private int streamCount;
    private int maxTotalBytes = MAX_USEFUL_TOTAL_BYTES;
    private int fullAnswerBytes;
    private int maxRetainedBytes;
    /** Each answer advances it by its share of the interval, and none leaves while it is in the future. */
    private long nextAnswerNs = Long.MIN_VALUE;
    /** Answers above the limit wait for the next commit or this time, since packets are cheaper in bursts. */
    private long nextBurstNs = Long.MIN_VALUE;

    AnswerScheduler(int shardId, ServiceTimer serviceTimer) {
        this.serviceTimer = serviceTimer;
        this.shardId = shardId;
        divideTotalBytes();
    }

    void setIntervalNs(long value) {
        intervalNs = value;
    }

    void setStreamCount(int value) {
        streamCount = value;
        divideTotalBytes();
    }

    void setMaxTotalBytes(long value) {
        int newBytes = (int) Math.min(MAX_USEFUL_TOTAL_BYTES, value);
        if (newBytes != maxTotalBytes) {
            maxTotalBytes = newBytes;
            divideTotalBytes();
        }
    }

    /** A shard can have 10,000 streams. Each gets an equal part: two thirds for delayed replies, and one for its array. */
    private void divideTotalBytes() {
        maxRetainedBytes = maxTotalBytes / 3 / Math.max(1, streamCount);
        fullAnswerBytes = Math.min(FULL_ANSWER_BYTES, 2 * maxRetainedBytes);
    }

    void setPosition(HistoryPosition value) {
        if (value.isInSameTerm(position) ? value.isAfter(position) : !value.equals(HistoryPosition.NONE)) {
            position = value;
        }
    }

    void setReadLimits(ReadLimits value) {
        readLimits = value;
    }

    void setOverloaded(boolean value) {
        overloaded = value;
    }

    void setHighPriorityOverloadEndNs(long value) {
        highPriorityOverloadEndNs = value;
    }

    void scheduleNow(InboundStream<?> stream) {
        dueStreams.addNode(stream.dueNode);
        if (stream.getReplies().getLength() >= fullAnswerBytes) {
            fullStreams.addNode(stream.fullNode);
        }
    }

    void scheduleWithHighPriority(InboundStream<?> stream) {
        scheduleNow(stream);
        highPriorityStreams.addNode(stream.highPriorityNode);
    }

    void scheduleAtCommit(InboundStream<?> stream, long nowNs) {
        streamsAwaitingCommit.addNode(stream.commitNode);
        scheduleAtDeadline(stream, nowNs);
    }

    void scheduleAtDeadline(InboundStream<?> stream, long nowNs) {
        if (streamsAwaitingDeadline.addNode(stream.deadlineNode)) {
            streamsAwaitingReply.removeNode(stream.replyNode);
            stream.answerDeadlineNs =
                    nowNs + Math.max(ACK_DELAY_NS, Math.min(2 * intervalNs, CreditWindow.TARGET_DELAY_NS));
        }
    }

    /** Lets the next reply carry the acknowledgement. Otherwise a slow shard would send two packets for each call. */
    void scheduleWithReply(InboundStream<?> stream, long nowNs) {
        if (stream.answerDeadlineNs == Long.MAX_VALUE) {
            streamsAwaitingReply.addNode(stream.replyNode);
            stream.answerDeadlineNs = nowNs + MAX_UNAWAITED_ACK_DELAY_NS;
        }
    }

    void handleCommit() {
        nextBurstNs = Long.MIN_VALUE;
        while (!streamsAwaitingCommit.isEmpty()) {
            scheduleNow(streamsAwaitingCommit.removeFirstStream());
        }
    }

    /** Sends the answers that are due, and returns when to call it again. */
    long sendDueAnswers(long nowNs) {
        expireDeadlines(nowNs);
        while (!fullStreams.isEmpty()) {
            sendAnswer(fullStreams.removeFirstStream(), false, nowNs);
        }
        if (nowNs >= nextBurstNs) {
            sendBurst(nowNs);
        }
        return dueStreams.isEmpty() ? getNextDeadlineNs() : nextBurstNs;
    }

    void sendAllAnswers(long nowNs) {
        expireDeadlines(nowNs + MAX_UNAWAITED_ACK_DELAY_NS);
        while (!dueStreams.isEmpty()) {
            sendAnswer(dueStreams.removeFirstStream(), false, nowNs);
        }
    }

    private void sendBurst(long nowNs) {
        nextAnswerNs = Math.max(nextAnswerNs, nowNs - MAX_SAVED_NS);
        long spacingNs = computeSpacingNs(nowNs);
        boolean limited = nextAnswerNs + dueStreams.getStreamCount() * spacingNs > nowNs;
        for (; !dueStreams.isEmpty() && nextAnswerNs <= nowNs; nextAnswerNs += spacingNs) {
            isHighPriorityTurn = limited && !isHighPriorityTurn && !highPriorityStreams.isEmpty();
            sendAnswer((isHighPriorityTurn ? highPriorityStreams : dueStreams).getFirstStream(), limited, nowNs);
        }
        if (!dueStreams.isEmpty()) {
            nextBurstNs = Math.max(nextAnswerNs, nowNs + intervalNs);
        }
    }

    private long computeSpacingNs(long nowNs) {
        long slowdown = 1 + serviceTimer.getBacklogDurationNs(nowNs) / ACK_DELAY_NS;
        return Math.min(MAX_SPACING_NS, intervalNs / ANSWERS_PER_INTERVAL * Math.min(MAX_SLOWDOWN, slowdown));
    }

    private void expireDeadlines(long timeNs) {
        while (getFirstDeadlineNs(streamsAwaitingDeadline) <= timeNs) {
            scheduleNow(streamsAwaitingDeadline.removeFirstStream());
        }
        while (getFirstDeadlineNs(streamsAwaitingReply) <= timeNs) {
            scheduleNow(streamsAwaitingReply.removeFirstStream());
        }
    }

    private long getNextDeadlineNs() {
        return Math.min(getFirstDeadlineNs(streamsAwaitingDeadline), getFirstDeadlineNs(streamsAwaitingReply));
    }

    private static long getFirstDeadlineNs(StreamList streams) {
        return streams.isEmpty() ? Long.MAX_VALUE : streams.getFirstStream().answerDeadlineNs;
    }

    private void sendAnswer(InboundStream<?> stream, boolean busy, long nowNs) {
        dueStreams.removeNode(stream.dueNode);
        highPriorityStreams.removeNode(stream.highPriorityNode);
        fullStreams.removeNode(stream.fullNode);
        streamsAwaitingCommit.removeNode(stream.commitNode);
        streamsAwaitingDeadline.removeNode(stream.deadlineNode);
        streamsAwaitingReply.removeNode(stream.replyNode);
        stream.answerDeadlineNs = Long.MAX_VALUE;
        stream.sendAnswer(
                shardId,
                stream.issueStatus(
                        busy,
                        overloaded,
                        nowNs < highPriorityOverloadEndNs,
                        intervalNs,
                        serviceTimer.getServiceDurationNs(nowNs),
                        readLimits,
                        nowNs),
                position,
                maxRetainedBytes);
    }
}
