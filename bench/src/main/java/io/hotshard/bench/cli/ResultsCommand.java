package io.hotshard.bench.cli;

import io.hotshard.bench.results.ResultRetentionCheck;
import io.hotshard.bench.run.TemporaryCluster;
import io.hotshard.cli.Subcommand;
import io.hotshard.cli.local.LocalCluster;
import io.hotshard.cli.local.LocalClusterOptions;
import io.hotshard.server.config.Setting;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Runs {@link ResultRetentionCheck} on a temporary cluster. */
@Command(
        name = "bench-results",
        description = "Stores many request results on one shard, and checks memory and retries after faults.")
public final class ResultsCommand implements Subcommand {
    private static final int NODE_COUNT = 3;

    @Option(names = "--results", paramLabel = "N", description = "The results to store. Default: ${DEFAULT-VALUE}.")
    private long resultCount = 80_000_000;

    @Option(names = "--retries", paramLabel = "N", description = "Retries per fault. Default: ${DEFAULT-VALUE}.")
    private int retryCount = 100_000;

    @Option(names = "--memory-mib", paramLabel = "N", description = "The results' budget. Default: ${DEFAULT-VALUE}.")
    private long resultMemoryMib = 128;

    @Override
    public Integer call() throws IOException {
        if (resultCount < 1 || retryCount < 1) {
            throw new IllegalArgumentException(
                    "--results=" + resultCount + " and --retries=" + retryCount + " must be positive");
        }
        long resultMemoryBytes = resultMemoryMib << 20;
        try (TemporaryCluster cluster = new TemporaryCluster()) {
            LocalCluster nodes = cluster.startNodes(
                    NODE_COUNT,
                    LocalClusterOptions.DEFAULT
                            .withShardCount(1)
                            .withSetting(Setting.WARM_UP_MS, 0)
                            .withSetting(Setting.RESULT_MEMORY_BYTES, resultMemoryBytes));
            List<String> violations = new ResultRetentionCheck(
                            nodes, resultCount, retryCount, resultMemoryBytes, System.out)
                    .executeCheck();
            violations.forEach(violation -> System.out.println("VIOLATION: " + violation));
            System.out.println(violations.isEmpty() ? "Passed" : "FAILED");
            return violations.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }
}
