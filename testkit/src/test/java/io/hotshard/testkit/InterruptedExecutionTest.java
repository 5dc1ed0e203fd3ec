package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An execution that the monitor stops on a cold start leaves no result, and is repeated. */
final class InterruptedExecutionTest {
    record Counter(@PartitionId long id, long count) {}

    /** Stops the first two executions of INCREMENT after they have written. */
    private static final class ColdMonitor implements FunctionMonitor {
        int interruptionCount;
        boolean incrementRan;
        boolean isExecuting;

        @Override
        public void beginExecution(TransactionFunction<?, ?> function, Phase phase) {
            isExecuting = true;
        }

        @Override
        public boolean endExecution() {
            isExecuting = false;
            return false;
        }

        @Override
        public void checkLimits() {
            if (incrementRan && interruptionCount < 2) {
                throw new IllegalStateException("interrupted");
            }
        }

        @Override
        public boolean permitsRetry(TransactionFunction<?, ?> function) {
            interruptionCount++;
            return true;
        }
    }

    private static final PartitionKind KIND = PartitionKind.define("counter");
    private static final Table<Counter> COUNTERS = Table.define(1, "counters", KIND, Counter.class);

    private final ColdMonitor monitor = new ColdMonitor();
    private final TransactionFunction<Counter, Empty> increment = TransactionFunction.define(
                    "increment", Counter.class, Empty.class)
            .homeIn(KIND, Counter::id)
            .writes((context, initial) -> {
                Counter counter = context.get(COUNTERS, initial.id());
                context.put(COUNTERS, counter == null ? initial : new Counter(counter.id(), counter.count() + 1));
                monitor.incrementRan = true;
                return Result.ok();
            });
    private final TransactionFunction<Counter, Empty> schedule = TransactionFunction.define(
                    "schedule", Counter.class, Empty.class)
            .homeIn(KIND, Counter::id)
            .writes((context, initial) -> {
                context.schedule(context.getTimeMs(), increment, initial);
                return Result.ok();
            });

    private final TransactionFunction<Counter, Empty> incrementWithColdSelector = TransactionFunction.define(
                    "incrementWithColdSelector", Counter.class, Empty.class)
            .homeIn(KIND, counter -> {
                if (monitor.isExecuting && monitor.interruptionCount < 2) {
                    throw new IllegalStateException("interrupted");
                }
                return counter.id();
            })
            .writes(increment.getBody());

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new Catalog(
                    new CatalogUpdateTest.Version(
                            List.of(COUNTERS), List.of(increment, schedule, incrementWithColdSelector)),
                    0,
                    monitor),
            ClusterOptions.createUnreplicated(1));

    @Test
    void clientRetriesInterruptedCall() {
        assertTakesEffectOnce(increment);
    }

    @Test
    void clientRetriesCallWithInterruptedSelector() {
        assertTakesEffectOnce(incrementWithColdSelector);
    }

    @Test
    void shardRepeatsInterruptedScheduledCall() {
        assertTakesEffectOnce(schedule);
    }

    private void assertTakesEffectOnce(TransactionFunction<Counter, Empty> function) {
        cluster.getRequests().executeRequest(function, new Counter(1, 1));
        cluster.runFor(1000);
        assertEquals(2, monitor.interruptionCount);
        assertEquals(List.of(new Counter(1, 1)), cluster.getRequests().exportTable(COUNTERS));
    }
}
