import io.hotshard.api.Application;
import io.hotshard.api.Empty;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.List;

/** The deployed application of a fixture. Its initial version lacks the lines that end with "// deployed". */
public final class Ledger implements Application {
    public enum Rejection {
        INSUFFICIENT_FUNDS
    }

    public record Wallet(@PartitionId long fanId, long balanceCents) {}

    public record WalletRequest(long fanId) {}

    public record Deposit(long fanId, long amountCents) {}

    public record Transfer(long fromFanId, long toFanId, long amountCents) {}

    public record Bonus(long fanId, long amountCents, long delayMs) {}

    private static final PartitionKind FAN = PartitionKind.define("fan");
    private static final Table<Wallet> WALLETS = Table.defineLendable(1, "wallets", FAN, Wallet.class);
    private static final TransactionFunction<Bonus, Wallet> PAY_BONUS = TransactionFunction.define(
                    "payBonus", Bonus.class, Wallet.class)
            .homeIn(FAN, Bonus::fanId)
            .writes(Ledger::payBonus);
    private static final TransactionFunction<Bonus, Empty> SCHEDULE_BONUS = TransactionFunction.define(
                    "scheduleBonus", Bonus.class, Empty.class)
            .homeIn(FAN, Bonus::fanId)
            .writes(Ledger::scheduleBonus);

    @Override
    public List<Table<?>> getTables() {
        return List.of(WALLETS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(
                PAY_BONUS, // deployed
                SCHEDULE_BONUS, // deployed
                TransactionFunction.define("getWallet", WalletRequest.class, Wallet.class)
                        .homeIn(FAN, WalletRequest::fanId)
                        .reads((context, request) -> Result.ok(readWallet(context, request.fanId()))),
                TransactionFunction.define("depositFunds", Deposit.class, Wallet.class)
                        .homeIn(FAN, Deposit::fanId)
                        .writes((context, deposit) -> addCents(context, deposit.fanId(), deposit.amountCents())),
                TransactionFunction.define("transferFunds", Transfer.class, Empty.class)
                        .homeIn(FAN, Transfer::fromFanId)
                        .rejectWith(Rejection.class)
                        .writes(Ledger::transferFunds));
    }

    private static Result<Empty> transferFunds(TransactionContext context, Transfer transfer) {
        if (readWallet(context, transfer.fromFanId()).balanceCents() < transfer.amountCents()) {
            return Result.reject(Rejection.INSUFFICIENT_FUNDS);
        }
        addCents(context, transfer.fromFanId(), -transfer.amountCents());
        addCents(context, transfer.toFanId(), transfer.amountCents());
        return Result.ok();
    }

    private static Result<Empty> scheduleBonus(TransactionContext context, Bonus bonus) {
        context.schedule(context.getTimeMs() + bonus.delayMs(), PAY_BONUS, bonus);
        return Result.ok();
    }

    private static Result<Wallet> payBonus(TransactionContext context, Bonus bonus) {
        if (context.get(WALLETS, bonus.fanId()) == null) {
            throw new IllegalStateException("fanId=" + bonus.fanId() + " has no wallet");
        }
        return addCents(context, bonus.fanId(), bonus.amountCents());
    }

    private static Result<Wallet> addCents(TransactionContext context, long fanId, long amountCents) {
        Wallet wallet = new Wallet(fanId, readWallet(context, fanId).balanceCents() + amountCents);
        context.put(WALLETS, wallet);
        return Result.ok(wallet);
    }

    private static Wallet readWallet(TransactionContext context, long fanId) {
        Wallet wallet = context.get(WALLETS, fanId);
        return wallet != null ? wallet : new Wallet(fanId, 0);
    }
}
