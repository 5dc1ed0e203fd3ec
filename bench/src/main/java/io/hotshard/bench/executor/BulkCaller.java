package io.hotshard.bench.executor;

import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Makes many calls to a cluster. A call that ends with an error fails the benchmark. */
public interface BulkCaller {
    /** Passes each index below callCount to sender, on any thread, and waits for the results of the calls that it sends. */
    void runCalls(int callCount, IntConsumer sender);

    <A extends Record, V extends Record> void sendCall(
            TransactionFunction<A, V> function, A arguments, Consumer<Result<V>> onResult);
}
