package io.hotshard.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.protocol.ReadLimits;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader that serves 20,000 calls in each period, of one writer and one reader, in proportion to their demands. */
final class ReadLimiterTest {
    private static final long PERIOD_NS = 100_000_000;
    private static final int CAPACITY = 20_000;

    private final ReadLimiter limiter = new ReadLimiter();
    private final InboundStream<StreamConnection> writer = new InboundStream<>(null, 0);
    private final InboundStream<StreamConnection> reader = new InboundStream<>(null, 0);
    private ReadLimits limits = ReadLimits.NONE;
    private long nowNs;

    @Test
    void leavesWritesTheirRateUnderFloodOfReadsAndThenLiftsLimit() {
        servePeriods(10, 4_000, 200_000);
        double servedFraction = servePeriods(100, 4_000, 200_000);
        assertTrue(servedFraction > 0.9, "servedFraction=" + servedFraction);
        assertTrue(limits.maxReadsPerSecond() > 80_000, limits.toString());

        servePeriods(5, 4_000, 1_000);
        assertEquals(0, limits.maxReadsPerSecond());
    }

    @Test
    void limitsNoReadsWithoutWritesOrWithoutBacklogOrWhenWritesCauseIt() {
        for (int[] demand : new int[][] {{0, 200_000}, {1_000, 18_000}, {100_000, 50_000}}) {
            servePeriods(20, demand[0], demand[1]);
            assertEquals(0, limits.maxReadsPerSecond());
        }
    }

    @Test
    void countsOnlyRecentReadersOfLargeResults() {
        reader.lastLargeReplyNs = nowNs;
        servePeriods(10, 4_000, 10);
        assertEquals(new ReadLimits(40_000, 1, 0), limits);
        servePeriods(20, 4_000, 10);
        assertEquals(0, limits.largeReaderCount());
    }

    /** Returns the fraction of the writes that were served. */
    private double servePeriods(int periodCount, int writeCount, int offeredReadCount) {
        double servedFraction = 0;
        for (int period = 0; period < periodCount; period++) {
            int maxReadCount = limits.maxReadsPerSecond() == 0 ? Integer.MAX_VALUE : limits.maxReadsPerSecond() / 10;
            int readCount = Math.min(offeredReadCount, maxReadCount);
            double fraction = Math.min(1, (double) CAPACITY / (writeCount + readCount));
            writer.servedWriteCount = (int) (writeCount * fraction);
            reader.servedReadCount = (int) (readCount * fraction);
            servedFraction += fraction / periodCount;
            nowNs += PERIOD_NS;
            writer.totalWriteWaitNs = fraction < 1 ? writer.servedWriteCount * CreditWindow.TARGET_DELAY_NS : 0;
            limits = limiter.computeLimits(List.of(writer, reader), PERIOD_NS, nowNs);
        }
        return servedFraction;
    }
}
