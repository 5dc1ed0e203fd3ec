package io.hotshard.testkit.application;

import io.hotshard.api.Application;
import io.hotshard.api.Call;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.Result;
import io.hotshard.testkit.Requests;
import io.hotshard.testkit.Simulation;
import io.hotshard.testkit.Workload;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Runs an application's requests under crashes, partitions, disk faults and clock jumps, and then checks its
 * invariants. A run depends only on its seed, provided that the test draws from the given generator alone.
 *
 * <pre>{@code
 * FaultTest.forApplication(new FlashSale())
 *         .loadData(database -> database.call(ADD_STOCK, new StockRequest(1, 50)))
 *         .generateCalls(random -> new Call<>(RESERVE_ITEM, new ReserveRequest(1, random.nextInt(9), 1)))
 *         .checkInvariants((database, history) -> assertTrue(history.getValues(RESERVE_ITEM).size() <= 50))
 *         .runSeeds(0, 20);
 * }</pre>
 */
public final class FaultTest {
    private final Application application;
    private Consumer<Database> loader = _ -> {};
    private Function<RandomGenerator, Call<?, ?>> generator = _ -> {
        throw new IllegalStateException("the test has no calls; call generateCalls before runSeeds");
    };
    private BiConsumer<Database, ResultHistory> checker = (_, _) -> {};

    private FaultTest(Application application) {
        this.application = application;
    }

    public static FaultTest forApplication(Application application) {
        return new FaultTest(application);
    }

    /** Sets what creates the initial data of each run, before any fault. */
    public FaultTest loadData(Consumer<Database> newLoader) {
        loader = newLoader;
        return this;
    }

    /** Sets the source of requests. The follow-ups of a call are submitted when its result arrives. */
    public FaultTest generateCalls(Function<RandomGenerator, Call<?, ?>> newGenerator) {
        generator = newGenerator;
        return this;
    }

    /** Sets the assertions that end each run, once the faults have stopped and all requests have completed. */
    public FaultTest checkInvariants(BiConsumer<Database, ResultHistory> newChecker) {
        checker = newChecker;
        return this;
    }

    /** Throws AssertionError with the first seed in which an invariant fails or a function throws. */
    public void runSeeds(long firstSeed, int seedCount) {
        for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
            try {
                Simulation.runSeed(seed, ApplicationWorkload::new);
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError(
                        "seed=" + seed + " failed; runSeeds(" + seed + ", 1) repeats it: " + failure.getMessage(),
                        failure);
            }
        }
    }

    private final class ApplicationWorkload implements Workload {
        private final FailureRecorder failures = new FailureRecorder();
        private final ResultHistory history = new ResultHistory();
        private final RandomGenerator random;

        ApplicationWorkload(RandomGenerator random) {
            this.random = random;
        }

        @Override
        public Application getApplication() {
            return application;
        }

        @Override
        public FunctionMonitor getMonitor() {
            return failures;
        }

        @Override
        public void loadData(Requests requests) {
            loader.accept(new SimulatedDatabase(requests, failures));
        }

        @Override
        public void submitRequest(Requests requests) {
            submitCall(requests, generator.apply(random));
        }

        @Override
        public void checkInvariants(Requests requests) {
            failures.discardRefusals();
            failures.requireNoFailure();
            checker.accept(new SimulatedDatabase(requests, failures), history);
        }

        private <A extends Record, V extends Record> void submitCall(Requests requests, Call<A, V> call) {
            // The simulator sends some requests twice, and itself checks that their results are equal.
            AtomicBoolean answered = new AtomicBoolean();
            requests.submitRequest(call.function(), call.arguments(), outcome -> {
                Result<V> result = outcome.result();
                if (result != null && !answered.getAndSet(true)) {
                    history.addEntry(new ResultHistory.Entry<>(call.function(), call.arguments(), result));
                    call.followUps().apply(result).forEach(followUp -> submitCall(requests, followUp));
                }
            });
        }
    }
}
