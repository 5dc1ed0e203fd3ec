package io.hotshard.transport;

/**
 * The number of calls of one priority that one stream may have queued: as many as the queue would serve of it in
 * TARGET_DELAY_NS. The rate is measured only while the stream has calls waiting, so it is the capacity that is
 * available to the stream, and not its throughput. A call releases its credit when it leaves the queue, even if it is
 * then parked.
 */
final class CreditWindow {
    static final long TARGET_DELAY_NS = 25_000_000;
    /** The weight of earlier measurements, without which a quantum just after an answer opens the window wide. */
    private static final long HISTORY_NS = TARGET_DELAY_NS / 4;
    /** Added to every window, so that competing ones converge. Each stream queues this much beyond the target delay. */
    private static final int MIN_WINDOW_CALLS = 1;

    private static final int MAX_WINDOW_CALLS = 65_536;
    /** Bounds the queue of a sender that uses its reserve. A window varies about twofold between a stream's quanta. */
    private static final int MAX_QUEUED_WINDOWS = 4;

    private int windowCallCount = StreamSender.INITIAL_CREDIT;
    /** The calls that any credit so far still permits. A lower credit may not have reached the sender. */
    private long permittedCallCount = StreamSender.INITIAL_CREDIT;

    private int queuedCallCount;
    private int servedCallCount;
    private long waitStartNs;
    private long waitedNs;
    private long lastServiceDurationNs;
    private double sampledCallCount;
    private long sampledWaitNs;

    int getQueuedCallCount() {
        return queuedCallCount;
    }

    boolean hasQueuedCalls() {
        return queuedCallCount > 0;
    }

    /** Counts calls as queued, and returns whether the sender had credit for them. */
    boolean addCalls(int callCount, long nowNs) {
        if (queuedCallCount == 0) {
            waitStartNs = nowNs;
        }
        queuedCallCount += callCount;
        permittedCallCount -= callCount;
        return permittedCallCount >= 0;
    }

    void removeCalls(int callCount, boolean served, long nowNs) {
        accumulateWait(nowNs);
        queuedCallCount -= callCount;
        servedCallCount += served ? callCount : 0;
    }

    /** Returns how long the queued calls will take to be served. */
    long estimateDelayNs() {
        return queuedCallCount * TARGET_DELAY_NS / windowCallCount;
    }

    /** Ends a measurement, and returns the number of further calls that the sender may send. */
    int issueCredit(int minWindowCallCount, long serviceDurationNs, long nowNs) {
        accumulateWait(nowNs);
        // A window that has shrunk is reached gradually, since a sender without credit delays all its partitions.
        int minCredit = servedCallCount / 4;
        boolean starved = waitedNs > TARGET_DELAY_NS && serviceDurationNs > lastServiceDurationNs;
        lastServiceDurationNs = serviceDurationNs;
        if (servedCallCount > 0 || starved) {
            // A stall says nothing about the capacity.
            sampledWaitNs += Math.min(waitedNs, serviceDurationNs + HISTORY_NS);
            sampledCallCount += servedCallCount;
            servedCallCount = 0;
            waitedNs = 0;
            double callsPerNs = sampledCallCount / Math.max(1, sampledWaitNs);
            windowCallCount = (int) Math.min(MAX_WINDOW_CALLS, MIN_WINDOW_CALLS + callsPerNs * TARGET_DELAY_NS);
            if (sampledWaitNs > HISTORY_NS) {
                sampledWaitNs = HISTORY_NS;
                sampledCallCount = callsPerNs * HISTORY_NS;
            }
        }
        int credit = Math.max(minCredit, Math.max(windowCallCount, minWindowCallCount) - queuedCallCount);
        permitCalls(credit);
        return credit;
    }

    /**
     * Returns the number of calls that the sender may send beyond credit, for partitions without a backlog. They do not
     * queue behind its hot partitions here, so they should not wait for the credit that those hold.
     */
    int issueReserve(int credit) {
        int reserve = Math.max(0, Math.min(windowCallCount, MAX_QUEUED_WINDOWS * windowCallCount - queuedCallCount));
        permitCalls(credit + reserve);
        return reserve;
    }

    private void permitCalls(int callCount) {
        if (callCount > 0) {
            permittedCallCount = Math.max(permittedCallCount, callCount);
        }
    }

    private void accumulateWait(long nowNs) {
        if (queuedCallCount > 0 && nowNs > waitStartNs) {
            waitedNs += nowNs - waitStartNs;
            waitStartNs = nowNs;
        }
    }
}
