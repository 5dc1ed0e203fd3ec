package io.hotshard.transport;

import io.hotshard.api.Priority;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.StreamStatus;
import java.util.ArrayDeque;

/**
 * The sending half of a stream of calls to one shard. It decides when the next burst of frames may leave, and how many
 * calls it may hold. A busy receiver has one unanswered burst at a time, so the slower it answers, the fewer and larger
 * the frames that it gets. A client's HIGH calls can add bursts. See journal/design/streams.md.
 */
public final class StreamSender {
    /** The calls of each priority that may be sent before the first answer. */
    public static final int INITIAL_CREDIT = 1024;

    /** A shorter interval of a receiver shows that packets are cheap, so its frames do not wait for those of other shards. */
    public static final long MIN_SHARED_INTERVAL_NS = 4_000_000;

    /** After this long a burst or its answer may be lost, and another burst leaves. */
    static final long ANSWER_TIMEOUT_NS = 250_000_000;

    /** A sender without credit asks for it, and reports its backlog, this often. */
    static final long PROBE_INTERVAL_NS = 80_000_000;

    /** An unused stream starts again after this long, which is before its receiver discards it. */
    static final long IDLE_TIMEOUT_NS = 5_000_000_000L;

    /** The receiver's clock is assumed to lose at most one part in this many against the sender's. */
    private static final int CLOCK_DRIFT_DIVISOR = 64;

    private static final StreamStatus INITIAL_STATUS =
            new StreamStatus(false, false, 0, INITIAL_CREDIT, INITIAL_CREDIT, 0, 0, 0, 0);

    private record SentFrame(int sequence, int burstNumber, long timeNs, Priority priority, int callCount) {}

    private final ArrayDeque<SentFrame> unackedFrames = new ArrayDeque<>(2);
    private final int[] unackedCallCountsByPriority = new int[Priority.values().length];
    private StreamStatus status = INITIAL_STATUS;
    private long statusArrivalNs;
    /** A lower bound for the receiver's monotonic time less the sender's. */
    private long clockOffsetNs;

    private int lastSequence;
    /** An acknowledgement below this is reordered, or belongs to an earlier destination. */
    private int minAckedSequence = 1;

    private int burstNumber;
    private long burstTimeNs;

    public int countUnackedFrames() {
        return unackedFrames.size();
    }

    public boolean isReceiverBusy() {
        return status.busy();
    }

    /**
     * Returns the earliest time of the next burst. A receiver that is not busy may be distant, so bursts to it overlap,
     * at intervals that grow with their number. The first interval is a little longer than the receiver's, so that its
     * answer usually comes first. Until the first answer they double, since many clients may have started at the same time.
     */
    public long getSendTimeNs() {
        SentFrame oldest = unackedFrames.peek();
        if (oldest == null) {
            return Long.MIN_VALUE;
        }
        long intervalNs = status.intervalUs() * 1000L;
        long delayNs = hasStatus()
                ? intervalNs * (burstNumber - oldest.burstNumber() + 1) + intervalNs / 4
                : burstTimeNs - oldest.timeNs();
        return burstTimeNs + (status.busy() ? ANSWER_TIMEOUT_NS : Math.min(delayNs, ANSWER_TIMEOUT_NS));
    }

    /**
     * Returns the same for a burst with HIGH calls. It may overlap unanswered bursts to a busy receiver, so those calls
     * do not wait for a round of its answers. The first overlap has no delay, and each further one waits an interval longer.
     */
    public long getHighPrioritySendTimeNs() {
        SentFrame oldest = unackedFrames.peek();
        if (oldest == null || !status.busy()) {
            return getSendTimeNs();
        }
        long delayNs = status.intervalUs() * 1000L * (burstNumber - oldest.burstNumber());
        return burstTimeNs + Math.min(delayNs, ANSWER_TIMEOUT_NS);
    }

    /** Returns when a sender that has calls but no credit must send an empty frame, to have the credit repeated. */
    public long getProbeTimeNs() {
        return burstTimeNs + (unackedFrames.isEmpty() ? PROBE_INTERVAL_NS : ANSWER_TIMEOUT_NS);
    }

    /** Returns the number of calls of priority that may be sent. */
    public int getCredit(Priority priority) {
        return Math.max(0, status.getCredit(priority) - unackedCallCountsByPriority[priority.ordinal()]);
    }

    /** Returns the same for calls whose partitions have no backlog. */
    public int getCreditWithReserve(Priority priority) {
        int reserve = priority == Priority.NORMAL ? status.reserveCredit() : 0;
        return Math.max(0, status.getCredit(priority) + reserve - unackedCallCountsByPriority[priority.ordinal()]);
    }

    /** Returns the last status since {@link #reset}. */
    public StreamStatus getStatus() {
        return status;
    }

    /** Starts a group of frames that leave together. */
    public void beginBurst(long nowNs) {
        if (unackedFrames.isEmpty() && nowNs - statusArrivalNs > IDLE_TIMEOUT_NS) {
            reset();
        }
        burstNumber++;
        burstTimeNs = nowNs;
    }

    /** Makes a CALLS frame with callCount calls the next one of this stream. See {@link CallFrame}. */
    public void stampFrame(byte[] frame, Priority priority, int callCount, int backlogCallCount, int refusedCallCount) {
        lastSequence += lastSequence == -1 ? 2 : 1;
        unackedFrames.add(new SentFrame(lastSequence, burstNumber, burstTimeNs, priority, callCount));
        unackedCallCountsByPriority[priority.ordinal()] += callCount;
        CallFrame.setStreamFields(
                frame, lastSequence, hasStatus() ? burstTimeNs + clockOffsetNs : 0, backlogCallCount, refusedCallCount);
    }

    /** Takes the status of a REPLIES frame from the current destination. */
    public void receiveStatus(StreamStatus newStatus, long nowNs) {
        if (newStatus.ackedSequence() == 0) {
            reset();
        } else if (newStatus.ackedSequence() - minAckedSequence >= 0) {
            // The answer that was delayed least gives the best bound.
            long offsetNs = newStatus.timeNs() - nowNs;
            long agedOffsetNs = clockOffsetNs - (nowNs - statusArrivalNs) / CLOCK_DRIFT_DIVISOR;
            clockOffsetNs = hasStatus() ? Math.max(offsetNs, agedOffsetNs) : offsetNs;
            status = newStatus;
            statusArrivalNs = nowNs;
            minAckedSequence = newStatus.ackedSequence();
            removeFramesThrough(minAckedSequence);
        }
    }

    /** Starts again, for another destination or connection. */
    public void reset() {
        removeFramesThrough(lastSequence);
        minAckedSequence = lastSequence + 1;
        status = INITIAL_STATUS;
    }

    private boolean hasStatus() {
        return status.ackedSequence() != 0;
    }

    private void removeFramesThrough(int sequence) {
        while (!unackedFrames.isEmpty() && sequence - unackedFrames.getFirst().sequence() >= 0) {
            SentFrame frame = unackedFrames.removeFirst();
            unackedCallCountsByPriority[frame.priority().ordinal()] -= frame.callCount();
        }
    }
}
