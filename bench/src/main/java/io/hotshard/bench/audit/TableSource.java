package io.hotshard.bench.audit;

import io.hotshard.api.Table;
import java.util.function.Consumer;

/** The final state of a cluster. Different tables are exported concurrently. */
@FunctionalInterface
interface TableSource {
    <R extends Record> void exportTable(Table<R> table, Consumer<? super R> consumer);
}
