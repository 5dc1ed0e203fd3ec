package io.hotshard.bench.run;

import static io.hotshard.ticketing.Functions.GET_AVAILABILITY;
import static io.hotshard.ticketing.Functions.LOAD_PAST_EVENTS;
import static io.hotshard.ticketing.Functions.LOAD_PAST_FANS;

import io.hotshard.api.Empty;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.HotshardClient;
import io.hotshard.ticketing.EventRequest;
import io.hotshard.ticketing.PastSales;
import io.hotshard.ticketing.PastSalesRequest;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Makes every shard generate its part of the past sales. A call carries only indexes, so one client drives all. */
final class HistoryLoader {
    /** Each stream has one call in flight, so this many overlap a shard's execution with its replication. */
    private static final int STREAMS_PER_SHARD = 4;

    private static final long PROGRESS_INTERVAL_SECONDS = 10;
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final HotshardClient client;
    private final PastSales sales;
    private final PrintStream log;
    private final AtomicInteger loadedEventCount = new AtomicInteger();

    /** client must have the admin token. */
    HistoryLoader(HotshardClient client, PastSales sales, PrintStream log) {
        this.client = client;
        this.sales = sales;
        this.log = log;
    }

    /** The last event is loaded after all others, so it marks a complete history. */
    boolean isLoaded() {
        return client.call(GET_AVAILABILITY, new EventRequest(sales.getEventId(sales.eventCount() - 1)))
                .isOk();
    }

    void loadHistory() throws IOException, InterruptedException {
        int streamCount = STREAMS_PER_SHARD * client.getDirectory().getShardCount();
        long lastIndex = sales.eventCount() - 1L;
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        try {
            CompletionService<Integer> streams = new ExecutorCompletionService<>(executor);
            for (int stream = 0; stream < streamCount; stream++) {
                int fromIndex = (int) (lastIndex * stream / streamCount);
                int toIndex = (int) (lastIndex * (stream + 1) / streamCount);
                var _ = streams.submit(() -> loadEvents(fromIndex, toIndex));
            }
            waitForStreams(streams, streamCount);
        } finally {
            executor.shutdownNow();
        }
        loadEvents((int) lastIndex, sales.eventCount());
    }

    private void waitForStreams(CompletionService<Integer> streams, int streamCount)
            throws IOException, InterruptedException {
        for (int remaining = streamCount; remaining > 0; ) {
            Future<Integer> stream = streams.poll(PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS);
            if (stream == null) {
                log.printf(Locale.ROOT, "%,d of %,d past events%n", loadedEventCount.get(), sales.eventCount());
                continue;
            }
            try {
                stream.get();
                remaining--;
            } catch (ExecutionException exception) {
                throw new IOException("loading the history failed: " + exception.getCause(), exception);
            }
        }
    }

    /** Loads the events and an equal share of the fans. Returns the event count. */
    private int loadEvents(int fromIndex, int toIndex) throws InterruptedException {
        for (int index = fromIndex; index < toIndex; index++) {
            loadPartitions(LOAD_PAST_FANS, index * PastSales.FANS_PER_EVENT, PastSales.FANS_PER_EVENT);
            loadPartitions(LOAD_PAST_EVENTS, index, 1);
            loadedEventCount.incrementAndGet();
        }
        return toIndex - fromIndex;
    }

    /** Halves a call that spans two shards. The functions skip what exists, so a retry needs no request ID. */
    private void loadPartitions(TransactionFunction<PastSalesRequest, Empty> function, int firstIndex, int count)
            throws InterruptedException {
        long deadlineNs = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        while (true) {
            try {
                client.call(function, new PastSalesRequest(sales, firstIndex, count));
                return;
            } catch (HotshardException error) {
                if (error.getErrorCode() == ErrorCode.TOO_LARGE && count > 1) {
                    loadPartitions(function, firstIndex, count / 2);
                    loadPartitions(function, firstIndex + count / 2, count - count / 2);
                    return;
                }
                if (!error.getErrorCode().isRetryable() || System.nanoTime() - deadlineNs > 0) {
                    throw error;
                }
                Thread.sleep(RETRY_DELAY);
            }
        }
    }
}
