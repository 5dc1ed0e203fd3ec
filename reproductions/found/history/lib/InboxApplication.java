package inbox;

import io.hotshard.api.*;
import java.util.List;

/** A user has a lendable wallet, and messages that only its own shard inserts. */
public final class InboxApplication implements Application {
    public record Wallet(@PartitionId long userId, long balanceCents) {}

    public record Message(@PartitionId long userId, @Key long messageId) {}

    public record ChargeRequest(long shopId, long userId) {}

    public record ShopRequest(long shopId) {}

    public static final PartitionKind SHOP = PartitionKind.define("shop");
    public static final PartitionKind USER = PartitionKind.define("user");
    public static final Table<Wallet> WALLETS = Table.defineLendable(1, "wallets", USER, Wallet.class);
    public static final Table<Message> MESSAGES = Table.define(2, "messages", USER, Message.class);

    public static final TransactionFunction<ChargeRequest, Empty> CHARGE_WALLET =
            TransactionFunction.define("chargeWallet", ChargeRequest.class, Empty.class)
                    .homeIn(SHOP, ChargeRequest::shopId).writes(InboxApplication::chargeWallet);
    public static final TransactionFunction<Message, Empty> ADD_MESSAGE =
            TransactionFunction.define("addMessage", Message.class, Empty.class)
                    .homeIn(USER, Message::userId).writes(InboxApplication::addMessage);
    /** Logs only its result. */
    public static final TransactionFunction<ShopRequest, Empty> VISIT_SHOP =
            TransactionFunction.define("visitShop", ShopRequest.class, Empty.class)
                    .homeIn(SHOP, ShopRequest::shopId).writes((context, request) -> Result.ok());

    private static Result<Empty> chargeWallet(TransactionContext context, ChargeRequest request) {
        Wallet wallet = context.get(WALLETS, request.userId());
        context.put(WALLETS, new Wallet(request.userId(), (wallet == null ? 0 : wallet.balanceCents()) - 1));
        return Result.ok();
    }

    private static Result<Empty> addMessage(TransactionContext context, Message message) {
        context.put(MESSAGES, message);
        return Result.ok();
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(WALLETS, MESSAGES);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(CHARGE_WALLET, ADD_MESSAGE, VISIT_SHOP);
    }
}
