package io.hotshard.bench.measurement;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;

/** Counters and histograms of microseconds, both indexed by enum constants. Tallies of one shape can be merged. */
public final class Tally {
    /** The counters of a period. */
    public enum Counter {
        DECISIONS,
        STATE_CHANGES,
        PAID_ORDERS,
        CROSS_SHARD_ORDERS,
        /** Paid orders whose purchase was scheduled before the fault began, whenever it was answered. */
        PRE_FAULT_ORDERS,
        PRE_FAULT_CROSS_SHARD_ORDERS,
        HOT_RESULTS,
        HOT_ERRORS,
        BACKGROUND_RESULTS,
        BACKGROUND_WRITES,
        BACKGROUND_OK_WRITES,
        BACKGROUND_ERRORS,
        /** The steal time of all CPUs of the generators' machines. */
        STEAL_MS
    }

    /** The histograms of a period. A function's tally has only the first. */
    public enum Latency {
        /** Every result of the hot traffic, or of the function. */
        RESULT,
        PAID,
        REJECTED,
        /** The hot traffic's results of functions with HIGH priority. */
        HIGH_PRIORITY,
        /** The time between two paid orders of one client. */
        CLIENT_GAP,
        BACKGROUND,
        /** From the scheduled send time to the call of the client. */
        SEND_LAG
    }

    private static final long MAX_LATENCY_US = 600_000_000;
    private static final int SIGNIFICANT_DIGITS = 2;

    private final long[] counts;
    private final Histogram[] histograms;

    Tally(int counterCount, int histogramCount) {
        counts = new long[counterCount];
        histograms = new Histogram[histogramCount];
        Arrays.setAll(histograms, index -> new Histogram(MAX_LATENCY_US, SIGNIFICANT_DIGITS));
    }

    public static Tally createPeriodTally() {
        return new Tally(Counter.values().length, Latency.values().length);
    }

    public long getCount(Enum<?> counter) {
        return counts[counter.ordinal()];
    }

    public Histogram getHistogram(Latency latency) {
        return histograms[latency.ordinal()];
    }

    public double getPercentileMs(Latency latency, double percentile) {
        return getHistogram(latency).getValueAtPercentile(percentile) / 1_000.0;
    }

    void incrementCount(Enum<?> counter) {
        counts[counter.ordinal()]++;
    }

    void addCount(Enum<?> counter, long amount) {
        counts[counter.ordinal()] += amount;
    }

    void incrementCountIf(boolean condition, Enum<?> counter) {
        counts[counter.ordinal()] += condition ? 1 : 0;
    }

    void recordLatency(Latency latency, long latencyUs) {
        getHistogram(latency).recordValue(Math.clamp(latencyUs, 0, MAX_LATENCY_US));
    }

    public void mergeFrom(Tally other) {
        Arrays.setAll(counts, index -> counts[index] + other.counts[index]);
        for (int index = 0; index < histograms.length; index++) {
            histograms[index].add(other.histograms[index]);
        }
    }

    public void writeTo(DataOutput output) throws IOException {
        for (long count : counts) {
            output.writeLong(count);
        }
        for (Histogram histogram : histograms) {
            writeHistogram(histogram, output);
        }
    }

    public void mergeFrom(DataInput input) throws IOException {
        mergeFrom(input, false);
    }

    /** With isFirstRelease, a period's tally in input lacks STEAL_MS, HIGH_PRIORITY and CLIENT_GAP. */
    void mergeFrom(DataInput input, boolean isFirstRelease) throws IOException {
        boolean isFirstReleasePeriod = isFirstRelease && histograms.length == Latency.values().length;
        int counterCount = isFirstReleasePeriod ? Counter.STEAL_MS.ordinal() : counts.length;
        for (int index = 0; index < counterCount; index++) {
            counts[index] += input.readLong();
        }
        for (int index = 0; index < histograms.length; index++) {
            boolean isAbsent = isFirstReleasePeriod
                    && (index == Latency.HIGH_PRIORITY.ordinal() || index == Latency.CLIENT_GAP.ordinal());
            if (!isAbsent) {
                histograms[index].add(readHistogram(input));
            }
        }
    }

    static void writeHistogram(AbstractHistogram histogram, DataOutput output) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int length = histogram.encodeIntoByteBuffer(buffer);
        output.writeInt(length);
        output.write(buffer.array(), 0, length);
    }

    static Histogram readHistogram(DataInput input) throws IOException {
        byte[] encoded = new byte[input.readInt()];
        input.readFully(encoded);
        return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(encoded), MAX_LATENCY_US);
    }
}
