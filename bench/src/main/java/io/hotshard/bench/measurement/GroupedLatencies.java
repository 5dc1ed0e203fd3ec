package io.hotshard.bench.measurement;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.agrona.collections.Int2ObjectHashMap;

/** Times in microseconds by a key, such as a shard ID. Only a key's first value allocates. */
public final class GroupedLatencies {
    /** With one significant digit, this range takes 2 KB for each key, at an error of up to 6%. */
    private static final long RESOLUTION_US = 128;

    private static final long MAX_LATENCY_US = 60_000_000;

    private final Int2ObjectHashMap<Histogram> histogramsByKey = new Int2ObjectHashMap<>();

    public void recordLatency(int key, long latencyUs) {
        getHistogram(key).recordValue(Math.clamp(latencyUs, 0, MAX_LATENCY_US));
    }

    public Histogram mergeGroups(List<Integer> keys) {
        Histogram sum = createHistogram();
        keys.forEach(key -> sum.add(getHistogram(key)));
        return sum;
    }

    void mergeFrom(GroupedLatencies other) {
        other.histogramsByKey.forEach((key, histogram) -> getHistogram(key).add(histogram));
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeInt(histogramsByKey.size());
        for (int key : histogramsByKey.keySet()) {
            output.writeInt(key);
            Tally.writeHistogram(getHistogram(key), output);
        }
    }

    public void mergeFrom(DataInput input) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            getHistogram(input.readInt()).add(Tally.readHistogram(input));
        }
    }

    private Histogram getHistogram(int key) {
        return histogramsByKey.computeIfAbsent(key, _ -> createHistogram());
    }

    private static Histogram createHistogram() {
        return new Histogram(RESOLUTION_US, MAX_LATENCY_US, 1);
    }
}
