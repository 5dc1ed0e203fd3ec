package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.ChangeRetention;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class LogAgeTest {
    private static final int MAX_LOG_AGE_MS = 10_000;
    private static final int WRITE_INTERVAL_MS = 500;

    @AutoClose
    private final Scenario scenario = Scenario.startWithChangeRetention(new ChangeRetention(1, 1, MAX_LOG_AGE_MS));

    /** The writes are far too few for a checkpoint or a segment. */
    @Test
    void compactsAnEntryOfASlowShardWithinTheLimit() {
        for (int round = 0; round < 3; round++) {
            Set<ReplicaHost> compactedHosts = new HashSet<>();

            for (int elapsedMs = 0; elapsedMs < MAX_LOG_AGE_MS + 2000; elapsedMs += WRITE_INTERVAL_MS) {
                Map<ReplicaHost, Long> logBytesByHost = scenario.getHosts(HOME).stream()
                        .collect(Collectors.toMap(
                                host -> host, host -> host.findStatus().logBytes()));
                scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(HOME, 0));
                scenario.cluster.runFor(WRITE_INTERVAL_MS);
                logBytesByHost.forEach((host, logBytes) -> {
                    if (host.findStatus().logBytes() < logBytes) {
                        compactedHosts.add(host);
                    }
                });
            }

            assertEquals(Set.copyOf(scenario.getHosts(HOME)), compactedHosts, "round=" + round);
        }
        scenario.checkConvergence();
    }
}
