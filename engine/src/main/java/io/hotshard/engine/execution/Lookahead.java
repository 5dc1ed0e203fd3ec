package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.api.TransactionFunction;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.InvalidCall;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.ClusterVersions;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of one queued frame's unread calls, as far as the decoder thread has decoded them. Each cache line that
 * crosses cores costs the executor a miss, so it gets only consecutive lines that it never writes, and no {@link ClientCall}.
 */
final class Lookahead {
    /** Calls are published and prefetched in groups of this size. */
    private static final int GROUP_CALL_COUNT = 64;

    /** The fingerprint, the selected home and the hinted partition. */
    private static final int HASHES_PER_CALL = 3;

    /** The executor's cursor, which the decoder thread must not use. */
    final CallFrame frame;

    final int byteCount;

    private final Catalog catalog;
    private final int firstCallIndex;
    // The decoder thread allocates these two.
    private @Nullable Record[] argumentsByCallIndex = {};
    private long[] hashes = {};

    /** The decoder thread has written both arrays below this index. */
    private volatile int publishedCallIndex;

    private volatile boolean cancelled;
    /** At most publishedCallIndex. Executor only. */
    private int prefetchedCallIndex;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    Lookahead(Catalog catalog, CallFrame frame) {
        this.catalog = catalog;
        this.frame = frame;
        this.byteCount = frame.getUnreadBytes();
        this.firstCallIndex = frame.getCallIndex() + 1;
    }

    /** Leaves to the executor the calls that are invalid or whose constructor changes them, and all after a slow one. Decoder thread only. */
    void decodeCalls(ClientConnection connection, Clock clock) {
        if (cancelled) {
            return;
        }
        FunctionRunner runner = new FunctionRunner(clock);
        // The executor assigns the role again, and decodes each call that is not at its selected home in the oldest
        // version.
        CallDecoder decoder = new CallDecoder(runner, (_, _) -> {}, _ -> {}, ClusterVersions.SUPPORTED::oldest, true);
        CallFrame cursor = new CallFrame(frame, firstCallIndex);
        ClientCall call = new ClientCall();
        argumentsByCallIndex = new Record[cursor.getCallCount()];
        hashes = new long[HASHES_PER_CALL * cursor.getCallCount()];
        while (cursor.hasNextCall() && !runner.hasOverrun()) {
            cursor.readNextCall();
            int callIndex = cursor.getCallIndex();
            if (callIndex % GROUP_CALL_COUNT == 0) {
                publishedCallIndex = callIndex;
            }
            if (decoder.decodeCall(call, catalog, connection, cursor, 0, null)
                    && call.isValid()
                    && call.constructedArguments == null) {
                argumentsByCallIndex[callIndex] = call.arguments;
                hashes[HASHES_PER_CALL * callIndex] = call.fingerprint;
                hashes[HASHES_PER_CALL * callIndex + 1] = call.selectedHomeHash;
                hashes[HASHES_PER_CALL * callIndex + 2] = call.hintedPartitionHash;
            }
        }
        publishedCallIndex = cursor.getCallIndex() + 1;
    }

    /** Gives call the arguments of frame's current call. Returns false unless they have been decoded under currentCatalog. */
    boolean tryBindArguments(ClientCall call, Catalog currentCatalog, TransactionFunction<?, ?> function) {
        int callIndex = frame.getCallIndex();
        if (currentCatalog != catalog || (callIndex >= prefetchedCallIndex && !tryPrefetchCalls(callIndex))) {
            return false;
        }
        Record arguments = argumentsByCallIndex[callIndex];
        if (arguments == null) {
            return false;
        }
        int hashIndex = HASHES_PER_CALL * callIndex;
        call.setArguments(catalog, function, arguments, frame.getArgumentLength());
        call.fingerprint = hashes[hashIndex];
        call.selectedHomeHash = hashes[hashIndex + 1];
        call.hintedPartitionHash = hashes[hashIndex + 2];
        call.constructedArguments = null;
        return true;
    }

    void cancelDecoding() {
        cancelled = true;
    }

    /** Returns false if the call at startIndex has not been published. */
    private boolean tryPrefetchCalls(int startIndex) {
        int endIndex = Math.min(startIndex + GROUP_CALL_COUNT, publishedCallIndex);
        if (endIndex <= startIndex) {
            return false;
        }
        long sum = 0;
        for (int index = startIndex; index < endIndex; index++) {
            sum += hashes[HASHES_PER_CALL * index] + (argumentsByCallIndex[index] instanceof InvalidCall ? 1 : 0);
        }
        prefetchSink = sum;
        prefetchedCallIndex = endIndex;
        return true;
    }
}
