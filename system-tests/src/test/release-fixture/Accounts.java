import io.hotshard.api.Application;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.List;

/**
 * The application of VersionsFixture, which replaces the value of VERSION. Version 3 lacks the lines that end with
 * "// removed". Every write returns its transaction ID, so a second execution has another result.
 */
public final class Accounts implements Application {
    private static final int VERSION = 1;

    /** Only these accounts have another home in each version, which the sample arguments of deploy do not detect. */
    static final long FIRST_ROUTED_ID = 7_700_123_457L;

    static final int ROUTED_COUNT = 4;

    /** Rises in version 2, and falls in version 3. */
    private static final long MAX_CENTS = VERSION == 3 ? 50 : 100 * VERSION;

    public record Account(@PartitionId long accountId, long balanceCents) {}

    public record AccountRequest(long accountId) {}

    public record Credit(long accountId, long amountCents) {}

    public record ClampedCredit(long accountId, long amountCents) {
        public ClampedCredit {
            amountCents = Math.min(amountCents, MAX_CENTS);
        }
    }

    public record AliasedCredit(long accountId, long amountCents) {
        public AliasedCredit {
            accountId = routeAccount(accountId);
        }
    }

    /** Only version 1 normalizes this, and only version 2 computes its home. */
    public record RehomedCredit(long accountId, long amountCents) {
        public RehomedCredit {
            amountCents = VERSION == 1 ? Math.min(amountCents, MAX_CENTS) : amountCents; // removed
        }
    }

    public record Receipt(int version, long transactionId, long accountId, long balanceCents) {}

    public record ClassVersion(int javaRelease) {}

    /** A multi-release jar has a second version of this class. */
    static final class Versioned {
        static int getJavaRelease() {
            return 8;
        }
    }

    private static final PartitionKind ACCOUNT = PartitionKind.define("account");
    private static final Table<Account> ACCOUNTS = Table.define(1, "accounts", ACCOUNT, Account.class);

    @Override
    public List<Table<?>> getTables() {
        return List.of(ACCOUNTS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(
                defineCredit("credit"),
                defineCredit("creditRemoved"), // removed
                TransactionFunction.define("creditRouted", Credit.class, Receipt.class)
                        .homeIn(ACCOUNT, credit -> routeAccount(credit.accountId()))
                        .writes((context, credit) ->
                                addCents(context, routeAccount(credit.accountId()), credit.amountCents())),
                TransactionFunction.define("creditClamped", ClampedCredit.class, Receipt.class)
                        .homeIn(ACCOUNT, ClampedCredit::accountId)
                        .writes((context, credit) -> addCents(context, credit.accountId(), credit.amountCents())),
                TransactionFunction.define("creditAliased", AliasedCredit.class, Receipt.class)
                        .homeIn(ACCOUNT, AliasedCredit::accountId)
                        .writes((context, credit) -> addCents(context, credit.accountId(), credit.amountCents())),
                TransactionFunction.define("creditRehomed", RehomedCredit.class, Receipt.class)
                        .homeIn(
                                ACCOUNT,
                                VERSION == 2 ? credit -> routeAccount(credit.accountId()) : RehomedCredit::accountId)
                        .writes((context, credit) -> addCents(
                                context,
                                VERSION == 2 ? routeAccount(credit.accountId()) : credit.accountId(),
                                credit.amountCents())),
                TransactionFunction.define("getAccount", AccountRequest.class, Account.class)
                        .homeIn(ACCOUNT, AccountRequest::accountId)
                        .reads((context, request) -> Result.ok(readAccount(context, request.accountId()))),
                TransactionFunction.define("getClassVersion", AccountRequest.class, ClassVersion.class)
                        .homeIn(ACCOUNT, AccountRequest::accountId)
                        .reads((context, request) -> Result.ok(new ClassVersion(Versioned.getJavaRelease()))));
    }

    private static TransactionFunction<Credit, Receipt> defineCredit(String name) {
        return TransactionFunction.define(name, Credit.class, Receipt.class)
                .homeIn(ACCOUNT, Credit::accountId)
                .writes((context, credit) -> addCents(context, credit.accountId(), credit.amountCents()));
    }

    private static long routeAccount(long accountId) {
        boolean isRouted = accountId >= FIRST_ROUTED_ID && accountId < FIRST_ROUTED_ID + ROUTED_COUNT;
        return isRouted ? accountId + VERSION * ROUTED_COUNT : accountId;
    }

    private static Result<Receipt> addCents(TransactionContext context, long accountId, long amountCents) {
        Account account = new Account(accountId, readAccount(context, accountId).balanceCents() + amountCents);
        context.put(ACCOUNTS, account);
        return Result.ok(new Receipt(VERSION, context.getTransactionId(), accountId, account.balanceCents()));
    }

    private static Account readAccount(TransactionContext context, long accountId) {
        Account account = context.get(ACCOUNTS, accountId);
        return account != null ? account : new Account(accountId, 0);
    }
}
