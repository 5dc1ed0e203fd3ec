package sample;

import io.hotshard.api.*;
import java.util.List;

/** Each slot has the items from count through count + WINDOW_SIZE - 1. The last slot's counter has the highest possible key. */
public final class WindowApplication implements Application {
    public record Item(@PartitionId long accountId, @Key long slot, @Key long index, String padding) {}
    public record Counter(@PartitionId long accountId, @Key long slot, @Key long index, long count) {}
    public record Request(long shopId, long accountId, long slot) {}
    public record Count(long count) {}

    public static final int WINDOW_SIZE = 10, SLOT_COUNT = 4, ACCOUNT_COUNT = 200;
    public static final PartitionKind SHOP = PartitionKind.define("shop"), ACCOUNT = PartitionKind.define("account");
    public static final Table<Item> ITEMS = Table.defineLendable(1, "items", ACCOUNT, Item.class);
    public static final Table<Counter> COUNTERS = Table.defineLendable(223, "counters", ACCOUNT, Counter.class);
    public static final TransactionFunction<Request, Count> FILL = TransactionFunction.define("fillWindow", Request.class, Count.class)
            .homeIn(ACCOUNT, Request::accountId).writes(WindowApplication::fillWindow);
    public static final TransactionFunction<Request, Count> ADVANCE = TransactionFunction.define("advanceWindow", Request.class, Count.class)
            .homeIn(SHOP, Request::shopId).writes(WindowApplication::advanceWindow);

    static Result<Count> fillWindow(TransactionContext context, Request request) {
        context.put(COUNTERS, new Counter(request.accountId(), request.slot(), Long.MAX_VALUE, 0));
        for (int index = 0; index < WINDOW_SIZE; index++) context.put(ITEMS, new Item(request.accountId(), request.slot(), index, "x".repeat(400)));
        return Result.ok(new Count(0));
    }

    static Result<Count> advanceWindow(TransactionContext context, Request request) {
        if (request.accountId() >= ACCOUNT_COUNT) {
            // These partitions are often empty, so the scan passes them without a snapshot row.
            if (context.get(ITEMS, request.accountId(), 0, 0) == null) context.put(ITEMS, new Item(request.accountId(), 0, 0, ""));
            else context.delete(ITEMS, request.accountId(), 0, 0);
            return Result.ok(new Count(0));
        }
        long count = context.get(COUNTERS, request.accountId(), request.slot(), Long.MAX_VALUE).count();
        context.delete(ITEMS, request.accountId(), request.slot(), count);
        context.put(ITEMS, new Item(request.accountId(), request.slot(), count + WINDOW_SIZE, ""));
        context.put(COUNTERS, new Counter(request.accountId(), request.slot(), Long.MAX_VALUE, count + 1));
        return Result.ok(new Count(count + 1));
    }

    public List<Table<?>> getTables() { return List.of(ITEMS, COUNTERS); }
    public List<TransactionFunction<?, ?>> getFunctions() { return List.of(FILL, ADVANCE); }
}
