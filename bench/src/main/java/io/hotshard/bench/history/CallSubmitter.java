package io.hotshard.bench.history;

import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.core.CallCallback;
import org.jspecify.annotations.Nullable;

/** Starts calls, through the Java client or through HTTP. */
public interface CallSubmitter {
    <A extends Record, V extends Record> void submitCall(
            TransactionFunction<A, V> function,
            A arguments,
            @Nullable RequestId requestId,
            CallCallback<Result<V>> callback);
}
