package sample;

import io.hotshard.api.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

/** Each case uses a context or a guarded JDK method, and returns text that can be compared between releases. */
public final class ContextApplication implements Application {
    static final PartitionKind USER = PartitionKind.define("user");
    static final int CAPACITY = 20_000_000;

    public record Row(@PartitionId long userId, @Key String name) {}
    public record Request(long userId, String caseName) {}
    public record Output(List<String> values) {}

    static final Table<Row> ROWS = Table.define(1, "rows", USER, Row.class);
    static final Table<Row> LENDABLE_ROWS = Table.defineLendable(2, "lendableRows", USER, Row.class);
    static final ThreadLocal<TransactionContext> RETAINED_CONTEXT = new ThreadLocal<>();

    static String describeOutcome(Supplier<?> action) {
        try {
            return String.valueOf(action.get());
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            return e.getClass().getSimpleName() + "/" + (e.getCause() == null ? null : e.getCause().getClass().getSimpleName());
        }
    }

    static int recurse(int depth) {
        return recurse(depth + 1) + 1;
    }

    static String mapConcurrently(Function<Integer, Object> mapper) {
        return describeOutcome(() -> Stream.of(1, 2, 3).gather(Gatherers.mapConcurrent(2, mapper)).toList());
    }

    static Object runCase(TransactionContext context, Request request) {
        long userId = request.userId();
        switch (request.caseName()) {
            case "retainContext":
                RETAINED_CONTEXT.set(context);
                return "retained";
            case "useRetainedContext":
                return describeOutcome(() -> {
                    RETAINED_CONTEXT.get().put(ROWS, new Row(userId, "stale"));
                    return "accepted";
                }) + " " + context.get(ROWS, userId, "stale");
            case "borrowRows":
                LongStream.range(10, 30).forEach(id -> context.put(LENDABLE_ROWS, new Row(id, "name")));
                return LongStream.range(10, 30).filter(id -> context.get(LENDABLE_ROWS, id, "name") != null).count();
            case "repeatCapacity": {
                ArrayList<Object> list = new ArrayList<>(CAPACITY);
                IntStream.range(0, 50).forEach(_ -> list.ensureCapacity(CAPACITY));
                return new byte[2_000_000].length;
            }
            case "repeatSize": {
                Vector<Object> vector = new Vector<>();
                vector.setSize(CAPACITY);
                vector.setSize(CAPACITY);
                return vector.size();
            }
            case "repeatBuilderCapacity": {
                StringBuilder builder = new StringBuilder();
                IntStream.range(0, 5).forEach(_ -> builder.ensureCapacity(4 * CAPACITY));
                return builder.capacity();
            }
            case "growSeparateLists": {
                List<ArrayList<Object>> lists = Stream.generate(ArrayList<Object>::new).limit(100).toList();
                lists.forEach(list -> list.ensureCapacity(CAPACITY));
                return lists.size();
            }
            case "throwInMapper":
                return mapConcurrently(_ -> { throw new AssertionError(); })
                        + mapConcurrently(_ -> { throw new IllegalStateException(); })
                        + mapConcurrently(value -> recurse(value))
                        + mapConcurrently(_ -> null);
            case "countEmptyRanges":
                return List.of(
                        LongStream.range(Long.MAX_VALUE, Long.MIN_VALUE).count(),
                        IntStream.rangeClosed(1, 0).sum(),
                        IntStream.range(5, -5).spliterator().getExactSizeIfKnown(),
                        Stream.of(2, 1).sorted().spliterator().getExactSizeIfKnown());
            case "sumUnlimitedRange":
                return LongStream.rangeClosed(Long.MIN_VALUE, Long.MAX_VALUE).sum();
            default:
                throw new IllegalArgumentException("caseName=" + request.caseName() + " is unknown");
        }
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(ROWS, LENDABLE_ROWS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(TransactionFunction.define("runCase", Request.class, Output.class)
                .homeIn(USER, Request::userId)
                .writes((context, request) -> Result.ok(new Output(List.of(String.valueOf(runCase(context, request)))))));
    }
}
