package io.hotshard.bench.audit;

import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.History;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;

/** The indexes of a history's calls, grouped by a dense key with a counting sort. */
final class CallGroups {
    private final int[] groupOffsets;
    private final int[] callIndexes;

    /** keyVisitor passes each of a call's keys to its second argument. */
    CallGroups(History history, int keyCount, BiConsumer<CallRecord, IntConsumer> keyVisitor) {
        groupOffsets = new int[keyCount + 1];
        history.streamCallIndexes()
                .forEach(index -> keyVisitor.accept(history.getCall(index), key -> groupOffsets[key + 1]++));
        Arrays.parallelPrefix(groupOffsets, Math::addExact);
        callIndexes = new int[groupOffsets[keyCount]];
        int[] nextOffsets = groupOffsets.clone();
        history.streamCallIndexes()
                .forEach(index ->
                        keyVisitor.accept(history.getCall(index), key -> callIndexes[nextOffsets[key]++] = index));
    }

    int[] getCallIndexes(int key) {
        return Arrays.copyOfRange(callIndexes, groupOffsets[key], groupOffsets[key + 1]);
    }
}
