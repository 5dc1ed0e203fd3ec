package io.hotshard.testkit.application;

import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import java.util.ArrayList;
import java.util.List;

/** The results that clients received in one run of a {@link FaultTest}, once per request. */
public final class ResultHistory {
    /** One request and its result. */
    public record Entry<A extends Record, V extends Record>(
            TransactionFunction<A, V> function, A arguments, Result<V> result) {}

    private final List<Entry<?, ?>> entries = new ArrayList<>();

    ResultHistory() {}

    /** Returns the requests of function, rejected ones included, in the order in which their results arrived. */
    @SuppressWarnings("unchecked")
    public <A extends Record, V extends Record> List<Entry<A, V>> getEntries(TransactionFunction<A, V> function) {
        return entries.stream()
                .filter(entry -> entry.function() == function)
                .map(entry -> (Entry<A, V>) entry)
                .toList();
    }

    /** Returns the values of the OK results of function. */
    public <A extends Record, V extends Record> List<V> getValues(TransactionFunction<A, V> function) {
        return getEntries(function).stream()
                .map(Entry::result)
                .filter(Result::isOk)
                .map(Result::getValue)
                .toList();
    }

    void addEntry(Entry<?, ?> entry) {
        entries.add(entry);
    }
}
