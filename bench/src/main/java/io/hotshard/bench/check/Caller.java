package io.hotshard.bench.check;

import io.hotshard.api.Call;
import io.hotshard.api.HotshardException;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One client, with its own connections. Implementations are thread-safe. */
interface Caller extends AutoCloseable {
    enum Transport {
        JAVA,
        HTTP
    }

    Transport getTransport();

    /** Blocks until the call has a result, or throws {@link HotshardException}. */
    <A extends Record, V extends Record> Result<V> sendCall(
            Call<A, V> call, @Nullable RequestId requestId, Duration timeout);

    /** Passes the results of a watch to listener, one at a time, and blocks for duration. It ignores errors. */
    <A extends Record, V extends Record> void watchCall(
            Call<A, V> call, Duration duration, Consumer<Result<V>> listener) throws InterruptedException;

    @Override
    void close();
}
