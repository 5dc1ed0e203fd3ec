package app;

import io.hotshard.api.*;
import java.util.List;

/** Each write stores an Entry that counts its executions, and increments its account's Counter. */
public final class LedgerApplication implements Application {
    public record Counter(@PartitionId long accountId, long value) {}

    public record Entry(@PartitionId long accountId, @Key long operationId, long sequence, int executionCount) {}

    public record Total(@PartitionId long ownerId, long value) {}

    public record Append(long accountId, long operationId, int iterationCount, int resultBytes, String padding) {}

    public record Query(long accountId, int resultBytes) {}

    public record Answer(long accountId, long operationId, long sequence, long checksum, String padding) {}

    static final PartitionKind ACCOUNT = PartitionKind.define("account");
    static final PartitionKind OWNER = PartitionKind.define("owner");
    static final Table<Counter> COUNTERS = Table.define(1, "counters", ACCOUNT, Counter.class);
    public static final Table<Entry> ENTRIES = Table.define(2, "entries", ACCOUNT, Entry.class);
    static final Table<Total> TOTALS = Table.defineLendable(3, "totals", OWNER, Total.class);

    public static final TransactionFunction<Append, Answer> APPEND = TransactionFunction.define("append", Append.class, Answer.class)
            .homeIn(ACCOUNT, Append::accountId).writes(LedgerApplication::appendEntry);
    public static final TransactionFunction<Append, Answer> APPEND_COMPUTED = TransactionFunction.define("appendComputed", Append.class, Answer.class)
            .homeIn(ACCOUNT, request -> Math.abs(request.accountId())).withPriority(Priority.HIGH).writes(LedgerApplication::appendEntry);
    public static final TransactionFunction<Query, Answer> READ = TransactionFunction.define("read", Query.class, Answer.class)
            .homeIn(ACCOUNT, Query::accountId).reads(LedgerApplication::readCounter);
    public static final TransactionFunction<Query, Answer> READ_COMPUTED = TransactionFunction.define("readComputed", Query.class, Answer.class)
            .homeIn(ACCOUNT, query -> Math.abs(query.accountId())).reads(LedgerApplication::readCounter);

    static Result<Answer> readCounter(TransactionContext context, Query query) {
        Counter counter = context.get(COUNTERS, query.accountId());
        return Result.ok(new Answer(query.accountId(), 0, counter == null ? 0 : counter.value(), 0, "é".repeat(query.resultBytes() / 2)));
    }

    static Result<Answer> appendEntry(TransactionContext context, Append request) {
        if (request.operationId() % 3 == 0) {
            long ownerId = request.operationId() % 50;
            Total total = context.get(TOTALS, ownerId);
            context.put(TOTALS, new Total(ownerId, total == null ? 1 : total.value() + 1));
        }
        long checksum = request.operationId();
        for (int index = 0; index < request.iterationCount(); index++) {
            checksum = checksum * 6364136223846793005L + (checksum >>> 17);
        }
        Counter counter = context.get(COUNTERS, request.accountId());
        long sequence = counter == null ? 1 : counter.value() + 1;
        Entry entry = context.get(ENTRIES, request.accountId(), request.operationId());
        context.put(COUNTERS, new Counter(request.accountId(), sequence));
        context.put(ENTRIES, new Entry(request.accountId(), request.operationId(), sequence, entry == null ? 1 : entry.executionCount() + 1));
        if (request.operationId() % 41 == 0 && sequence % 2 == 0) {
            throw new InvalidArgumentException("sequence=" + sequence + " is even");
        }
        return Result.ok(new Answer(request.accountId(), request.operationId(), sequence, checksum, "é".repeat(request.resultBytes() / 2)));
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(COUNTERS, ENTRIES, TOTALS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(APPEND, APPEND_COMPUTED, READ, READ_COMPUTED);
    }
}
