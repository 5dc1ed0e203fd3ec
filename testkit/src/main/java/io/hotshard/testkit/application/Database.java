package io.hotshard.testkit.application;

import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import java.util.List;

/** A test's access to a simulated cluster. Each method runs the simulation until it has its answer. */
public interface Database {
    /**
     * Calls function with a new request ID. An error is thrown as HotshardException, whose cause is what the function
     * threw.
     */
    <A extends Record, V extends Record> Result<V> call(TransactionFunction<A, V> function, A arguments);

    /** Returns all rows of table, ordered by partition ID and then by key. */
    <R extends Record> List<R> readTable(Table<R> table);
}
