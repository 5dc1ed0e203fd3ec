package io.hotshard.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The two ways in which large HTTP results delay a node's heartbeats. See journal/bugs/replication/large-results-cause-elections.md. */
final class LargeResultTest implements Application {
    public record Query(long hallId) {}

    public record Seats(int[] seats) {}

    private static final int CONNECTION_COUNT = 8;
    private static final Result<Seats> RESULT = Result.ok(new Seats(new int[900_000]));
    private static final TransactionFunction<Query, Seats> LIST_SEATS = TransactionFunction.define(
                    "listSeats", Query.class, Seats.class)
            .homeIn(PartitionKind.define("hall"), Query::hallId)
            .reads((_, _) -> RESULT);

    @Override
    public List<Table<?>> getTables() {
        return List.of();
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(LIST_SEATS);
    }

    @Test
    void yieldsLoopBetweenLargeResults() {
        List<CompletableFuture<byte[]>> replies = new ArrayList<>();
        FunctionRoutes.FunctionCaller caller = (_, _) -> {
            replies.add(new CompletableFuture<>());
            return replies.getLast();
        };
        // The route reads the load once for each formatted result.
        Thread loopThread = Thread.currentThread();
        AtomicInteger formattedCount = new AtomicInteger();
        LongSupplier loadSupplier = () -> {
            if (Thread.currentThread().equals(loopThread)) {
                formattedCount.incrementAndGet();
            }
            return 0;
        };
        FrontEndSchemas catalogs = new FrontEndSchemas(new Catalog(this));
        HttpRouter router = new HttpPeer().router;
        new FunctionRoutes(() -> catalogs, (_, _) -> caller, new UUID(0, 1), loadSupplier, new HttpCallMonitor())
                .addTo(router);
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            new HttpPeer(router)
                    .sendText(HttpPeer.formatRequest(
                            "POST /v1/functions/listSeats",
                            "{\"hallId\": 1}",
                            "Authorization: Bearer " + HttpPeer.TOKEN));
        }
        ByteWriter result = new ByteWriter();
        LIST_SEATS.getResultCodec().encode(RESULT, result);

        // One iteration of the loop reads all replies.
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            replies.get(index).complete(result.toByteArray());
        }

        assertTrue(formattedCount.get() <= 1, "formattedCount=" + formattedCount);
    }

    /** The serial collector grows the heap, and touches the new pages, while all threads are stopped. */
    @Test
    @ExpectedToFail(value = "the heap starts at half of its maximum", withExceptions = AssertionFailedError.class)
    void neverGrowsHeapDuringCollection() throws IOException {
        try (InputStream input = LargeResultTest.class.getResourceAsStream("/server.jvm-options")) {
            String options = new String(input.readAllBytes(), UTF_8);
            assertEquals(findOptionValue(options, "-Xmx"), findOptionValue(options, "-Xms"), "initial heap size");
        }
    }

    private static String findOptionValue(String options, String name) {
        return Pattern.compile("(?m)^" + name + "(\\S+)$")
                .matcher(options)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }
}
