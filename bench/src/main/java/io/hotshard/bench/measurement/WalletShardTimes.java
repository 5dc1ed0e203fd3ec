package io.hotshard.bench.measurement;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;

/** For each wallet shard, the milliseconds in which one of its fans paid for an order of the hot traffic. */
public final class WalletShardTimes {
    private final Int2ObjectHashMap<BitSet> millisecondsByShardId = new Int2ObjectHashMap<>();

    public void recordPaidOrder(int shardId, long nowUs) {
        getMilliseconds(shardId).set((int) (nowUs / 1_000));
    }

    /** Returns, by shard ID, the longest time without a paid order between fromMs and toMs. */
    SortedMap<Integer, Integer> findLongestGapsMs(int fromMs, int toMs) {
        SortedMap<Integer, Integer> gapsMs = new TreeMap<>();
        millisecondsByShardId.forEach((shardId, milliseconds) -> {
            for (int startMs = fromMs; startMs < toMs; ) {
                int nextMs = milliseconds.nextSetBit(startMs + 1);
                int endMs = nextMs < 0 ? toMs : Math.min(nextMs, toMs);
                gapsMs.merge(shardId, endMs - startMs, Math::max);
                startMs = endMs;
            }
        });
        return gapsMs;
    }

    void mergeFrom(WalletShardTimes other) {
        other.millisecondsByShardId.forEach(
                (shardId, milliseconds) -> getMilliseconds(shardId).or(milliseconds));
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeInt(millisecondsByShardId.size());
        for (int shardId : millisecondsByShardId.keySet()) {
            output.writeInt(shardId);
            writeBits(getMilliseconds(shardId), output);
        }
    }

    public void mergeFrom(DataInput input) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            getMilliseconds(input.readInt()).or(readBits(input));
        }
    }

    static void writeBits(BitSet bits, DataOutput output) throws IOException {
        byte[] bytes = bits.toByteArray();
        output.writeInt(bytes.length);
        output.write(bytes);
    }

    static BitSet readBits(DataInput input) throws IOException {
        byte[] bytes = new byte[input.readInt()];
        input.readFully(bytes);
        return BitSet.valueOf(bytes);
    }

    private BitSet getMilliseconds(int shardId) {
        return millisecondsByShardId.computeIfAbsent(shardId, _ -> new BitSet());
    }
}
