package io.hotshard.testkit.application;

import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.RowCodec;
import io.hotshard.testkit.Requests;
import java.util.Comparator;
import java.util.List;

/** Makes one call at a time through the simulator's clients. */
record SimulatedDatabase(Requests requests, FailureRecorder failures) implements Database {
    @Override
    public <A extends Record, V extends Record> Result<V> call(TransactionFunction<A, V> function, A arguments) {
        return failures.getResult(
                function,
                requests.submitCall(function, arguments, requests.createRequestId(function))
                        .get());
    }

    @Override
    public <R extends Record> List<R> readTable(Table<R> table) {
        RowCodec<R> codec = table.getRowCodec();
        // The sort is stable, and an export is in key order within a partition.
        return requests.exportTable(table).stream()
                .sorted(Comparator.comparingLong(codec::getPartitionId))
                .toList();
    }
}
