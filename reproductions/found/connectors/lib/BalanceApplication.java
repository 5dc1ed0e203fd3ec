package app;

import io.hotshard.api.*;
import java.util.List;

/** Each call moves an amount between two rows of one partition, so a partition's sum is 0. A row with the value 0 is deleted. */
public final class BalanceApplication implements Application {
    public record Item(@PartitionId long ownerId, @Key String name, long value, String padding/*FIELD*/) {}

    public record Move(long accountId, long ownerId, String source, String target, int paddingBytes) {}

    static final PartitionKind ACCOUNT = PartitionKind.define("account");
    static final PartitionKind OWNER = PartitionKind.define("owner");
    public static final Table<Item> ITEMS = Table.defineLendable(1, "items", OWNER, Item.class);

    static final TransactionFunction<Move, Item> MOVE_REMOTE = TransactionFunction.define("moveRemote", Move.class, Item.class)
            .homeIn(ACCOUNT, Move::accountId).writes(BalanceApplication::moveAmount);
    static final TransactionFunction<Move, Item> MOVE_LOCAL = TransactionFunction.define("moveLocal", Move.class, Item.class)
            .homeIn(OWNER, Move::ownerId).writes(BalanceApplication::moveAmount);

    static Result<Item> moveAmount(TransactionContext context, Move move) {
        context.prefetch(ITEMS, move.ownerId(), move.target());
        addAmount(context, move, move.source(), -1);
        return Result.ok(addAmount(context, move, move.target(), 1));
    }

    static Item addAmount(TransactionContext context, Move move, String name, long amount) {
        Item previous = context.get(ITEMS, move.ownerId(), name);
        long value = (previous == null ? 0 : previous.value()) + amount;
        if (value == 0) {
            context.delete(ITEMS, move.ownerId(), name);
        } else {
            context.put(ITEMS, new Item(move.ownerId(), name, value, /*MARK*/context.getTransactionId() + "x".repeat(move.paddingBytes())/*VALUE*/));
        }
        return new Item(move.ownerId(), name, value, ""/*VALUE*/);
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(ITEMS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(MOVE_REMOTE, MOVE_LOCAL);
    }
}
