package io.hotshard.bench.executor;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ExecutorBenchmarkTest {
    @Test
    void passesAuditOfChurnAndChargesEveryRole(@TempDir Path dataDirectory) throws IOException {
        ExecutorBenchmark.Costs costs = ExecutorBenchmark.measureCosts(
                new TicketingMix(TicketingMix.Kind.CHURN, 5_000), 4_000, dataDirectory, Runnable::run);
        assertTrue(costs.leaderBytes() > 0 && costs.followerBytes() > 0 && costs.ownerBytes() > 0, costs::toString);
        assertTrue(costs.logBytes() > 0 && costs.ownerLogBytes() > 0, costs::toString);
    }
}
