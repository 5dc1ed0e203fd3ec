package io.hotshard.bench.check;

import io.hotshard.api.Call;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.Watch;
import io.hotshard.client.core.WatchTable;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls functions through the Java client. */
record JavaCaller(HotshardClient client) implements Caller {
    @Override
    public Transport getTransport() {
        return Transport.JAVA;
    }

    @Override
    public <A extends Record, V extends Record> Result<V> sendCall(
            Call<A, V> call, @Nullable RequestId requestId, Duration timeout) {
        return client.call(call.function(), call.arguments(), requestId, timeout);
    }

    @Override
    public <A extends Record, V extends Record> void watchCall(
            Call<A, V> call, Duration duration, Consumer<Result<V>> listener) throws InterruptedException {
        try (Watch _ =
                client.watchFunction(call.function(), call.arguments(), WatchTable.MIN_INTERVAL, listener::accept)) {
            Thread.sleep(duration);
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
