package io.hotshard.bench.cli;

import static io.hotshard.bench.workload.Ranges.requireRange;

import io.hotshard.bench.scenario.Scenario;
import io.hotshard.bench.scenario.ScenarioContext;
import io.hotshard.bench.scenario.ScenarioCoordinator;
import io.hotshard.bench.scenario.ScenarioHost;
import io.hotshard.cli.Subcommand;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.net.Addresses;
import io.hotshard.server.config.ClusterInitializer;
import io.hotshard.server.config.NodeDirectory;
import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one host's part of a scenario. */
@Command(
        name = "bench-scenario",
        description =
                "Forms a cluster, and runs and audits a scenario. Start it on every host, with the same arguments.",
        sortOptions = false,
        footer = "%nThe coordinator exits with 1 if a precondition or an audit fails, and with 3 if a run is invalid or"
                + " misses a target.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class ScenarioCommand implements Subcommand {
    @Parameters(paramLabel = "SCENARIO", description = "A scenario file.")
    private Path scenarioFile;

    @Option(
            names = "--directory",
            paramLabel = "DIR",
            required = true,
            description = "The output of 'init' for the servers.")
    private Path clusterDirectory;

    @Option(
            names = "--generator-hosts",
            paramLabel = "HOST",
            required = true,
            split = ",",
            description = "The hosts that send the load.")
    private List<String> generatorHosts;

    @Option(
            names = "--consumer-hosts",
            paramLabel = "HOST",
            split = ",",
            description =
                    "Further hosts, which only read the change feed and run the archive. Default: the generators do.")
    private List<String> consumerHosts = new ArrayList<>();

    @Option(
            names = "--coordinator",
            paramLabel = "HOST:PORT",
            required = true,
            description = "A further host, which loads, audits and reports. It uses the next port too.")
    private String coordinatorAddress;

    @Option(
            names = "--host",
            paramLabel = "HOST[:PORT]",
            required = true,
            description = "This host, as one of the three options above names it.")
    private String host;

    @Option(
            names = "--data-directory",
            paramLabel = "DIR",
            required = true,
            description = "Where a server keeps its node.")
    private Path dataDirectory;

    @Option(
            names = "--output-directory",
            paramLabel = "DIR",
            required = true,
            description = "Gets this host's logs and figures.")
    private Path outputDirectory;

    @Option(
            names = "--reference",
            paramLabel = "PROGRAM",
            description = "Measures the machines before and after a run.")
    private @Nullable Path referenceCommand;

    @Option(
            names = "--interface",
            paramLabel = "NAME",
            description = "Counts only its packets. Default: all but loopback.")
    private @Nullable String interfaceName;

    @Option(
            names = "--first-run",
            paramLabel = "INDEX",
            description = "Skips the earlier runs, to continue a stopped scenario.")
    private int firstRunIndex;

    /** bin/hotshard sets the property to its own path. */
    @Option(names = "--launcher", hidden = true, defaultValue = "${sys:hotshard.launcher:-hotshard}")
    private Path launcher;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Scenario scenario = Scenario.readFile(scenarioFile);
        requireRange("--first-run", firstRunIndex, 0, scenario.runs().size() - 1);
        if (referenceCommand != null && !Files.isExecutable(referenceCommand)) {
            throw new IllegalArgumentException("--reference=" + referenceCommand + " is not an executable file");
        }
        if (interfaceName != null && NetworkInterface.getByName(interfaceName) == null) {
            throw new IllegalArgumentException("--interface=" + interfaceName + " does not exist");
        }
        ScenarioContext context = new ScenarioContext(
                scenario,
                clusterDirectory,
                ClusterFile.readFile(clusterDirectory.resolve(ClusterInitializer.CLUSTER_FILE_NAME)),
                NodeDirectory.locateTemplate(clusterDirectory)
                        .readConfig()
                        .cluster()
                        .shardCount(),
                generatorHosts,
                consumerHosts,
                Addresses.parseAddress(coordinatorAddress),
                dataDirectory,
                Files.createDirectories(outputDirectory),
                launcher,
                referenceCommand == null ? null : referenceCommand.toAbsolutePath(),
                System.err);
        if (!host.equals(coordinatorAddress)
                && !host.equals(context.coordinatorAddress().getHostString())) {
            ScenarioHost.runHost(context, host, interfaceName);
            return ExitCode.OK;
        }
        return switch (ScenarioCoordinator.runScenario(context, firstRunIndex)) {
            case PASSED -> ExitCode.OK;
            case MISSED -> BenchCommand.INVALID_RUN_EXIT_CODE;
            case AUDIT_FAILED -> ExitCode.SOFTWARE;
        };
    }
}
