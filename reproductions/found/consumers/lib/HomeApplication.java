package app;

import io.hotshard.api.*;
import java.util.*;
import java.util.zip.CRC32;

/** Each function increments its own counter, and has another kind of home. */
public final class HomeApplication implements Application {
    public record LongCounter(@PartitionId long id, long count) {}

    public record TextCounter(@PartitionId String id, long count) {}

    public record ArrayCounter(@PartitionId byte[] id, long count) {}

    public record Count(long count) {}

    public record LongKey(long id) {}

    public record TextKey(String id) {}

    public record ArrayKey(byte[] id) {}

    public record CheckedArrayKey(byte[] id) {
        public CheckedArrayKey {
            new CRC32().update(id);
        }
    }

    public record ChangedArrayKey(byte[] id) {
        public ChangedArrayKey {
            id[0] |= 32;
        }
    }

    static final PartitionKind NUMBER = PartitionKind.define("number");
    static final PartitionKind TEXT = PartitionKind.define("text");
    static final PartitionKind ARRAY = PartitionKind.define("array");
    static final Table<LongCounter> LONG_COUNTERS = Table.define(1, "longCounters", NUMBER, LongCounter.class);
    static final Table<TextCounter> TEXT_COUNTERS = Table.define(2, "textCounters", TEXT, TextCounter.class);
    static final Table<ArrayCounter> ARRAY_COUNTERS = Table.define(3, "arrayCounters", ARRAY, ArrayCounter.class);

    public static final List<TransactionFunction<?, ?>> FUNCTIONS = List.of(
            TransactionFunction.define("incrementDeclared", LongKey.class, Count.class)
                    .homeIn(NUMBER, LongKey::id)
                    .writes((context, key) -> incrementCounter(context, key.id())),
            TransactionFunction.define("incrementConstant", LongKey.class, Count.class)
                    .homeIn(NUMBER, key -> 77)
                    .writes((context, key) -> incrementCounter(context, 77)),
            TransactionFunction.define("incrementComputed", LongKey.class, Count.class)
                    .homeIn(NUMBER, key -> key.id() + 100)
                    .writes((context, key) -> incrementCounter(context, key.id() + 100)),
            TransactionFunction.define("incrementConstantText", LongKey.class, Count.class)
                    .homeInKey(TEXT, key -> "global")
                    .writes((context, key) -> incrementCounter(context, "global")),
            TransactionFunction.define("incrementCheckedText", TextKey.class, Count.class)
                    .homeInKey(TEXT, key -> Objects.requireNonNull(key.id(), "id"))
                    .writes((context, key) -> incrementCounter(context, key.id())),
            TransactionFunction.define("incrementArray", ArrayKey.class, Count.class)
                    .homeInKey(ARRAY, ArrayKey::id)
                    .writes((context, key) -> incrementCounter(context, key.id())),
            TransactionFunction.define("incrementCheckedArray", CheckedArrayKey.class, Count.class)
                    .homeInKey(ARRAY, CheckedArrayKey::id)
                    .writes((context, key) -> incrementCounter(context, key.id())),
            TransactionFunction.define("incrementChangedArray", ChangedArrayKey.class, Count.class)
                    .homeInKey(ARRAY, ChangedArrayKey::id)
                    .writes((context, key) -> incrementCounter(context, key.id())));

    static Result<Count> incrementCounter(TransactionContext context, long id) {
        LongCounter counter = context.get(LONG_COUNTERS, id);
        long count = counter == null ? 1 : counter.count() + 1;
        context.put(LONG_COUNTERS, new LongCounter(id, count));
        return Result.ok(new Count(count));
    }

    static Result<Count> incrementCounter(TransactionContext context, String id) {
        TextCounter counter = context.get(TEXT_COUNTERS, id);
        long count = counter == null ? 1 : counter.count() + 1;
        context.put(TEXT_COUNTERS, new TextCounter(id, count));
        return Result.ok(new Count(count));
    }

    static Result<Count> incrementCounter(TransactionContext context, byte[] id) {
        ArrayCounter counter = context.get(ARRAY_COUNTERS, id);
        long count = counter == null ? 1 : counter.count() + 1;
        context.put(ARRAY_COUNTERS, new ArrayCounter(id, count));
        return Result.ok(new Count(count));
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(LONG_COUNTERS, TEXT_COUNTERS, ARRAY_COUNTERS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return FUNCTIONS;
    }
}
