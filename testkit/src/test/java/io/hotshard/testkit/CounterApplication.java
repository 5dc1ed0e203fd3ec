package io.hotshard.testkit;

import io.hotshard.api.Application;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The lendable counters of scripted scenarios. A count shows how often, and in which order, calls took effect. */
final class CounterApplication implements Application {
    record Counter(@PartitionId long partitionId, @Key long key, long count, String padding) {}

    record CounterId(long partitionId, long key) {}

    /** An increment stores padding in each counter, which sets the size of its row. */
    record Command(long homeId, List<CounterId> counterIds, String padding, long buyerId) {
        Command(long homeId, List<CounterId> counterIds, String padding) {
            this(homeId, counterIds, padding, 0);
        }
    }

    record Counts(List<Long> values) {}

    enum Rejection {
        ABSENT
    }

    /** How long after its parent a scheduled call is due. */
    static final int DELAY_MS = 1000;

    static final PartitionKind PARTITION = PartitionKind.define("partition");
    static final Table<Counter> COUNTERS = Table.defineLendable(1, "counters", PARTITION, Counter.class);

    static final TransactionFunction<Command, Counts> READ = defineFunction("read")
            .reads((context, command) ->
                    returnCounts(command.counterIds().stream().map(id -> readCount(context, id))));

    static final TransactionFunction<Command, Counts> SCAN = defineFunction("scan")
            .reads((context, command) -> returnCounts(
                    context.scan(COUNTERS, command.homeId(), 0, 1000).stream().map(Counter::count)));

    static final TransactionFunction<Command, Counts> GET_TIME =
            defineFunction("getTime").reads((context, _) -> returnCounts(Stream.of(context.getTimeMs())));

    /** Increments like INCREMENT, and returns the time and the transaction ID. */
    static final TransactionFunction<Command, Counts> INCREMENT_WITH_TIME = defineFunction("incrementWithTime")
            .writes((context, command) -> {
                incrementCounters(context, command);
                return returnCounts(Stream.of(context.getTimeMs(), context.getTransactionId()));
            });

    static final TransactionFunction<Command, Counts> INCREMENT =
            defineFunction("increment").writes(CounterApplication::incrementCounters);

    /** Adds the transaction ID to each counter's key, and returns that ID. */
    static final TransactionFunction<Command, Counts> INCREMENT_AT_ID = defineFunction("incrementAtId")
            .writes((context, command) -> {
                long transactionId = context.getTransactionId();
                List<CounterId> counterIds = command.counterIds().stream()
                        .map(id -> new CounterId(id.partitionId(), id.key() + transactionId))
                        .toList();
                incrementCounters(context, new Command(command.homeId(), counterIds, command.padding()));
                return returnCounts(Stream.of(transactionId));
            });

    /** Touches the other counters only once it has seen that the first exists. */
    static final TransactionFunction<Command, Counts> REQUIRE_COUNTER = defineFunction("requireCounter")
            .writes((context, command) ->
                    readCount(context, command.counterIds().getFirst()) == 0
                            ? Result.reject(Rejection.ABSENT)
                            : incrementCounters(context, command));

    static final TransactionFunction<Command, Counts> INCREMENT_AND_THROW = defineFunction("incrementAndThrow")
            .writes((context, command) -> {
                incrementCounters(context, command);
                throw new IllegalStateException("incrementAndThrow always throws");
            });

    /** Also adds a row to the buyer's partition. A negative key is rejected before any access. */
    static final TransactionFunction<Command, Counts> BUY = defineFunction("buy")
            .writes((context, command) -> {
                if (command.counterIds().getFirst().key() < 0) {
                    return Result.reject(Rejection.ABSENT);
                }
                context.put(COUNTERS, new Counter(command.buyerId(), context.getTransactionId(), 1, ""));
                return incrementCounters(context, command);
            });

    /**
     * Also adds an entry to the home partition, whose key is the transaction ID and whose count is its number. With
     * padding, it copies the entry to the buyer's partition, under twice that key.
     */
    static final TransactionFunction<Command, Counts> APPEND_ENTRY = defineFunction("appendEntry")
            .writes((context, command) -> {
                long entryNumber = readCount(context, new CounterId(command.homeId(), 0)) + 1;
                context.put(COUNTERS, new Counter(command.homeId(), 0, entryNumber, ""));
                context.put(COUNTERS, new Counter(command.homeId(), context.getTransactionId(), entryNumber, ""));
                if (!command.padding().isEmpty()) {
                    context.put(
                            COUNTERS, new Counter(command.buyerId(), 2 * context.getTransactionId(), entryNumber, ""));
                }
                return incrementCounters(context, command);
            });

    static final TransactionFunction<Command, Counts> APPEND_ENTRY_LATER = defineFunction("appendEntryLater")
            .writes((context, command) -> scheduleCalls(context, APPEND_ENTRY, command));

    /** Schedules one increment for each counter. */
    static final TransactionFunction<Command, Counts> INCREMENT_LATER =
            defineFunction("incrementLater").writes((context, command) -> scheduleCalls(context, INCREMENT, command));

    static final TransactionFunction<Command, Counts> THROW_LATER = defineFunction("throwLater")
            .writes((context, command) -> scheduleCalls(context, INCREMENT_AND_THROW, command));

    static final TransactionFunction<Command, Counts> DELETE = defineFunction("delete")
            .writes((context, command) -> {
                command.counterIds().forEach(id -> context.delete(COUNTERS, id.partitionId(), id.key()));
                return returnCounts(Stream.empty());
            });

    static final TransactionFunction<Command, Counts> DELETE_LATER =
            defineFunction("deleteLater").writes((context, command) -> scheduleCalls(context, DELETE, command));

    /** Schedules one increment of all counters. */
    static final TransactionFunction<Command, Counts> INCREMENT_ALL_LATER = defineFunction("incrementAllLater")
            .writes((context, command) -> {
                context.schedule(context.getTimeMs() + DELAY_MS, INCREMENT, command);
                return returnCounts(Stream.empty());
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(COUNTERS, Cells.CELLS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(
                READ,
                SCAN,
                GET_TIME,
                INCREMENT,
                INCREMENT_WITH_TIME,
                INCREMENT_AT_ID,
                REQUIRE_COUNTER,
                INCREMENT_AND_THROW,
                BUY,
                APPEND_ENTRY,
                APPEND_ENTRY_LATER,
                INCREMENT_LATER,
                THROW_LATER,
                DELETE,
                DELETE_LATER,
                INCREMENT_ALL_LATER,
                Cells.EDIT_CELLS);
    }

    static TransactionFunction.Builder<Command, Counts> defineFunction(String name) {
        return TransactionFunction.define(name, Command.class, Counts.class)
                .homeIn(PARTITION, Command::homeId)
                .rejectWith(Rejection.class);
    }

    private static Result<Counts> incrementCounters(TransactionContext context, Command command) {
        List<Long> counts = new ArrayList<>();
        for (CounterId id : command.counterIds()) {
            counts.add(readCount(context, id) + 1);
            context.put(COUNTERS, new Counter(id.partitionId(), id.key(), counts.getLast(), command.padding()));
        }
        return Result.ok(new Counts(counts));
    }

    private static Result<Counts> scheduleCalls(
            TransactionContext context, TransactionFunction<Command, Counts> function, Command command) {
        for (CounterId id : command.counterIds()) {
            context.schedule(
                    context.getTimeMs() + DELAY_MS,
                    function,
                    new Command(command.homeId(), List.of(id), command.padding()));
        }
        return returnCounts(Stream.empty());
    }

    private static long readCount(TransactionContext context, CounterId id) {
        Counter counter = context.get(COUNTERS, id.partitionId(), id.key());
        return counter == null ? 0 : counter.count();
    }

    private static Result<Counts> returnCounts(Stream<Long> counts) {
        return Result.ok(new Counts(counts.toList()));
    }
}
