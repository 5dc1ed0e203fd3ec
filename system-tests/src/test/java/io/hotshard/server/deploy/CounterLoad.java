package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Increments counters from random home partitions, so that most calls borrow a row. It never retries a call. */
final class CounterLoad implements AutoCloseable {
    private static final int COUNTER_COUNT = 20;
    private static final int NATIVE_THREAD_COUNT = 8;
    private static final int PROGRESS_CALL_COUNT = 200;

    @FunctionalInterface
    private interface Caller {
        String callIncrement(String argumentsJson) throws Exception;
    }

    private final CounterCluster cluster;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Queue<Object> failures = new ConcurrentLinkedQueue<>();
    private final AtomicLong resultCount = new AtomicLong();
    private final Semaphore completions = new Semaphore(0);
    private volatile boolean stopped;

    /** Starts calling with the Java client, and over HTTP on each of httpNodeIds. */
    CounterLoad(CounterCluster cluster, List<Integer> httpNodeIds) {
        this.cluster = cluster;
        for (int index = 0; index < NATIVE_THREAD_COUNT; index++) {
            startThread(json -> cluster.callNatively("increment", json).get().getStatus());
        }
        for (int nodeId : httpNodeIds) {
            startThread(json -> {
                JsonNode response = cluster.callOverHttp(nodeId, "increment", json);
                return response.path("status").asText(response.toString());
            });
        }
    }

    void awaitProgress() throws InterruptedException {
        completions.drainPermits();
        assertTrue(completions.tryAcquire(PROGRESS_CALL_COUNT, CounterCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    }

    /** Stops, and checks that every call had a result and took effect exactly once. */
    void stopAndAudit() throws IOException {
        close();
        assertEquals(List.of(), failures.stream().limit(5).toList(), "failureCount=" + failures.size());
        long totalCount = 0;
        for (long id = 0; id < COUNTER_COUNT; id++) {
            totalCount += cluster.readCounter(0, id).path("count").asLong();
        }
        assertEquals(resultCount.get(), totalCount);
    }

    @Override
    public void close() {
        stopped = true;
        threads.close();
    }

    private void startThread(Caller caller) {
        threads.execute(() -> {
            while (!stopped) {
                callOnce(caller);
                completions.release();
            }
        });
    }

    private void callOnce(Caller caller) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        try {
            String status = caller.callIncrement("{\"homeId\": %d, \"otherId\": %d}"
                    .formatted(random.nextInt(COUNTER_COUNT), random.nextInt(COUNTER_COUNT)));
            if (status.equals("OK")) {
                resultCount.incrementAndGet();
            } else {
                failures.add(status);
            }
        } catch (Exception e) {
            failures.add(e);
        }
    }
}
