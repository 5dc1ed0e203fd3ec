package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The warnings that name what a call or a backup waits for. */
final class WaitWarningTest {
    private static final String SLOW_CALL_LOGGER = "io.hotshard.engine.execution.SlowCallDetector";
    private static final String BACKUP_LOGGER = "io.hotshard.cluster.backup.ShardClient";
    private static final int WAIT_MS = 3000;

    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    @Test
    void namesShardWhoseGrantIsMissing() throws ReflectiveOperationException {
        scenario.network.holdMessages(Grant.class);
        scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(OWNER, 0));

        assertWarningsContain(
                " waits for rows of shardId=" + OWNER,
                LogCapture.captureWarnings(SLOW_CALL_LOGGER, () -> scenario.cluster.runFor(WAIT_MS)));
    }

    @Test
    void namesNoShardWhoseGrantArrivedDuringExecutorStall() throws ReflectiveOperationException {
        HeldFrames grants = scenario.network.holdMessages(Grant.class);
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(OWNER, 0));
        grants.waitForFrames(1);
        scenario.getLeader(HOME).deliverInput(replica -> replica.stallExecutor(WAIT_MS / 2));
        grants.releaseFrames();

        assertEquals(List.of(), LogCapture.captureWarnings(SLOW_CALL_LOGGER, () -> scenario.cluster.runFor(WAIT_MS)));
        assertEquals(1, increment.awaitCount());
    }

    @Test
    void namesUnreachableNodeWhileBackupWaits() throws ReflectiveOperationException {
        scenario.cluster.getNodes().forEach(node -> node.crashProcess(false));
        SplittableRandom random = new SplittableRandom(1);
        SimulatedBackupEnvironment environment = new SimulatedBackupEnvironment(scenario.cluster, random, () -> false);
        BackupOptions options = new BackupOptions(1024, WAIT_MS * EventQueue.MS);

        assertWarningsContain(
                "does not reply",
                LogCapture.captureWarnings(
                        BACKUP_LOGGER,
                        () -> assertThrows(
                                IOException.class, () -> SimulatedBackup.takeBackup(environment, options, random))));
    }

    private static void assertWarningsContain(String expectedText, List<String> warnings) {
        assertFalse(warnings.isEmpty(), "no warning was logged");
        warnings.forEach(warning -> assertTrue(warning.contains(expectedText), warning));
    }
}
