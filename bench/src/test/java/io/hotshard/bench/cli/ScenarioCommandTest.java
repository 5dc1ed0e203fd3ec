package io.hotshard.bench.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.bench.workload.Json;
import io.hotshard.cli.Main;
import io.hotshard.client.ClusterFile;
import io.hotshard.server.config.ClusterConfig;
import io.hotshard.server.config.ClusterInitializer;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs each host of a scenario on a thread, with its node or generator in a child process on loopback. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class ScenarioCommandTest {
    private static final int NODE_COUNT = 3;

    @TempDir
    Path directory;

    @Test
    void reportsAuditedRunWithFaultAndReference() throws Exception {
        List<Future<Integer>> exitCodes = runScenario(0);

        assertEquals(
                List.of(0, 0, 0, 0, 0, BenchCommand.INVALID_RUN_EXIT_CODE),
                exitCodes.stream().map(Future::resultNow).toList());
        JsonNode run = readOutput("scenario.json").at("/runs/0");
        assertEquals("PASSED", run.path("audit").asText());
        assertEquals(List.of("MET", "MISSED"), run.path("targets").findValuesAsText("verdict"));
        assertEquals(
                run.at("/figures/PAID_P99_MS").asDouble() / 0.2,
                run.at("/figures/PAID_P99_RATIO").asDouble(),
                1e-6);
        assertEquals(
                List.of("CONSUMER", "GENERATOR", "HOT_FOLLOWER", "HOT_FOLLOWER", "HOT_LEADER"),
                run.path("machines").findValuesAsText("role").stream().sorted().toList());
        assertTrue(run.at("/machines/3/latenciesMs/paidP99").asDouble() > 0, "the generator's latency");
        assertTrue(run.at("/machines/3/usage/busyCores").asDouble() > 0, "the generator's CPU usage");
        assertTrue(run.path("figures").has("FEED_LAG_P99_MS"), run.toString());
        assertTrue(run.path("figures").has("ARCHIVE_LAG_P99_MS"), run.toString());
        StringWriter svg = new StringWriter();
        JsonNode report = readOutput("sale-report.json");
        assertEquals(
                0,
                new CommandLine(new PlotCommand())
                        .setOut(new PrintWriter(svg))
                        .execute(directory.resolve("output/sale-report.json").toString(), "--mark=1=a<b"));
        assertTrue(svg.toString().contains(">a&lt;b</text>"), svg.toString());
        assertEquals(
                200, report.at("/configuration/plan/workload/background/rate").asInt(), "the rate for half the shards");
        assertEquals(
                NODE_COUNT + 1,
                report.at("/configuration/environment/shardCount").asInt());
        assertEquals(
                2 * NODE_COUNT + 1,
                Collections.frequency(Files.readAllLines(directory.resolve("launcher.log")), "server"),
                "node starts: initial, after loading, and after the fault");
    }

    @Test
    void fullDiskStopsCoordinatorBeforeAnyNodeStarts() throws Exception {
        List<Future<Integer>> exitCodes = runScenario(Integer.MAX_VALUE, "generator");

        for (Future<Integer> exitCode : exitCodes) {
            String message = exitCode.exceptionNow().getMessage();
            assertTrue(String.valueOf(message).contains("less than minFreeDiskMib="), message);
        }
        assertFalse(Files.exists(directory.resolve("launcher.log")));
    }

    /** Runs selectedHosts, or else all hosts, and the coordinator. Returns their results in that order. */
    private List<Future<Integer>> runScenario(int minFreeDiskMib, String... selectedHosts)
            throws IOException, InterruptedException {
        int basePort = LoopbackPorts.findFreeBasePort(NODE_COUNT + 1);
        ClusterConfig config = ClusterConfig.createCluster(
                LoopbackPorts.createAddresses(basePort, NODE_COUNT), NODE_COUNT, NODE_COUNT, Transport.LOOPBACK);
        ClusterFile cluster = new ClusterInitializer(
                        config,
                        Map.of("warmUpMs", 0L, "faultInjection", 1L),
                        ClusterInitializer.DEFAULT_DATA_DIRECTORY,
                        null)
                .writeCluster(directory.resolve("cluster"));
        String coordinator = "127.0.0.1:" + (basePort + 2 * NODE_COUNT);
        List<String> hosts = new ArrayList<>(List.of(selectedHosts));
        if (hosts.isEmpty()) {
            cluster.nodes().forEach(node -> hosts.add(node.address()));
            hosts.addAll(List.of("generator", "consumer"));
        }
        hosts.add(coordinator);
        List<String> arguments = List.of(
                Files.writeString(directory.resolve("scenario.json"), formatScenario(minFreeDiskMib))
                        .toString(),
                "--directory=" + directory.resolve("cluster"),
                "--generator-hosts=generator",
                "--consumer-hosts=consumer",
                "--coordinator=" + coordinator,
                "--output-directory=" + directory.resolve("output"),
                "--launcher="
                        + writeScript(
                                "launcher",
                                "echo $1 >>$0.log; exec '%s/bin/java' -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 @'%s' -cp '%s' %s \"$@\""
                                        .formatted(
                                                System.getProperty("java.home"),
                                                copyJvmOptions(),
                                                System.getProperty("java.class.path"),
                                                Main.class.getName())),
                "--reference="
                        + writeScript(
                                "reference",
                                "echo '{\"paid\": {\"200\": 1}, \"background\": {}, \"lostCallCount\": 0}'"));
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            return executor.invokeAll(
                    hosts.stream().map(host -> createCommand(arguments, host)).toList());
        }
    }

    private static String formatScenario(int minFreeDiskMib) {
        return """
            {
              "version": 1, "shardCount": 6, "generatorThreadCount": 1,
              "limits": {"maxLostHostCount": 0, "minFreeDiskMib": %d, "maxSendLagMs": 60000},
              "set": {
                "fans.count": 2000, "hot.rate": 500, "hot.connections": 2, "background.rate": 400,
                "background.connections": 1, "background.events.count": 10, "warmUpSeconds": 0, "maxSendLagMs": 60000
              },
              "runs": [{
                "name": "sale", "workload": "churn", "isolate": true, "referenceSeconds": 1,
                "set": {"phases.0.durationSeconds": 8, "restartAfterLoad": true, "fault.queuedRequestCount": 50,
                  "changeFeedTables": ["orders"], "archived": true},
                "faults": [{"action": "KILL", "target": "HOT_LEADER", "atSeconds": 5, "durationSeconds": 0}],
                "targets": [
                  {"figure": "ERROR_COUNT", "bound": "AT_MOST", "limit": 0},
                  {"figure": "PAID_P99_RATIO", "bound": "AT_MOST", "limit": 0}
                ]
              }]
            }
            """.formatted(minFreeDiskMib);
    }

    private ScenarioCommand createCommand(List<String> sharedArguments, String host) {
        Stream<String> ownArguments =
                Stream.of("--host=" + host, "--data-directory=" + directory.resolve(host.replace(':', '-')));
        return CommandLine.populateCommand(
                new ScenarioCommand(),
                Stream.concat(sharedArguments.stream(), ownArguments).toArray(String[]::new));
    }

    private Path copyJvmOptions() throws IOException {
        try (InputStream options = Objects.requireNonNull(Main.class.getResourceAsStream("/server.jvm-options"))) {
            return Files.write(directory.resolve("jvm-options"), options.readAllBytes());
        }
    }

    private Path writeScript(String name, String command) throws IOException {
        Path file = Files.writeString(directory.resolve(name), "#!/bin/sh\n" + command + "\n");
        return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
    }

    private JsonNode readOutput(String name) throws IOException {
        return Json.MAPPER.readTree(directory.resolve("output").resolve(name).toFile());
    }
}
