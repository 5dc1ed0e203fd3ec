package io.hotshard.bench.cli;

import io.hotshard.bench.run.GeneratorAgent;
import io.hotshard.client.net.Addresses;
import io.hotshard.server.cli.Subcommand;
import java.io.IOException;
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

    @Override
    public Integer call() throws IOException, InterruptedException {
        new GeneratorAgent(options.readClusterFile(), options.getThreadCount(), System.err)
                .serveCoordinator(Addresses.parseAddress(coordinatorAddress));
        return ExitCode.OK;
    }
}
