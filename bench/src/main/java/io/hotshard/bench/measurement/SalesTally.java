package io.hotshard.bench.measurement;

import io.hotshard.bench.history.CallRecord;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.HdrHistogram.IntCountsHistogram;

/** The hot calls of one event or wallet shard in one period. It takes about 1 KB, at an error of up to 6% in latency. */
public final class SalesTally {
    private static final long RESOLUTION_US = 128;
    private static final long MAX_LATENCY_US = 60_000_000;

    private final IntCountsHistogram paidLatenciesUs = new IntCountsHistogram(RESOLUTION_US, MAX_LATENCY_US, 1);
    private long resultCount;
    private long errorCount;
    private long failedCheckoutCount;

    public long getResultCount() {
        return resultCount;
    }

    public long getErrorCount() {
        return errorCount;
    }

    public long getFailedCheckoutCount() {
        return failedCheckoutCount;
    }

    public long getPaidOrderCount() {
        return paidLatenciesUs.getTotalCount();
    }

    public double getPaidPercentileMs(double percentile) {
        return paidLatenciesUs.getValueAtPercentile(percentile) / 1e3;
    }

    public double getRefusedFraction() {
        return errorCount == 0 ? 0 : (double) errorCount / (errorCount + resultCount);
    }

    void recordCall(CallRecord call, boolean isFailedCheckout, long latencyUs) {
        if (call.status.isResult()) {
            resultCount++;
        } else {
            errorCount++;
        }
        if (isFailedCheckout) {
            failedCheckoutCount++;
        }
        if (call.isPaidOrder()) {
            paidLatenciesUs.recordValue(Math.clamp(latencyUs, 0, MAX_LATENCY_US));
        }
    }

    void mergeFrom(SalesTally other) {
        resultCount += other.resultCount;
        errorCount += other.errorCount;
        failedCheckoutCount += other.failedCheckoutCount;
        paidLatenciesUs.add(other.paidLatenciesUs);
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeLong(resultCount);
        output.writeLong(errorCount);
        output.writeLong(failedCheckoutCount);
        Tally.writeHistogram(paidLatenciesUs, output);
    }

    void mergeFrom(DataInput input) throws IOException {
        resultCount += input.readLong();
        errorCount += input.readLong();
        failedCheckoutCount += input.readLong();
        paidLatenciesUs.add(Tally.readHistogram(input));
    }
}
