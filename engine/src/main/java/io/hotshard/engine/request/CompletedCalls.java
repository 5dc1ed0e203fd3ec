package io.hotshard.engine.request;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.call.ClientCall;
import java.util.Arrays;

/** The calls that have executed, until their results are stored and their replies queued. Reusable. */
final class CompletedCalls {
    private static final int MAX_CALL_COUNT = 128;
    /** These bytes do not count toward the size of the open batch yet. */
    private static final int FULL_RESULT_BYTES = 8 * 1024;

    private static final int FILTER_WORD_COUNT = 64;

    private final ClientCall[] calls = new ClientCall[MAX_CALL_COUNT];
    private final int[] offsets = new int[MAX_CALL_COUNT + 1];
    private final ByteWriter results = new ByteWriter(2 * FULL_RESULT_BYTES);
    /** Has a bit for each call's requestHash. */
    private final long[] filterWords = new long[FILTER_WORD_COUNT];

    private int callCount;

    /** Returns the buffer to which the next call's result must be appended. */
    ByteWriter startResult() {
        results.truncate(offsets[callCount]);
        return results;
    }

    void addCall(ClientCall call) {
        calls[callCount++] = call;
        offsets[callCount] = results.getLength();
        filterWords[getWordIndex(call)] |= 1L << call.requestHash;
    }

    boolean isFull() {
        return callCount == MAX_CALL_COUNT || results.getLength() >= FULL_RESULT_BYTES;
    }

    /** Returns false only if no attempt at call's request is here. */
    boolean mayContainRequest(ClientCall call) {
        return (filterWords[getWordIndex(call)] & (1L << call.requestHash)) != 0;
    }

    int getCallCount() {
        return callCount;
    }

    ClientCall getCall(int index) {
        return calls[index];
    }

    byte[] getResultArray() {
        return results.getArray();
    }

    int getResultOffset(int index) {
        return offsets[index];
    }

    int getResultLength(int index) {
        return offsets[index + 1] - offsets[index];
    }

    void clear() {
        Arrays.fill(calls, 0, callCount, null);
        Arrays.fill(filterWords, 0);
        callCount = 0;
    }

    private static int getWordIndex(ClientCall call) {
        return (call.requestHash / Long.SIZE) & (FILTER_WORD_COUNT - 1);
    }
}
