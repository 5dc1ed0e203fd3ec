package app;

import io.hotshard.api.*;
import java.util.*;
import org.jspecify.annotations.Nullable;

/** runScript applies gets, puts and deletions to tables whose keys can have equal digests. echoValues stores and returns every type. */
public final class CollisionApplication implements Application {
    public record Name(@PartitionId String first, @Key String second, @Key long third, long value) {}

    public record Step(String action, String first, String second, long third, long value) {}

    public record Script(long homeId, List<Step> steps) {}

    public record Reads(List<@Nullable Long> values) {}

    public enum Color { RED, OK }

    public record Inner(@Nullable String text, double number, List<@Nullable Color> colors, @Nullable @OpaqueId Long reference) {}

    public record Values(@PartitionId String id, @Key int index, boolean flag, long large, @OpaqueId long reference, double number, byte[] bytes, UUID uuid,
            int[] ints, long[] longs, List<List<Double>> matrix, List<@Nullable Inner> inners, @Nullable Inner inner, String text) {}

    public record ValuesKey(String id, int index) {}

    static final PartitionKind HOME = PartitionKind.define("home");
    static final PartitionKind NAME = PartitionKind.define("name");
    static final Table<Name> NAMES = Table.defineLendable(1, "names", NAME, Name.class);
    static final Table<Values> VALUES = Table.define(2, "values", NAME, Values.class);

    static Result<Reads> runScript(TransactionContext context, Script script) {
        List<Long> values = new ArrayList<>();
        for (Step step : script.steps()) {
            switch (step.action()) {
                case "put" -> context.put(NAMES, new Name(step.first(), step.second(), step.third(), step.value()));
                case "delete" -> context.delete(NAMES, step.first(), step.second(), step.third());
                default -> {
                    Name name = context.get(NAMES, step.first(), step.second(), step.third());
                    values.add(name == null ? null : name.value());
                }
            }
        }
        return Result.ok(new Reads(values));
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(NAMES, VALUES);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(
                TransactionFunction.define("runScript", Script.class, Reads.class).homeIn(HOME, Script::homeId).writes(CollisionApplication::runScript),
                TransactionFunction.define("echoValues", Values.class, Values.class).homeInKey(NAME, Values::id).writes((context, values) -> {
                    context.put(VALUES, values);
                    return Result.ok(values);
                }),
                TransactionFunction.define("getValues", ValuesKey.class, Values.class).homeInKey(NAME, ValuesKey::id).rejectWith(Color.class).reads((context, key) -> {
                    Values values = context.get(VALUES, key.id(), key.index());
                    return values == null ? Result.reject(Color.OK) : Result.ok(values);
                }));
    }
}
