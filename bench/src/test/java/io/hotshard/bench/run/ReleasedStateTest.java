package io.hotshard.bench.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.bench.generator.RunResult;
import io.hotshard.bench.measurement.Tally;
import io.hotshard.bench.measurement.Tally.Counter;
import io.hotshard.bench.measurement.Tally.Latency;
import io.hotshard.bench.workload.RunPlan;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/**
 * The release b3c411d wrote the fixture with the steps load and run of
 * {@code bench churn --rate 100 --duration 2 --fans 200 --background-rate 50}. The expected figures are those that it printed.
 */
final class ReleasedStateTest {
    @Test
    void readsPlanAndResultOfFirstRelease() throws IOException {
        StateDirectory state = new StateDirectory(Path.of("src/test/resources/releases/b3c411d"));

        RunPlan plan = state.readPlan();

        assertEquals(440_060_303, plan.seed());
        assertEquals(6_151_774_000_000_000L, plan.hotEventId());
        assertEquals(0, plan.workload().hot().maxRequestIdAgeMs());
        try (RunResult result = new RunResult(plan.workload())) {
            state.readResult(result);
            Tally window = result.measurements.getWindow(1);
            assertEquals(196, window.getCount(Counter.DECISIONS));
            assertEquals(96, window.getCount(Counter.PAID_ORDERS));
            assertEquals(12.5, window.getPercentileMs(Latency.PAID, 99), 0.1);
            assertEquals(11.9, window.getPercentileMs(Latency.BACKGROUND, 99), 0.1);
        }
    }
}
