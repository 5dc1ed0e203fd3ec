package io.hotshard.bench.cli;

import io.hotshard.bench.measurement.Tally;
import io.hotshard.bench.measurement.Tally.Latency;
import io.hotshard.bench.run.GeneratorAgent;
import io.hotshard.bench.workload.Json;
import io.hotshard.cli.Subcommand;
import io.hotshard.client.net.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one of the generator processes of a benchmark. */
@Command(name = "bench-generator", description = "Sends a share of the load of 'bench --generators'.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class GeneratorCommand implements Subcommand {
    @Mixin
    private GeneratorOptions options;

    @Option(
            names = "--coordinator",
            paramLabel = "HOST:PORT",
            required = true,
            description = "The address of bench --listen.")
    private String coordinatorAddress;

    @Option(names = "--output", paramLabel = "FILE", description = "Writes this generator's own p99 latencies as JSON.")
    private @Nullable Path outputFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        GeneratorAgent agent = new GeneratorAgent(options.readClusterFile(), options.getThreadCount(), System.err);
        agent.serveCoordinator(Addresses.parseAddress(coordinatorAddress));
        if (outputFile != null) {
            Tally total = agent.getTotal();
            Json.MAPPER.writeValue(
                    outputFile.toFile(),
                    Map.of(
                            "paidP99",
                            total.getPercentileMs(Latency.PAID, 99),
                            "backgroundP99",
                            total.getPercentileMs(Latency.BACKGROUND, 99),
                            "sendLagP99",
                            total.getPercentileMs(Latency.SEND_LAG, 99)));
        }
        return ExitCode.OK;
    }
}
