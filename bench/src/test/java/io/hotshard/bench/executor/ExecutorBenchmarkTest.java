package io.hotshard.bench.executor;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ExecutorBenchmarkTest {
    @Test
    void passesAuditOfChurnAndChargesEveryRole(@TempDir Path dataDirectory) throws IOException {
        assertEveryRoleCharged(new TicketingMix(CallMix.Kind.CHURN, 5_000), dataDirectory);
    }

    @Test
    void passesAuditOfShopJarAndChargesEveryRole(@TempDir Path dataDirectory) throws IOException {
        assertEveryRoleCharged(new ShopMix(CallMix.Kind.CHURN, 5_000), dataDirectory);
    }

    @Test
    void passesAuditOfFullOrdersAndChargesEveryRole(@TempDir Path dataDirectory) throws IOException {
        assertEveryRoleCharged(new OrderMix(true, 5_000), dataDirectory);
    }

    private static void assertEveryRoleCharged(CallMix mix, Path dataDirectory) throws IOException {
        ExecutorBenchmark.Costs costs = ExecutorBenchmark.measureCosts(
                mix, 50 * mix.getKind().attemptsPerMs, dataDirectory, Runnable::run, Runnable::run);
        assertTrue(costs.leaderBytes() > 0 && costs.followerBytes() > 0 && costs.ownerBytes() > 0, costs::toString);
        assertTrue(costs.logBytes() > 0 && costs.ownerLogBytes() > 0, costs::toString);
    }
}
