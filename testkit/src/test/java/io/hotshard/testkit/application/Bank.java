package io.hotshard.testkit.application;

import io.hotshard.api.Application;
import io.hotshard.api.Empty;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A small application whose transfer throws NullPointerException for an unknown account. */
final class Bank implements Application {
    record Account(@PartitionId long accountId, long balance) {}

    record Transfer(long fromAccountId, long toAccountId, long amount, long delayMs) {}

    static final AtomicInteger TRANSFER_EXECUTION_COUNT = new AtomicInteger();
    static final PartitionKind ACCOUNT = PartitionKind.define("account");
    static final Table<Account> ACCOUNTS = Table.defineLendable(1, "accounts", ACCOUNT, Account.class);
    static final TransactionFunction<Account, Empty> OPEN = TransactionFunction.define(
                    "open", Account.class, Empty.class)
            .homeIn(ACCOUNT, Account::accountId)
            .writes((context, account) -> {
                context.put(ACCOUNTS, account);
                return Result.ok();
            });
    static final TransactionFunction<Transfer, Account> TRANSFER = TransactionFunction.define(
                    "transfer", Transfer.class, Account.class)
            .homeIn(ACCOUNT, Transfer::fromAccountId)
            .writes(Bank::transferAmount);
    static final TransactionFunction<Transfer, Empty> SCHEDULE = TransactionFunction.define(
                    "schedule", Transfer.class, Empty.class)
            .homeIn(ACCOUNT, Transfer::fromAccountId)
            .writes((context, transfer) -> {
                context.schedule(context.getTimeMs() + transfer.delayMs(), TRANSFER, transfer);
                return Result.ok();
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(ACCOUNTS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(OPEN, TRANSFER, SCHEDULE);
    }

    private static Result<Account> transferAmount(TransactionContext context, Transfer transfer) {
        TRANSFER_EXECUTION_COUNT.incrementAndGet();
        if (transfer.amount() == Long.MAX_VALUE) {
            throw new InvalidArgumentException("amount is too large");
        }
        addAmount(context, transfer.toAccountId(), transfer.amount());
        return Result.ok(addAmount(context, transfer.fromAccountId(), -transfer.amount()));
    }

    private static Account addAmount(TransactionContext context, long accountId, long amount) {
        Account account =
                new Account(accountId, context.get(ACCOUNTS, accountId).balance() + amount);
        context.put(ACCOUNTS, account);
        return account;
    }
}
