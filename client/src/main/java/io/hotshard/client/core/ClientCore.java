package io.hotshard.client.core;

import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Directory;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A client without I/O. One thread makes all calls and delivers all connection events. */
public final class ClientCore {
    public ClientCore(
            Map<Integer, String> seedAddressesByNodeId,
            String token,
            ClientOptions options,
            Connector connector,
            Clock clock,
            RandomGenerator random) {}

    /** Queues a call, which {@link #poll} sends. A write without a requestId gets a new one. */
    public <A extends Record, V extends Record> void submitCall(
            TransactionFunction<A, V> function,
            A arguments,
            @Nullable RequestId requestId,
            long timeoutNs,
            CallCallback<Result<V>> callback) {
        throw new UnsupportedOperationException();
    }

    /** Sends and expires calls. Returns the monotonic time by which to call it again, or Long.MAX_VALUE. */
    public long poll() {
        throw new UnsupportedOperationException();
    }

    public @Nullable Directory getDirectory() {
        throw new UnsupportedOperationException();
    }

    public int getPendingCallCount() {
        throw new UnsupportedOperationException();
    }

    /** Closes the connections and fails the pending calls. */
    public void close() {}
}
