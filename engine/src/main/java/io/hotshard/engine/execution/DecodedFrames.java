package io.hotshard.engine.execution;

import io.hotshard.api.Catalog;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.Clock;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Calls that the thread which received their frame has decoded. Only the executor benchmark does that so far. */
public final class DecodedFrames {
    private final Map<Object, ArrayDeque<ClientCall>> callsByFrame = new ConcurrentHashMap<>();
    private byte @Nullable [] currentFrame;
    private @Nullable ArrayDeque<ClientCall> currentCalls;

    /** Leaves a frame with an invalid call to the executor. Any thread. */
    public void decodeFrame(Catalog catalog, Clock clock, ClientConnection connection, byte[] bytes) {
        CallDecoder decoder = new CallDecoder(new FunctionRunner(clock), (_, _) -> {});
        ArrayDeque<ClientCall> calls = new ArrayDeque<>();
        long arrivalNs = clock.getMonotonicNs();
        for (CallFrame frame = new CallFrame(bytes); frame.hasNextCall(); ) {
            frame.readNextCall();
            calls.add(new ClientCall());
            if (!decoder.decodeCall(calls.getLast(), catalog, connection, frame, arrivalNs)) {
                return;
            }
        }
        if (!calls.isEmpty()) {
            callsByFrame.put(bytes, calls);
        }
    }

    /** Returns the next call of frame, or null if it has not been decoded. Shard thread only. */
    @Nullable
    ClientCall takeCall(byte[] frame) {
        if (frame != currentFrame) {
            currentFrame = frame;
            currentCalls = callsByFrame.get(frame);
        }
        if (currentCalls == null) {
            return null;
        }
        if (currentCalls.size() == 1) {
            callsByFrame.remove(frame);
        }
        return currentCalls.poll();
    }
}
