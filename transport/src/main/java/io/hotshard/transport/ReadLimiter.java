package io.hotshard.transport;

import io.hotshard.protocol.ReadLimits;
import java.util.Collection;

/**
 * Derives a leader's {@link ReadLimits} from the calls that it has served. While writes wait in a queue that serves mostly
 * reads, it lowers the rate of the busiest readers. Otherwise it raises that limit again.
 */
final class ReadLimiter {
    /** Fewer writes get their turns in the fair queues. */
    private static final int MIN_PROTECTED_WRITES_PER_SECOND = 1_000;

    /** Credits keep the queue of a saturated leader at several times this delay. */
    private static final long MAX_MEAN_WRITE_WAIT_NS = 5_000_000;

    private static final int MIN_READS_PER_SECOND = 500;
    private static final double DECREASE_FACTOR = 0.7;
    private static final double INCREASE_FACTOR = 1.1;
    /** A limit that is this far above the busiest reader's rate ends. */
    private static final int MAX_UNUSED_FACTOR = 8;
    /** The rate of writes falls slowly, so that a stall lifts no limit. */
    private static final double WRITE_RATE_DECAY_PER_SECOND = 0.3;
    /** Longer than the time between two large reads of a sender that the budget limits. */
    private static final long LARGE_READER_TIMEOUT_NS = 2_000_000_000;

    private double writesPerSecond;
    private double maxReadsPerSecond;
    private boolean hadReadBacklog;

    /** Ends a period of durationNs, and resets the counts of streams. */
    ReadLimits computeLimits(Collection<? extends InboundStream<?>> streams, long durationNs, long nowNs) {
        long writeCount = 0;
        long totalWriteWaitNs = 0;
        long readCount = 0;
        int maxReadCount = 0;
        int largeReaderCount = 0;
        for (InboundStream<?> stream : streams) {
            writeCount += stream.servedWriteCount;
            totalWriteWaitNs += stream.totalWriteWaitNs;
            readCount += stream.servedReadCount;
            maxReadCount = Math.max(maxReadCount, stream.servedReadCount);
            largeReaderCount += stream.lastLargeReplyNs > nowNs - LARGE_READER_TIMEOUT_NS ? 1 : 0;
            stream.servedWriteCount = 0;
            stream.totalWriteWaitNs = 0;
            stream.servedReadCount = 0;
        }
        double periodsPerSecond = 1e9 / durationNs;
        writesPerSecond = Math.max(
                writeCount * periodsPerSecond,
                writesPerSecond * Math.pow(WRITE_RATE_DECAY_PER_SECOND, durationNs / 1e9));
        boolean hasReadBacklog = writesPerSecond >= MIN_PROTECTED_WRITES_PER_SECOND
                && readCount > 2 * writeCount
                && totalWriteWaitNs > writeCount * MAX_MEAN_WRITE_WAIT_NS;
        adaptReadLimit(hasReadBacklog, maxReadCount * periodsPerSecond);
        return new ReadLimits((int) writesPerSecond, largeReaderCount, (int) maxReadsPerSecond);
    }

    /** A stall leaves a backlog in one period, so only a second one starts a limit. */
    private void adaptReadLimit(boolean hasReadBacklog, double busiestReadsPerSecond) {
        if (hasReadBacklog && (hadReadBacklog || maxReadsPerSecond > 0)) {
            double rate =
                    maxReadsPerSecond > 0 ? Math.min(maxReadsPerSecond, busiestReadsPerSecond) : busiestReadsPerSecond;
            maxReadsPerSecond = Math.max(MIN_READS_PER_SECOND, DECREASE_FACTOR * rate);
        } else if (maxReadsPerSecond > MAX_UNUSED_FACTOR * Math.max(MIN_READS_PER_SECOND, busiestReadsPerSecond)) {
            maxReadsPerSecond = 0;
        } else {
            maxReadsPerSecond *= INCREASE_FACTOR;
        }
        hadReadBacklog = hasReadBacklog;
    }
}
