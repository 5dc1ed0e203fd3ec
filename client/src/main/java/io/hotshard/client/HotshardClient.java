package io.hotshard.client;

import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.protocol.Directory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A thread-safe client of one cluster. */
public final class HotshardClient implements AutoCloseable {
    private HotshardClient() {}

    public static HotshardClient connect(ClusterFile cluster) {
        throw new UnsupportedOperationException();
    }

    public static HotshardClient connect(ClusterFile cluster, ClientOptions options) {
        throw new UnsupportedOperationException();
    }

    public static HotshardClient connect(ClusterFile cluster, ClientOptions options, EventLoopGroup group) {
        throw new UnsupportedOperationException();
    }

    public static HotshardClient create(ClusterFile cluster, ClientOptions options, EventLoopGroup group) {
        throw new UnsupportedOperationException();
    }

    public <A extends Record, V extends Record> Result<V> call(TransactionFunction<A, V> function, A arguments) {
        throw new UnsupportedOperationException();
    }

    public <A extends Record, V extends Record> Result<V> call(
            TransactionFunction<A, V> function, A arguments, @Nullable RequestId requestId) {
        throw new UnsupportedOperationException();
    }

    public <A extends Record, V extends Record> Result<V> call(
            TransactionFunction<A, V> function, A arguments, @Nullable RequestId requestId, Duration timeout) {
        throw new UnsupportedOperationException();
    }

    public <A extends Record, V extends Record> CompletableFuture<Result<V>> callAsync(
            TransactionFunction<A, V> function, A arguments) {
        throw new UnsupportedOperationException();
    }

    public <A extends Record, V extends Record> CompletableFuture<Result<V>> callAsync(
            TransactionFunction<A, V> function, A arguments, @Nullable RequestId requestId) {
        throw new UnsupportedOperationException();
    }

    public <A extends Record, V extends Record> CompletableFuture<Result<V>> callAsync(
            TransactionFunction<A, V> function, A arguments, @Nullable RequestId requestId, Duration timeout) {
        throw new UnsupportedOperationException();
    }

    public <A extends Record, V extends Record> void submitCall(
            TransactionFunction<A, V> function,
            A arguments,
            @Nullable RequestId requestId,
            CallCallback<Result<V>> callback) {
        throw new UnsupportedOperationException();
    }

    public <R extends Record> void exportTable(Table<R> table, Consumer<? super R> consumer) {
        throw new UnsupportedOperationException();
    }

    public Directory getDirectory() {
        throw new UnsupportedOperationException();
    }

    public int connectToAllNodes() {
        throw new UnsupportedOperationException();
    }

    public EventLoop getEventLoop() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
