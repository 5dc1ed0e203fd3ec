package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.PARTITION;

import io.hotshard.api.Key;
import io.hotshard.api.Limits;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.CounterApplication.Counts;
import io.hotshard.testkit.CounterApplication.Rejection;
import java.util.ArrayList;
import java.util.List;

/** A table whose rows the engine can cache, and a function that runs a list of operations on it. The function overwrites every array that it has read or written, which must have no effect. */
final class Cells {
    /** counts has one element. */
    record Cell(@PartitionId long partitionId, @Key long key, String label, long[] counts) {}

    enum Operation {
        GET,
        INCREMENT,
        /** Writes a label with which the cache cannot hold the row. */
        INCREMENT_UNCACHEABLE,
        DELETE,
        SCAN,
        REJECT,
        THROW,
        /** Reads key 0 of the partition that the step's key names. */
        GET_FROM_PARTITION,
        /** Writes a shorter label than INCREMENT does. */
        INCREMENT_SHORT;

        /** Encodes this operation as an element of a command. */
        CounterId onKey(long key) {
            return new CounterId(ordinal(), key);
        }
    }

    /** It fits in a row, but the cache's bound of four bytes for each such character does not. */
    private static final String UNCACHEABLE_LABEL = "\u00e9".repeat(Limits.MAX_ROW_BYTES / 4);

    static final int SCAN_LIMIT = 3;
    static final Table<Cell> CELLS = Table.define(2, "cells", PARTITION, Cell.class);

    static final TransactionFunction<Command, Counts> EDIT_CELLS =
            CounterApplication.defineFunction("editCells").writes(Cells::editCells);

    private Cells() {}

    private static Result<Counts> editCells(TransactionContext context, Command command) {
        long homeId = command.homeId();
        List<Long> output = new ArrayList<>();
        for (CounterId step : command.counterIds()) {
            long key = step.key();
            switch (Operation.values()[(int) step.partitionId()]) {
                case GET -> output.add(readCount(context, homeId, key));
                case INCREMENT -> incrementCount(context, homeId, key, "label");
                case INCREMENT_UNCACHEABLE -> incrementCount(context, homeId, key, UNCACHEABLE_LABEL);
                case INCREMENT_SHORT -> incrementCount(context, homeId, key, "?");
                case DELETE -> context.delete(CELLS, homeId, key);
                case SCAN ->
                    context.scan(CELLS, homeId, key, SCAN_LIMIT)
                            .forEach(cell -> output.addAll(List.of(cell.key(), takeCount(cell))));
                case REJECT -> {
                    return Result.reject(Rejection.ABSENT);
                }
                case THROW -> throw new IllegalStateException("operation=THROW");
                case GET_FROM_PARTITION -> output.add(readCount(context, key, 0));
            }
        }
        return Result.ok(new Counts(output));
    }

    private static long readCount(TransactionContext context, long homeId, long key) {
        Cell cell = context.get(CELLS, homeId, key);
        return cell == null ? 0 : takeCount(cell);
    }

    private static void incrementCount(TransactionContext context, long homeId, long key, String label) {
        Cell cell = new Cell(homeId, key, label, new long[] {readCount(context, homeId, key) + 1});
        context.put(CELLS, cell);
        takeCount(cell);
    }

    private static long takeCount(Cell cell) {
        long count = cell.counts()[0];
        cell.counts()[0] = -1;
        return count;
    }
}
