package io.hotshard.transport;

import io.hotshard.api.Priority;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.ReadLimits;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.protocol.StreamStatus;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The receiving half of all streams of calls to one shard, at its leader or at a relay. It queues calls in undecoded
 * frames, and answers each sender with replies, an acknowledgement and credit. Credits bound the queueing delay, so any
 * further backlog stays at the senders.
 *
 * <p>Quanta are divided at three levels: between priorities here, between partitions in {@link PriorityQueues}, and
 * between connections in {@link FairQueue}. See journal/design/streams.md and journal/design/admission.md.
 */
public final class StreamReceiver<C extends StreamConnection> {
    /** High priority gets most quanta, but not all. */
    private static final int HIGH_PRIORITY_QUANTA = 8;

    /** A new leader ignores priorities for this long. The retries that it gets have already waited through an outage. */
    private static final long ARRIVAL_ORDER_PERIOD_NS = 500_000_000;

    /** A HIGH queue that has not been empty for this long is overloaded. Stalls and their backlogs are shorter. */
    private static final long MAX_HIGH_PRIORITY_BACKLOG_NS = 300_000_000;

    /** The queue can be empty between two bursts of an overload, so that state lasts this much longer. */
    private static final long HIGH_PRIORITY_OVERLOAD_HOLD_NS = 5_000_000_000L;

    private static final long SWEEP_INTERVAL_NS = 100_000_000;

    /** Tests and the simulator enable assertions, and a node does not. */
    private static final boolean CHECKS_INVARIANTS = StreamReceiver.class.desiredAssertionStatus();

    private final IntPredicate isHighPriority;
    private final ServiceTimer serviceTimer = new ServiceTimer();
    private final BacklogMonitor backlogMonitor = new BacklogMonitor();
    private final ReadLimiter readLimiter = new ReadLimiter();
    private final AnswerScheduler answers;
    private final QueueTotals totals;
    private final PriorityQueues<C> highPriority;
    private final PriorityQueues<C> normalPriority;
    private final IdentityHashMap<C, InboundStream<C>> streamsByConnection = new IdentityHashMap<>();
    private int consecutiveHighPriorityQuanta;
    private long senderBacklogCallCount;
    private boolean leaderOverloaded;
    private boolean isRelay;
    private long highPriorityBacklogStartNs;
    private long lastSweepNs;
    private long arrivalOrderEndNs = Long.MIN_VALUE;

    /** isHighPriority tests a function ID. */
    public StreamReceiver(int shardId, long maxQueuedBytes, IntPredicate isHighPriority) {
        this.isHighPriority = isHighPriority;
        this.answers = new AnswerScheduler(shardId, serviceTimer);
        this.totals = new QueueTotals(maxQueuedBytes, answers);
        this.highPriority = new PriorityQueues<>(totals);
        this.normalPriority = new PriorityQueues<>(totals);
    }

    public boolean isEmpty() {
        return totals.queuedCallCount == 0;
    }

    public boolean hasCalls(Priority priority) {
        return !getQueues(priority).isEmpty();
    }

    public int getStreamCount() {
        return streamsByConnection.size();
    }

    public int getQueuedCallCount() {
        return totals.queuedCallCount;
    }

    /** Returns the queued calls plus those that wait for credit at the senders, as they last reported. */
    public int getBacklogCallCount() {
        return (int) Math.min(Integer.MAX_VALUE, totals.queuedCallCount + senderBacklogCallCount);
    }

    /** Includes the refusals that the senders have reported. */
    public long getRefusedCallCount() {
        return totals.refusedCallCount;
    }

    /** Calls that are already queued stay. */
    public void setMaxQueuedBytes(long maxQueuedBytes) {
        totals.maxQueuedBytes = maxQueuedBytes;
    }

    /** Bounds the replies that wait for their answer, together with the arrays that the streams keep for them. */
    public void setMaxAnswerBytes(long maxAnswerBytes) {
        answers.setMaxTotalBytes(maxAnswerBytes);
    }

    /** Sets the usual time between two commits. */
    public void setIntervalNs(long intervalNs) {
        answers.setIntervalNs(intervalNs);
    }

    /** Makes a relay pass on the leader's {@link StreamStatus#overloaded}. */
    public void setLeaderOverloaded(boolean value) {
        leaderOverloaded = value;
    }

    /** Makes a relay pass on the leader's limits, instead of computing its own. */
    public void setLeaderReadLimits(ReadLimits limits) {
        isRelay = true;
        answers.setReadLimits(limits);
    }

    /** Sets the committed position that answers carry. Any other term replaces it, since a restored shard can have a lower one. */
    public void setPosition(HistoryPosition position) {
        answers.setPosition(position);
    }

    public void startTerm(long nowNs) {
        arrivalOrderEndNs = nowNs + ARRIVAL_ORDER_PERIOD_NS;
        backlogMonitor.startTerm(nowNs);
    }

    /** Queues or refuses each call of frame. A malformed frame throws, and none of its calls is queued. */
    public void offerFrame(C connection, byte[] frame, long nowNs) {
        offerFrame(connection, new CallFrame(frame), nowNs);
    }

    /** Does the same for an unread frame, which a {@link CallHandler} then gets, unless it is refused or split. */
    public void offerFrame(C connection, CallFrame frame, long nowNs) {
        InboundStream<C> stream = ensureStream(connection, nowNs);
        QueuedFrame<C> queued = new QueuedFrame<>(stream, frame, nowNs);
        senderBacklogCallCount += stream.replaceBacklog(queued.calls.getBacklogCallCount());
        totals.refusedCallCount += Math.max(0, queued.calls.getRefusedCallCount());
        stream.recordArrival(queued.calls, queued.remainingCallCount, nowNs);
        if (queued.calls.getSequence() != 0) {
            scheduleAcknowledgement(stream, nowNs);
        }
        if (queued.remainingCallCount > 0) {
            boolean isPreferred = queued.calls.getPriority() == Priority.HIGH
                    && nowNs >= arrivalOrderEndNs
                    && hasOnlyHighPriorityCalls(frame);
            if (isPreferred && highPriority.isEmpty()) {
                highPriorityBacklogStartNs = nowNs;
            }
            (isPreferred ? highPriority : normalPriority).offerFrame(queued);
        }
    }

    /** Starts up to maxCallCount calls of one frame and returns their number, or refuses the frame and returns 1. */
    public int serveQuantum(int maxCallCount, long nowNs, CallHandler<C> handler) {
        return serveQuantum(selectPriority(), maxCallCount, nowNs, handler);
    }

    /** Does the same for a priority that {@link #hasCalls has calls}. */
    public int serveQuantum(Priority priority, int maxCallCount, long nowNs, CallHandler<C> handler) {
        int callCount = getQueues(priority).serveQuantum(maxCallCount, nowNs, handler);
        serviceTimer.recordQuantum(isEmpty(), nowNs);
        backlogMonitor.recordServedCalls(callCount);
        return callCount;
    }

    /** Adds a reply that is safe to reveal to connection's next answer. */
    public void addReply(C connection, int callId, byte[] reply, int offset, int length) {
        InboundStream<C> stream = ensureStream(connection, lastSweepNs);
        stream.addReply(callId, reply, offset, length);
        answers.scheduleNow(stream);
    }

    /** Does the same for any number of replies in the encoding of a {@link ReplyFrame}. */
    public void addEncodedReplies(C connection, byte[] replies, int offset, int length) {
        InboundStream<C> stream = ensureStream(connection, lastSweepNs);
        stream.addEncodedReplies(replies, offset, length);
        answers.scheduleNow(stream);
    }

    /** Reports that connection's next answer has a reply to a HIGH call, so it need not wait for a round of answers. */
    public void prioritizeAnswer(C connection) {
        answers.scheduleWithHighPriority(ensureStream(connection, lastSweepNs));
    }

    /** Reports a commit. The senders that await an acknowledgement or credit are answered with those that got replies. */
    public void releaseAnswers() {
        answers.handleCommit();
    }

    /** Sends the answers that are due. Returns when to call it again, or Long.MAX_VALUE. */
    public long poll(long nowNs) {
        if (!highPriority.isEmpty() && nowNs - highPriorityBacklogStartNs > MAX_HIGH_PRIORITY_BACKLOG_NS) {
            answers.setHighPriorityOverloadEndNs(nowNs + HIGH_PRIORITY_OVERLOAD_HOLD_NS);
        }
        long deadlineNs = answers.sendDueAnswers(nowNs);
        if (nowNs - lastSweepNs >= SWEEP_INTERVAL_NS) {
            updateReadLimits(nowNs);
            removeIdleState(nowNs);
            updateOverload(nowNs);
            if (CHECKS_INVARIANTS) {
                checkInvariants();
            }
        }
        return deadlineNs;
    }

    /** Answers every queued call with error, and sends all answers at once. */
    public void refuseAll(CallError error, long nowNs) {
        byte[] refusal = error.encodeReply();
        highPriority.refuseAll(refusal, nowNs);
        normalPriority.refuseAll(refusal, nowNs);
        answers.sendAllAnswers(nowNs);
    }

    /** A sender of a single call is unlikely to have another before the reply, which then saves a packet. */
    private void scheduleAcknowledgement(InboundStream<C> stream, long nowNs) {
        if (!stream.isAnswerAwaited()) {
            answers.scheduleWithReply(stream, nowNs);
        } else if (stream.getUnackedCallCount() > 1 || stream.getBacklogCallCount() > 0) {
            answers.scheduleAtCommit(stream, nowNs);
        } else {
            answers.scheduleAtDeadline(stream, nowNs);
        }
    }

    private boolean hasOnlyHighPriorityCalls(CallFrame frame) {
        int verifiedFunctionId = CallFrame.PROBE_FUNCTION_ID;
        for (CallFrame calls = new CallFrame(frame, 0);
                calls.hasNextCall();
                verifiedFunctionId = calls.getFunctionId()) {
            calls.readNextCall();
            if (calls.getFunctionId() != verifiedFunctionId && !isHighPriority.test(calls.getFunctionId())) {
                return false;
            }
        }
        return true;
    }

    private InboundStream<C> ensureStream(C connection, long nowNs) {
        InboundStream<C> stream = streamsByConnection.get(connection);
        if (stream == null) {
            stream = new InboundStream<>(connection, nowNs);
            streamsByConnection.put(connection, stream);
            answers.setStreamCount(streamsByConnection.size());
        }
        return stream;
    }

    private void removeIdleState(long nowNs) {
        lastSweepNs = nowNs;
        highPriority.removeEmptyQueues();
        normalPriority.removeEmptyQueues();
        for (InboundStream<C> stream : streamsByConnection.values()) {
            if (nowNs - stream.lastArrivalNs > StreamSender.ANSWER_TIMEOUT_NS) {
                senderBacklogCallCount += stream.replaceBacklog(0);
            }
        }
        streamsByConnection.values().removeIf(stream -> stream.isExpired(nowNs));
        answers.setStreamCount(streamsByConnection.size());
    }

    private void updateReadLimits(long nowNs) {
        if (!isRelay) {
            answers.setReadLimits(readLimiter.computeLimits(streamsByConnection.values(), nowNs - lastSweepNs, nowNs));
        }
    }

    private void updateOverload(long nowNs) {
        backlogMonitor.recordSample(
                getBacklogCallCount(), totals.refusedCallCount, serviceTimer.getServiceDurationNs(nowNs), nowNs);
        answers.setOverloaded(leaderOverloaded || backlogMonitor.isOverloaded(nowNs));
    }

    /** Asserts that the totals equal the sums over the queues, and over the streams. */
    private void checkInvariants() {
        highPriority.checkInvariants();
        normalPriority.checkInvariants();
        List<FairQueue<C>> queues = Stream.concat(highPriority.streamQueues(), normalPriority.streamQueues())
                .toList();
        assert totals.queuedCallCount
                                == queues.stream()
                                        .mapToInt(FairQueue::getQueuedCallCount)
                                        .sum()
                        && totals.queuedBytes
                                == queues.stream()
                                        .mapToLong(FairQueue::countQueuedBytes)
                                        .sum()
                : "the queues disagree with queuedCallCount=" + totals.queuedCallCount + " or queuedBytes="
                        + totals.queuedBytes;
        long streamCallCount = 0;
        long streamBacklogCallCount = 0;
        for (InboundStream<C> stream : streamsByConnection.values()) {
            streamCallCount += stream.getWindow(Priority.HIGH).getQueuedCallCount()
                    + stream.getWindow(Priority.NORMAL).getQueuedCallCount();
            streamBacklogCallCount += stream.getBacklogCallCount();
        }
        assert streamCallCount == totals.queuedCallCount && streamBacklogCallCount == senderBacklogCallCount
                : "the streams disagree with queuedCallCount=" + totals.queuedCallCount + " or senderBacklogCallCount="
                        + senderBacklogCallCount;
    }

    private PriorityQueues<C> getQueues(Priority priority) {
        return priority == Priority.HIGH ? highPriority : normalPriority;
    }

    private Priority selectPriority() {
        if (!highPriority.isEmpty()
                && (normalPriority.isEmpty() || consecutiveHighPriorityQuanta++ < HIGH_PRIORITY_QUANTA)) {
            return Priority.HIGH;
        }
        consecutiveHighPriorityQuanta = 0;
        return Priority.NORMAL;
    }
}
