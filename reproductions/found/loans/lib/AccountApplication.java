package sample;

import io.hotshard.api.*;
import java.util.List;

/** Each site has its own lendable account in the partition of one bank. */
public final class AccountApplication implements Application {
    public record Account(@PartitionId long bankId, @Key long siteId, long balance) {}
    public record Deposit(long siteId, long bankId) {}

    static final PartitionKind SITE = PartitionKind.define("site");
    static final Table<Account> ACCOUNTS = Table.defineLendable(1, "accounts", SITE, Account.class);
    static final TransactionFunction<Deposit, Account> DEPOSIT = TransactionFunction.define("deposit", Deposit.class, Account.class)
            .homeIn(SITE, Deposit::siteId)
            .writes((context, deposit) -> {
                Account stored = context.get(ACCOUNTS, deposit.bankId(), deposit.siteId());
                Account account = new Account(deposit.bankId(), deposit.siteId(), stored == null ? 1 : stored.balance() + 1);
                context.put(ACCOUNTS, account);
                return Result.ok(account);
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(ACCOUNTS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(DEPOSIT);
    }
}
