package sample;

import io.hotshard.api.*;
import java.util.List;

/** Schedules one charge for each account, in the queue that QUEUE_COUNT selects. Accounts are lendable. */
public final class ChargeApplication implements Application {
    static final int QUEUE_COUNT = 4;
    static final int BUILD = 0;
    static final PartitionKind USER = PartitionKind.define("user");
    static final PartitionKind QUEUE = PartitionKind.define("queue");

    public record Account(@PartitionId long userId, ScheduledCall charge, boolean isCancelled, long chargeCount) {}
    public record Order(long userId, long dueTimeMs) {}
    public record UserKey(long userId) {}
    public record Receipt(long timeMs) {}

    static final Table<Account> ACCOUNTS = Table.defineLendable(1, "accounts", USER, Account.class);

    static final TransactionFunction<UserKey, Receipt> CHARGE = TransactionFunction.define("charge", UserKey.class, Receipt.class)
            .homeIn(QUEUE, key -> key.userId() % QUEUE_COUNT)
            .writes((context, key) -> {
                Account account = context.get(ACCOUNTS, key.userId());
                context.put(ACCOUNTS, new Account(key.userId(), account.charge(), account.isCancelled(), account.chargeCount() + 1));
                return Result.ok(new Receipt(context.getTimeMs()));
            });

    static final TransactionFunction<Order, Receipt> SCHEDULE = TransactionFunction.define("scheduleCharge", Order.class, Receipt.class)
            .homeIn(QUEUE, order -> order.userId() % QUEUE_COUNT)
            .writes((context, order) -> {
                ScheduledCall charge = context.schedule(order.dueTimeMs(), CHARGE, new UserKey(order.userId()));
                context.put(ACCOUNTS, new Account(order.userId(), charge, false, 0));
                return Result.ok(new Receipt(context.getTimeMs()));
            });

    static final TransactionFunction<UserKey, Receipt> CANCEL = TransactionFunction.define("cancelCharge", UserKey.class, Receipt.class)
            .homeIn(QUEUE, key -> key.userId() % QUEUE_COUNT)
            .writes((context, key) -> {
                Account account = context.get(ACCOUNTS, key.userId());
                context.cancel(account.charge());
                context.put(ACCOUNTS, new Account(key.userId(), account.charge(), true, account.chargeCount()));
                return Result.ok(new Receipt(context.getTimeMs()));
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(ACCOUNTS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(CHARGE, SCHEDULE, CANCEL);
    }
}
