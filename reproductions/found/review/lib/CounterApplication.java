package sample;

import io.hotshard.api.*;
import java.util.List;

/** Each increment inserts one entry with the counter's new count. A receipt repeats a count that was acknowledged. */
public final class CounterApplication implements Application {
    public record Counter(@PartitionId long accountId, @Key long slot, long count) {}

    public record Entry(@PartitionId long accountId, @Key long entryId, @Key long slot, long count, String padding) {}

    public record Receipt(@PartitionId long accountId, @Key long slot, long count, String padding) {}

    /** entryId=0 selects the transaction ID. otherAccountId=0 selects no second account. */
    public record Increment(long shopId, long accountId, long otherAccountId, long slot, long entryId, int paddingLength) {}

    public record ReceiptRequest(long accountId, long slot, long count, int paddingLength) {}

    public record Flag(@PartitionId long accountId, long value) {}

    public record Count(long count) {}

    public static final PartitionKind SHOP = PartitionKind.define("shop");
    public static final PartitionKind ACCOUNT = PartitionKind.define("account");
    public static final Table<Counter> COUNTERS = Table.defineLendable(1, "counters", ACCOUNT, Counter.class);
    public static final Table<Entry> ENTRIES = Table.defineLendable(2, "entries", ACCOUNT, Entry.class);
    public static final Table<Receipt> RECEIPTS = Table.define(3, "receipts", ACCOUNT, Receipt.class);
    public static final Table<Flag> FLAGS = Table.defineLendable(4, "flags", ACCOUNT, Flag.class);
    public static final TransactionFunction<Increment, Count> INCREMENT_FROM_SHOP =
            TransactionFunction.define("incrementFromShop", Increment.class, Count.class)
                    .homeIn(SHOP, Increment::shopId)
                    .writes(CounterApplication::incrementCounters);
    public static final TransactionFunction<Increment, Count> INCREMENT_FROM_ACCOUNT =
            TransactionFunction.define("incrementFromAccount", Increment.class, Count.class)
                    .homeIn(ACCOUNT, Increment::accountId)
                    .writes(CounterApplication::incrementCounters);
    public static final TransactionFunction<ReceiptRequest, Count> PUT_RECEIPT =
            TransactionFunction.define("putReceipt", ReceiptRequest.class, Count.class)
                    .homeIn(ACCOUNT, ReceiptRequest::accountId)
                    .writes(CounterApplication::putReceipt);

    public static final TransactionFunction<Increment, Count> SET_FLAG =
            TransactionFunction.define("setFlag", Increment.class, Count.class)
                    .homeIn(SHOP, Increment::shopId)
                    .writes(CounterApplication::setFlag);

    private static Result<Count> setFlag(TransactionContext context, Increment request) {
        context.put(FLAGS, new Flag(request.accountId(), request.entryId()));
        return Result.ok(new Count(0));
    }

    private static Result<Count> incrementCounters(TransactionContext context, Increment request) {
        if (request.otherAccountId() != 0) {
            incrementCounter(context, request.otherAccountId(), request);
        }
        return Result.ok(new Count(incrementCounter(context, request.accountId(), request)));
    }

    private static long incrementCounter(TransactionContext context, long accountId, Increment request) {
        Counter counter = context.get(COUNTERS, accountId, request.slot());
        long count = (counter == null ? 0 : counter.count()) + 1;
        long entryId = request.entryId() != 0 ? request.entryId() : context.getTransactionId();
        context.put(COUNTERS, new Counter(accountId, request.slot(), count));
        context.put(ENTRIES, new Entry(accountId, entryId, request.slot(), count, "x".repeat(request.paddingLength())));
        return count;
    }

    private static Result<Count> putReceipt(TransactionContext context, ReceiptRequest request) {
        context.put(RECEIPTS, new Receipt(request.accountId(), request.slot(), request.count(), "x".repeat(request.paddingLength())));
        return Result.ok(new Count(request.count()));
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(COUNTERS, ENTRIES, RECEIPTS, FLAGS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(INCREMENT_FROM_SHOP, INCREMENT_FROM_ACCOUNT, PUT_RECEIPT, SET_FLAG);
    }
}
