package io.hotshard.testkit;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.PartitionSelector;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import java.util.List;
import java.util.function.Consumer;

/** Counts the executions of each request in a lendable row, so that its one function can run in any home partition. */
record TallyApplication(TransactionFunction<Entry, Tally> function) implements Application {
    static final long MAX_AMOUNT = 100;
    static final PartitionKind KIND = PartitionKind.define("tally");
    static final Table<Tally> TALLIES = Table.defineLendable(1, "tallies", KIND, Tally.class);

    /** The declaration of a client without the constructor, whose calls have the bytes of an HTTP call. */
    static final TransactionFunction<RawEntry, Tally> ADD_RAW_ENTRY = TransactionFunction.define(
                    "addEntry", RawEntry.class, Tally.class)
            .homeIn(KIND, RawEntry::entryId)
            .writes((_, entry) -> Result.ok(new Tally(entry.entryId(), 0, 0, 0)));

    private static final int HOME_COUNT = 16;

    record Entry(long entryId, long amount) {
        Entry {
            if (amount < 0) {
                throw new InvalidArgumentException("amount=" + amount + " is negative");
            }
            amount = Math.min(amount, MAX_AMOUNT);
        }
    }

    record RawEntry(long entryId, long amount) {}

    record Tally(@PartitionId long entryId, long amount, int executionCount, long transactionId) {}

    /** Returns an application whose computed home differs from that of the previous version for all arguments. */
    static TallyApplication createVersion(long version) {
        return createVersion(version, _ -> {});
    }

    /** executionListener gets the row of every execution, whether or not that commits. */
    static TallyApplication createVersion(long version, Consumer<Tally> executionListener) {
        return withHome(entry -> (entry.entryId() + version) % HOME_COUNT, executionListener);
    }

    static Catalog createCatalog(long version) {
        return new Catalog(createVersion(version), version, FunctionMonitor.NONE);
    }

    static TallyApplication withHome(PartitionSelector<Entry> selector) {
        return withHome(selector, _ -> {});
    }

    private static TallyApplication withHome(PartitionSelector<Entry> selector, Consumer<Tally> executionListener) {
        return new TallyApplication(TransactionFunction.define(ADD_RAW_ENTRY.getName(), Entry.class, Tally.class)
                .homeIn(KIND, selector)
                .writes((context, entry) -> {
                    Tally old = context.get(TALLIES, entry.entryId());
                    int executionCount = old == null ? 1 : old.executionCount() + 1;
                    Tally tally =
                            new Tally(entry.entryId(), entry.amount(), executionCount, context.getTransactionId());
                    context.put(TALLIES, tally);
                    executionListener.accept(tally);
                    return Result.ok(tally);
                }));
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(TALLIES);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(function);
    }
}
