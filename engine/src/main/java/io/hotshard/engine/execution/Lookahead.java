package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Clock;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The unread calls of one queued frame, as far as the decoder thread has decoded them. */
final class Lookahead {
    private static final int PREFETCH_CALL_COUNT = 32;

    /** The executor's cursor, which the decoder thread must not use. */
    final CallFrame frame;

    final int byteCount;

    private final int firstCallIndex;
    private final AtomicReferenceArray<@Nullable ClientCall> calls;
    private volatile boolean cancelled;
    private int prefetchedCallIndex;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    Lookahead(CallFrame frame) {
        this.frame = frame;
        this.byteCount = frame.getUnreadBytes();
        this.firstCallIndex = frame.getCallIndex() + 1;
        this.calls = new AtomicReferenceArray<>(frame.getCallCount());
    }

    /** Leaves to the executor the invalid calls, and all after a slow one. Decoder thread only. */
    void decodeCalls(Catalog catalog, ClientConnection connection, long arrivalNs, Clock clock) {
        if (cancelled) {
            return;
        }
        FunctionRunner runner = new FunctionRunner(clock);
        CallDecoder decoder = new CallDecoder(runner, (_, _) -> {}, true);
        CallFrame cursor = new CallFrame(frame, firstCallIndex);
        while (cursor.hasNextCall() && !runner.hasOverrun()) {
            cursor.readNextCall();
            ClientCall call = new ClientCall();
            if (decoder.decodeCall(call, catalog, connection, cursor, arrivalNs) && call.isValid()) {
                calls.setRelease(cursor.getCallIndex(), call);
            }
        }
    }

    /** Returns the current call of frame, or null if it has not been decoded. */
    @Nullable
    ClientCall findCurrentCall() {
        int callIndex = frame.getCallIndex();
        if (callIndex >= prefetchedCallIndex) {
            prefetchCalls(callIndex);
        }
        return calls.getAcquire(callIndex);
    }

    /** The objects are in the cache of the decoder thread's core. A short loop overlaps their misses. */
    private void prefetchCalls(int startIndex) {
        prefetchedCallIndex = Math.min(startIndex + PREFETCH_CALL_COUNT, calls.length());
        long sum = 0;
        for (int index = startIndex; index < prefetchedCallIndex; index++) {
            ClientCall call = calls.getAcquire(index);
            sum += call == null ? 0 : call.prefetchFields();
        }
        prefetchSink = sum;
    }

    void cancelDecoding() {
        cancelled = true;
    }
}
