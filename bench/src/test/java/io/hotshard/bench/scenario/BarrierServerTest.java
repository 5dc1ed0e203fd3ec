package io.hotshard.bench.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.client.ClusterFile;
import io.hotshard.client.net.Addresses;
import io.hotshard.server.config.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 1, unit = TimeUnit.MINUTES)
class BarrierServerTest {
    private static final BarrierServer.Timeouts NO_WAIT = new BarrierServer.Timeouts(Duration.ZERO, Duration.ZERO);
    private static final Barrier.Position START = new Barrier.Position(0, false);

    @Test
    void continuesWithoutToleratedHost() throws Exception {
        ScenarioContext context = createContext(1);
        try (BarrierServer server = startServerWithoutLastHost(context)) {
            assertEquals(Set.of(0, 1), server.awaitHosts(Barrier.JOIN).keySet());

            assertEquals(List.of("second"), server.listLostHostNames());
            assertThrows(
                    BarrierClient.StoppedException.class, () -> new BarrierClient(context, 2).awaitFact(Barrier.JOIN));
        }
    }

    @Test
    void namesMissingHostBeyondLimit() throws Exception {
        try (BarrierServer server = startServerWithoutLastHost(createContext(0))) {
            assertEquals(
                    "hosts=[second] did not reach barrier=join, which exceeds maxLostHostCount=0",
                    assertThrows(IOException.class, () -> server.awaitHosts(Barrier.JOIN))
                            .getMessage());
        }
    }

    @Test
    void restartedHostJoinsAtCurrentPosition() throws Exception {
        ScenarioContext context = createContext(0);
        try (BarrierServer server = startServerWithoutLastHost(context)) {
            Barrier.Position current = new Barrier.Position(1, true);
            server.publishFact(Barrier.JOIN, current);

            assertEquals(current, new BarrierClient(context, 0).awaitFact(Barrier.JOIN));
        }
    }

    @Test
    void failureOfOneHostStopsOthers() throws Exception {
        ScenarioContext context = createContext(1);
        try (BarrierServer server = startServerWithoutLastHost(context)) {
            new BarrierClient(context, 1).reportFailure("no disk");

            server.stopHosts(String.valueOf(assertThrows(IOException.class, () -> server.awaitHosts(Barrier.EXIT))
                    .getMessage()));
            assertEquals(
                    "the scenario has stopped: host=first failed: no disk",
                    assertThrows(IOException.class, () -> new BarrierClient(context, 0).awaitFact(Barrier.EXIT))
                            .getMessage());
        }
    }

    private static BarrierServer startServerWithoutLastHost(ScenarioContext context)
            throws IOException, InterruptedException {
        BarrierServer server = new BarrierServer(context, NO_WAIT);
        server.publishFact(Barrier.JOIN, START);
        for (int hostIndex = 0; hostIndex < context.getHostCount() - 1; hostIndex++) {
            assertEquals(START, new BarrierClient(context, hostIndex).awaitFact(Barrier.JOIN));
        }
        return server;
    }

    private static ScenarioContext createContext(int maxLostHostCount) throws IOException {
        Scenario.Run run = new Scenario.Run("churn", "churn", Map.of(), false, 0, List.of(), List.of());
        String address = "127.0.0.1:" + LoopbackPorts.findFreeBasePort(1);
        Path unused = Path.of("unused");
        return new ScenarioContext(
                new Scenario(1, 1, 0, new Scenario.Limits(maxLostHostCount, 0, 100), Map.of(), List.of(run)),
                unused,
                new ClusterFile(
                        "token",
                        null,
                        null,
                        List.of(new ClusterFile.Node(0, address, "http://" + address, null, null))),
                1,
                List.of("first", "second"),
                List.of(),
                Addresses.parseAddress(address),
                unused,
                unused,
                unused,
                null,
                System.err);
    }
}
