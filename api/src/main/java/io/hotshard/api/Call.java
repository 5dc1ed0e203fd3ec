package io.hotshard.api;

import java.util.List;
import java.util.function.Function;

/** A function with its arguments, and the calls that follow from its result. */
public record Call<A extends Record, V extends Record>(
        TransactionFunction<A, V> function, A arguments, Function<Result<V>, List<Call<?, ?>>> followUps) {
    public Call(TransactionFunction<A, V> function, A arguments) {
        this(function, arguments, result -> List.of());
    }
}
