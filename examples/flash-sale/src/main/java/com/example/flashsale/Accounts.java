package com.example.flashsale;

import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;

/** Store credit. The table is lendable, so that a checkout can debit an account from the item's shard. */
public final class Accounts {
    public record Account(@PartitionId long shopperId, long creditCents) {
        Account addCents(long amountCents) {
            return new Account(shopperId, Math.addExact(creditCents, amountCents));
        }
    }

    public record Credit(long shopperId, int amountCents) {
        public Credit {
            Arguments.requirePositive("amountCents", amountCents);
        }
    }

    public static final PartitionKind SHOPPER = PartitionKind.define("shopper");
    public static final Table<Account> ACCOUNTS = Table.defineLendable(2, "accounts", SHOPPER, Account.class);

    public static final TransactionFunction<Credit, Account> ADD_CREDIT =
            TransactionFunction.define("addCredit", Credit.class, Account.class)
                    .homeIn(SHOPPER, Credit::shopperId)
                    .writes(Accounts::addCredit);

    private Accounts() {}

    static Account getAccount(TransactionContext context, long shopperId) {
        Account account = context.get(ACCOUNTS, shopperId);
        return account == null ? new Account(shopperId, 0) : account;
    }

    private static Result<Account> addCredit(TransactionContext context, Credit credit) {
        Account account = getAccount(context, credit.shopperId()).addCents(credit.amountCents());
        context.put(ACCOUNTS, account);
        return Result.ok(account);
    }
}
