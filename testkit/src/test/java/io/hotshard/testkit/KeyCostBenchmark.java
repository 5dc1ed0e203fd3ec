package io.hotshard.testkit;

import io.hotshard.api.Application;
import io.hotshard.api.Empty;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import io.hotshard.testkit.application.TestCluster;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/**
 * Prints the CPU time per access for each type of key. It includes applying a put, and a share of the call and the simulator that is
 * equal for all types, so compare differences. Every access has another key, so each computes a digest.
 * CI does not run it: {@code scripts/mvn -q -pl testkit -am test -Dtest=KeyCostBenchmark -Dsurefire.failIfNoSpecifiedTests=false}.
 */
final class KeyCostBenchmark implements Application {
    private static final int ROW_COUNT = Integer.getInteger("rowCount", 100_000);
    private static final int ACCESSES_PER_CALL = 12;
    private static final int CALLS_PER_ROUND = 500;
    private static final int ROUND_COUNT = 240;

    record LongRow(@PartitionId long ownerId, @Key long key, long value) {}

    record StringRow(@PartitionId long ownerId, @Key String key, long value) {}

    record UuidRow(@PartitionId long ownerId, @Key UUID key, long value) {}

    /** The same data as a StringRow under an integer key, so that the rows have the same size. */
    record TextRow(@PartitionId long ownerId, @Key long key, String text, long value) {}

    enum Access {
        LONG_PUT,
        TEXT_PUT,
        STRING_PUT,
        UUID_PUT,
        LONG_GET,
        TEXT_GET,
        STRING_GET,
        UUID_GET
    }

    record Request(Access access, int firstIndex) {}

    private static final PartitionKind OWNER = PartitionKind.define("owner");
    private static final Table<LongRow> LONGS = Table.define(1, "longs", OWNER, LongRow.class);
    private static final Table<StringRow> STRINGS = Table.define(2, "strings", OWNER, StringRow.class);
    private static final Table<UuidRow> UUIDS = Table.define(3, "uuids", OWNER, UuidRow.class);
    private static final Table<TextRow> TEXTS = Table.define(4, "texts", OWNER, TextRow.class);

    private final TransactionFunction<Request, Empty> function = TransactionFunction.define(
                    "access", Request.class, Empty.class)
            .homeIn(OWNER, _ -> 1)
            .writes(this::accessRows);

    /** Random, so that the store has the same shape as for digests. */
    private final long[] numbers = new SplittableRandom(0).longs(ROW_COUNT).toArray();

    @Override
    public List<Table<?>> getTables() {
        return List.of(LONGS, STRINGS, UUIDS, TEXTS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(function);
    }

    @Test
    void printAccessTimes() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Map<Access, List<Long>> timesByAccess = new EnumMap<>(Access.class);
        try (TestCluster cluster = TestCluster.startCluster(this)) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                for (Access access : Access.values()) {
                    // A get reads rows that were put several rounds earlier.
                    int firstCallIndex = (round + (access.name().endsWith("GET") ? 8 : 0)) * CALLS_PER_ROUND;
                    List<Request> requests = new ArrayList<>();
                    for (int callIndex = firstCallIndex; requests.size() < CALLS_PER_ROUND; callIndex++) {
                        requests.add(
                                new Request(access, callIndex * ACCESSES_PER_CALL % (ROW_COUNT - ACCESSES_PER_CALL)));
                    }
                    long startNs = threads.getCurrentThreadCpuTime();
                    cluster.callConcurrently(function, requests);
                    long elapsedNs = threads.getCurrentThreadCpuTime() - startNs;
                    timesByAccess
                            .computeIfAbsent(access, _ -> new ArrayList<>())
                            .add(elapsedNs / CALLS_PER_ROUND / ACCESSES_PER_CALL);
                }
            }
        }
        timesByAccess.forEach((access, times) -> System.out.println(access + " medianNs="
                + times.stream().skip(ROUND_COUNT / 2).sorted().toList().get(ROUND_COUNT / 4)));
    }

    private Result<Empty> accessRows(TransactionContext context, Request request) {
        String[] texts = new String[ACCESSES_PER_CALL];
        for (int index = 0; index < ACCESSES_PER_CALL; index++) {
            texts[index] = "fan-" + (1_000_000 + request.firstIndex() + index) + "@example.com";
        }
        for (int index = 0; index < ACCESSES_PER_CALL; index++) {
            long number = numbers[request.firstIndex() + index];
            switch (request.access()) {
                case LONG_PUT -> context.put(LONGS, new LongRow(1, number, number));
                case TEXT_PUT -> context.put(TEXTS, new TextRow(1, number, texts[index], number));
                case STRING_PUT -> context.put(STRINGS, new StringRow(1, texts[index], number));
                case UUID_PUT -> context.put(UUIDS, new UuidRow(1, new UUID(number, number), number));
                case LONG_GET -> context.get(LONGS, 1, number);
                case TEXT_GET -> context.get(TEXTS, 1, number);
                case STRING_GET -> context.get(STRINGS, 1, texts[index]);
                case UUID_GET -> context.get(UUIDS, 1, new UUID(number, number));
            }
        }
        return Result.ok();
    }
}
