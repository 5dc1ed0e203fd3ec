package sample;

import io.hotshard.api.*;
import java.util.*;

/** Has only tables. Replacements of the comments create other versions. */
public final class BasketApplication implements Application {
    static final PartitionKind USER = PartitionKind.define("user");

    public record Item(int quantity /* ITEM_FIELD */) {}
    public record Basket(@PartitionId long userId, long revision, List<Item> items) {}

    public record Profile(@PartitionId long userId, String name /* PROFILE_FIELD */) {
        public Profile {
            name = name.toLowerCase(Locale.ROOT);
        }
    }

    static final Table<Basket> BASKETS = Table.define(1, "baskets", USER, Basket.class);
    static final Table<Profile> PROFILES = Table.define(2, "profiles", USER, Profile.class);

    @Override
    public List<Table<?>> getTables() {
        return List.of(BASKETS, PROFILES);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of();
    }
}
