package io.hotshard.bench.cli;

import io.hotshard.bench.executor.ApplicationJars;
import io.hotshard.bench.run.TemporaryCluster;
import io.hotshard.bench.shop.ShopBenchmark;
import io.hotshard.cli.ClusterFileOption;
import io.hotshard.cli.Subcommand;
import io.hotshard.cli.local.LocalClusterOptions;
import io.hotshard.client.ClusterFile;
import io.hotshard.server.config.Setting;
import io.hotshard.server.deploy.Deployer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The steps of {@link ShopBenchmark}. They are separate, so that a restart or a deploy can precede the sale. */
@Command(name = "bench-shop", description = "Measures an on-sale of an untuned application without warm-up calls.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class ShopCommand implements Subcommand {
    private static final int DURATION_SECONDS = 3;
    private static final int CUSTOMER_COUNT = 500_000;
    private static final int WARM_UP_CUSTOMER_COUNT = 50_000;
    private static final int WARM_UP_SALE_COUNT = 3;

    static final class SaleOptions {
        @Mixin
        ClusterFileOption clusterFile;

        @Option(names = "--stock", paramLabel = "N", description = "The units on sale. Default: ${DEFAULT-VALUE}.")
        int stockCount = 60_000;

        @Option(
                names = "--first-id",
                paramLabel = "ID",
                description = "The product, and the first of 500,000 customers.")
        long firstId = 1_800_000_000_000_000L;

        ShopBenchmark createBenchmark() throws IOException {
            return new ShopBenchmark(clusterFile.readFile(), firstId, stockCount, CUSTOMER_COUNT);
        }
    }

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() {
        throw new ParameterException(spec.commandLine(), "Missing required subcommand");
    }

    @Command(name = "write-application", description = "Writes the shop's jar, for deploy.")
    void writeApplication(@Parameters(paramLabel = "JAR") Path jar) throws IOException {
        Files.write(jar, ApplicationJars.createShopJar());
    }

    @Command(name = "load", description = "Creates the product and the accounts.")
    void loadRows(@Mixin SaleOptions options) throws IOException {
        options.createBenchmark().loadRows();
    }

    @Command(
            name = "run",
            description = "Sells the loaded product, prints each second's latencies, and audits the rows.")
    int runSale(
            @Mixin SaleOptions options,
            @Option(names = "--rate", paramLabel = "N", defaultValue = "80000", description = "Orders per second.")
                    int rate)
            throws IOException, InterruptedException {
        if (rate < 1) {
            throw new IllegalArgumentException("--rate=" + rate + " must be positive");
        }
        ShopBenchmark benchmark = options.createBenchmark();
        warmUpGenerator(options, rate);
        List<ShopBenchmark.Window> windows = benchmark.runSale(rate, DURATION_SECONDS);
        windows.forEach(System.out::println);
        if (windows.stream().anyMatch(window -> window.errorCount() > 0)) {
            System.out.println("INVALID: some orders had no result");
            return ExitCode.SOFTWARE;
        }
        benchmark.auditRows();
        System.out.println(
                "Audit passed. firstSecondPaidP99Us=" + windows.getFirst().paidP99Us());
        return ExitCode.OK;
    }

    /** Sells on a temporary node, so that this process's code is compiled and the measured cluster's is not. */
    private static void warmUpGenerator(SaleOptions options, int rate) throws IOException, InterruptedException {
        try (TemporaryCluster cluster = new TemporaryCluster()) {
            LocalClusterOptions nodeOptions = LocalClusterOptions.DEFAULT.withSetting(Setting.WARM_UP_MS, 0);
            ClusterFile file = cluster.startNodes(1, nodeOptions).getClusterFile();
            new Deployer(file, _ -> {}).deployJar(ApplicationJars.createShopJar(), /* allowRemovals= */ true);
            for (int index = 0; index < WARM_UP_SALE_COUNT; index++) {
                ShopBenchmark benchmark =
                        new ShopBenchmark(file, options.firstId + index, options.stockCount, WARM_UP_CUSTOMER_COUNT);
                benchmark.loadRows();
                var _ = benchmark.runSale(rate, DURATION_SECONDS);
            }
        }
    }
}
