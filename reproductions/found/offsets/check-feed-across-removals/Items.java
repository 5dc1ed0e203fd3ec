package app;

import io.hotshard.api.*;
import java.util.List;

/** The checker replaces the comments that name a variant, and the lists of tables and functions. */
public final class Items implements Application {
    public enum Color { RED /*CONSTANT*/ }

    public record Detail(Color color /*NESTED*/) {}

    public record Item(@PartitionId long id, List<Detail> details /*FIELD*/) {}

    public record Key(@PartitionId long id) {}

    static final PartitionKind USER = PartitionKind.define("user");
    static final Table<Key> KEYS = Table.define(1, "keys", USER, Key.class);
    static final Table<Item> ITEMS = Table.define(2, "items", USER, Item.class);
    static final TransactionFunction<Key, Empty> PUT_KEY = TransactionFunction.define("putKey", Key.class, Empty.class)
            .homeIn(USER, Key::id)
            .writes((context, key) -> {
                context.put(KEYS, key);
                return Result.ok();
            });
    static final TransactionFunction<Key, Empty> PUT_ITEM = TransactionFunction.define("putItem", Key.class, Empty.class)
            .homeIn(USER, Key::id)
            .writes((context, key) -> {
                Color color = Color.values()[Color.values().length - 1];
                context.put(ITEMS, new Item(key.id(), List.of(new Detail(color /*SIZE*/)) /*AUTHOR*/));
                return Result.ok();
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(KEYS, ITEMS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(PUT_KEY, PUT_ITEM);
    }
}
