package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Preconditions.requireState;
import static io.hotshard.testkit.Preconditions.runSetup;
import static io.hotshard.testkit.Scenario.HOME;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.testkit.CounterApplication.CounterId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A shard is recovered from a replica that has kept its checkpoint, but has lost log entries. */
final class LostLogRecoveryTest {
    private static final String LOG_FILE_PREFIX = "log-";
    private static final int RETENTION_MS = 5000;
    private static final int CHECKPOINT_INTERVAL_BYTES = 4096;
    /** That of the recover command. */
    private static final int ELECTION_TIMEOUT_MS = 30_000;

    @AutoClose
    private final Scenario scenario = Scenario.startWithRetention(RETENTION_MS, CHECKPOINT_INTERVAL_BYTES);

    private final List<ReplicaHost> hosts = scenario.getHosts(HOME);

    @Test
    void electsLaggingReplicaIfTheOtherLacksItsCheckpointEnd() {
        hosts.get(2).closeReplica();
        // Every checkpoint overlaps writes, so its rows are consistent only with later log entries.
        sendIncrements(2000);
        hosts.forEach(ReplicaHost::closeReplica);
        Map<String, byte[]> files = hosts.get(1).getFiles().copyFiles();
        requireState(files.containsKey("checkpoint"), "the follower has no checkpoint");
        files.keySet().removeIf(name -> name.startsWith(LOG_FILE_PREFIX));
        hosts.get(1).getFiles().restoreFiles(files);

        recoverShard(hosts.subList(1, 3));
        scenario.cluster.runFor(ELECTION_TIMEOUT_MS);

        assertTrue(scenario.isServing(HOME), scenario.cluster.getShard(HOME)::describeReplicas);
    }

    @Test
    void executesNoRequestAgainWhoseResultWasDeleted() {
        CounterId counter = scenario.getCounterId(HOME, -1);
        DirectCall call = scenario.sendCall(INCREMENT, HOME, counter);
        runSetup(call::awaitResult);
        sendIncrements(2000);
        runSetup(scenario::checkConvergence);
        Map<String, byte[]> earlyFiles = hosts.getFirst().getFiles().copyFiles();
        scenario.cluster.runFor(3 * RETENTION_MS);
        hosts.forEach(ReplicaHost::closeReplica);

        Map<String, byte[]> files = hosts.getFirst().getFiles().copyFiles();
        requireState(
                files.keySet().stream().noneMatch(name -> name.startsWith("results-")),
                "a result file has not expired");
        // The log loses its last entries, which raised the expiry floor.
        files.keySet().removeIf(name -> name.startsWith(LOG_FILE_PREFIX));
        earlyFiles.keySet().removeIf(name -> !name.startsWith(LOG_FILE_PREFIX));
        files.putAll(earlyFiles);
        hosts.getFirst().getFiles().restoreFiles(files);
        hosts.get(1).getFiles().restoreFiles(Map.of());
        recoverShard(hosts.subList(0, 2));

        DirectCall retry = call.sendTo(scenario.getLeader(HOME));
        scenario.waitUntil(retry::isAnswered);
        if (retry.hasResult()) {
            assertEquals(1, retry.awaitCount(), "the count that the retry returns");
        }
    }

    /** Sends one call each millisecond. */
    private void sendIncrements(int callCount) {
        for (int index = 0; index < callCount; index++) {
            scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(HOME, index % 100));
            scenario.cluster.runFor(1);
        }
    }

    private void recoverShard(List<ReplicaHost> survivors) {
        survivors.forEach(ReplicaHost::openReplica);
        scenario.cluster.runFor(1000);
        scenario.cluster.getShard(HOME).forceRecovery();
    }
}
