package io.hotshard.testkit.application;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.testkit.CallOutcome;
import io.hotshard.testkit.ClusterOptions;
import io.hotshard.testkit.Requests;
import io.hotshard.testkit.SimulatedCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * Runs an application on the production engine, in the test's thread, with several shards and no faults. The clock
 * stands still between calls of {@link #advanceTime}. Every method returns once all due scheduled calls have run, and
 * throws AssertionError if one of them threw.
 *
 * <pre>{@code
 * try (TestCluster cluster = TestCluster.startCluster(new FlashSale())) {
 *     cluster.call(RESERVE_ITEM, new ReserveRequest(itemId, shopperId, 2));
 *     cluster.advanceTime(Duration.ofMinutes(10));
 *     assertEquals(List.of(), cluster.readTable(RESERVATIONS));
 * }
 * }</pre>
 */
public final class TestCluster implements Database, AutoCloseable {
    private static final int SHARD_COUNT = 8;
    private static final int TIMEOUT_MS = 60_000;
    /** Longer than a heartbeat interval, after which every shard has seen the current time. */
    private static final int QUIET_PERIOD_MS = 100;

    private final FailureRecorder failures = new FailureRecorder();
    private final SplittableRandom random = new SplittableRandom(0);
    private final SimulatedCluster cluster;
    private final Requests requests;
    private Instant time;

    private TestCluster(Application application) {
        ClusterOptions options = ClusterOptions.createUnreplicated(SHARD_COUNT);
        cluster = new SimulatedCluster(0, new Catalog(application, 0, failures), options);
        requests = cluster.getRequests();
        time = Instant.ofEpochMilli(options.shardOptions().clusterCreationTimeMs());
        cluster.freezeWallTime(getTimeMs());
        cluster.waitUntilHealthy(TIMEOUT_MS);
    }

    public static TestCluster startCluster(Application application) {
        return new TestCluster(application);
    }

    @Override
    public <A extends Record, V extends Record> Result<V> call(TransactionFunction<A, V> function, A arguments) {
        return call(function, arguments, createRequestId());
    }

    /** Calls function with requestId, so that a test can repeat a request. */
    public <A extends Record, V extends Record> Result<V> call(
            TransactionFunction<A, V> function, A arguments, RequestId requestId) {
        return awaitResults(function, List.of(requests.submitCall(function, arguments, requestId)))
                .getFirst();
    }

    /** Returns the result of the write with requestId, or else cancels it and returns an empty Optional. */
    public <A extends Record, V extends Record> Optional<Result<V>> cancelRequest(
            TransactionFunction<A, V> function, A arguments, RequestId requestId) {
        CallOutcome<V> outcome =
                requests.submitCancellation(function, arguments, requestId).get();
        HotshardException error = outcome.error();
        return error != null && error.getErrorCode() == ErrorCode.REQUEST_CANCELLED
                ? Optional.empty()
                : Optional.of(failures.getResult(function, outcome));
    }

    /** Starts one call for each element of arguments at the same instant, and returns the results in that order. */
    public <A extends Record, V extends Record> List<Result<V>> callConcurrently(
            TransactionFunction<A, V> function, List<A> arguments) {
        return awaitResults(
                function,
                arguments.stream()
                        .map(element -> requests.submitCall(function, element, createRequestId()))
                        .toList());
    }

    /** Returns a new ID with the cluster's time. {@link RequestId#generate} would use the real time. */
    public RequestId createRequestId() {
        return RequestId.create(getTimeMs(), random);
    }

    /** Returns the time that functions see. */
    public long getTimeMs() {
        return time.toEpochMilli();
    }

    /** Moves the clock in one step, and then runs the scheduled calls that are due, which all see the new time. */
    public void advanceTime(Duration duration) {
        if (duration.isNegative()) {
            throw new IllegalArgumentException("duration=" + duration + " is negative");
        }
        time = time.plus(duration);
        // A shard expires no request ID because its wall clock alone has jumped.
        cluster.skipMonotonicTime(duration.toNanos());
        cluster.freezeWallTime(getTimeMs());
        cluster.waitUntilQuiet(QUIET_PERIOD_MS, TIMEOUT_MS);
        failures.requireNoFailure();
    }

    @Override
    public <R extends Record> List<R> readTable(Table<R> table) {
        return new SimulatedDatabase(requests, failures).readTable(table);
    }

    /** Frees the cluster's native memory. */
    @Override
    public void close() {
        cluster.close();
    }

    private <V extends Record> List<Result<V>> awaitResults(
            TransactionFunction<?, V> function, List<Supplier<CallOutcome<V>>> calls) {
        List<CallOutcome<V>> outcomes = calls.stream().map(Supplier::get).toList();
        cluster.waitUntilQuiet(QUIET_PERIOD_MS, TIMEOUT_MS);
        List<Result<V>> results = outcomes.stream()
                .map(outcome -> failures.getResult(function, outcome))
                .toList();
        failures.requireNoFailure();
        return results;
    }
}
