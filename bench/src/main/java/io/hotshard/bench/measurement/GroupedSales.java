package io.hotshard.bench.measurement;

import io.hotshard.bench.history.CallRecord;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;

/** The hot calls by event or by wallet shard, because a total hides a group that has stopped. */
public final class GroupedSales {
    private static final class Group {
        final BitSet paidMilliseconds = new BitSet();
        final Int2ObjectHashMap<SalesTally> talliesByWindow = new Int2ObjectHashMap<>();

        SalesTally getTally(int windowIndex) {
            return talliesByWindow.computeIfAbsent(windowIndex, _ -> new SalesTally());
        }
    }

    private final int windowCount;
    private final Int2ObjectHashMap<Group> groupsByKey = new Int2ObjectHashMap<>();

    /** A window is one second, and the last of windowCount takes all later calls. */
    GroupedSales(int windowCount) {
        this.windowCount = windowCount;
    }

    void recordCall(int key, CallRecord call, boolean isFailedCheckout, long scheduledUs, long nowUs) {
        Group group = getGroup(key);
        group.getTally((int) Math.min(nowUs / 1_000_000, windowCount - 1))
                .recordCall(call, isFailedCheckout, nowUs - scheduledUs);
        if (call.isPaidOrder()) {
            group.paidMilliseconds.set((int) (nowUs / 1_000));
        }
    }

    List<Integer> listKeys() {
        return groupsByKey.keySet().stream().sorted().toList();
    }

    /** Returns the sum of the group's windows whose indexes pass filter. */
    public SalesTally mergeWindows(int key, IntPredicate filter) {
        SalesTally sum = new SalesTally();
        getGroup(key).talliesByWindow.forEach((windowIndex, tally) -> {
            if (filter.test(windowIndex)) {
                sum.mergeFrom(tally);
            }
        });
        return sum;
    }

    /** Returns the group's longest time without a paid order between fromMs and toMs. */
    int findLongestGapMs(int key, int fromMs, int toMs) {
        BitSet milliseconds = getGroup(key).paidMilliseconds;
        int longestMs = 0;
        for (int startMs = fromMs; startMs < toMs; ) {
            int nextMs = milliseconds.nextSetBit(startMs + 1);
            int endMs = nextMs < 0 ? toMs : Math.min(nextMs, toMs);
            longestMs = Math.max(longestMs, endMs - startMs);
            startMs = endMs;
        }
        return longestMs;
    }

    void mergeFrom(GroupedSales other) {
        other.groupsByKey.forEach((key, otherGroup) -> {
            Group group = getGroup(key);
            group.paidMilliseconds.or(otherGroup.paidMilliseconds);
            otherGroup.talliesByWindow.forEach(
                    (windowIndex, tally) -> group.getTally(windowIndex).mergeFrom(tally));
        });
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeInt(groupsByKey.size());
        for (int key : listKeys()) {
            Group group = getGroup(key);
            output.writeInt(key);
            Measurements.writeBits(group.paidMilliseconds, output);
            output.writeInt(group.talliesByWindow.size());
            for (int windowIndex : group.talliesByWindow.keySet()) {
                output.writeInt(windowIndex);
                group.getTally(windowIndex).writeTo(output);
            }
        }
    }

    public void mergeFrom(DataInput input) throws IOException {
        for (int remainingGroups = input.readInt(); remainingGroups > 0; remainingGroups--) {
            Group group = getGroup(input.readInt());
            group.paidMilliseconds.or(Measurements.readBits(input));
            for (int remainingWindows = input.readInt(); remainingWindows > 0; remainingWindows--) {
                group.getTally(input.readInt()).mergeFrom(input);
            }
        }
    }

    private Group getGroup(int key) {
        return groupsByKey.computeIfAbsent(key, _ -> new Group());
    }
}
