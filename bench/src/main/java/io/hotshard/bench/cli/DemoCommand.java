package io.hotshard.bench.cli;

import io.hotshard.bench.measurement.Report;
import io.hotshard.bench.run.Benchmark;
import io.hotshard.bench.run.TemporaryCluster;
import io.hotshard.bench.workload.Fault;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.bench.workload.Workload;
import io.hotshard.bench.workload.WorkloadFile;
import io.hotshard.cli.Subcommand;
import io.hotshard.cli.local.LocalCluster;
import io.hotshard.client.ClusterFile;
import io.hotshard.server.console.ConsoleRoutes;
import java.io.IOException;
import java.util.Objects;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** An on-sale with a failover, on a temporary cluster that is sized to the machine. */
@Command(
        name = "demo",
        description = "Runs an on-sale on a temporary cluster, kills its leader, and audits the result.")
public final class DemoCommand implements Subcommand {
    private static final int DURATION_SECONDS = 12;
    private static final int FAULT_AT_SECONDS = 4;
    private static final int CALLS_PER_SECOND_PER_PROCESSOR = 1_250;
    private static final int MAX_RATE = 40_000;
    /** An attempt buys about 1.2 seats, so the event sells out about 8 s after the start. */
    private static final int SEATS_PER_UNIT_OF_RATE = 10;

    @Override
    public Integer call() throws IOException, InterruptedException {
        int processorCount = Runtime.getRuntime().availableProcessors();
        int nodeCount = Math.clamp(processorCount / 4, 3, 6);
        Workload workload = createWorkload(Math.min(MAX_RATE, processorCount * CALLS_PER_SECOND_PER_PROCESSOR));
        System.err.println("Starting " + nodeCount + " nodes, with 3 replicas of each shard");
        Report report;
        try (TemporaryCluster cluster = new TemporaryCluster()) {
            LocalCluster nodes = cluster.startNodes(nodeCount);
            System.err.println("Cluster file: " + nodes.getClusterFilePath());
            RunPlan plan = RunPlan.createWithFreshIds(
                    workload, RandomGenerator.getDefault().nextInt(Integer.MAX_VALUE));
            System.err.println("Console: " + formatConsoleUrl(nodes, plan));
            report = new Benchmark(nodes.getClusterFile(), nodes, null, 0, System.err).executeAllSteps(plan);
        }
        System.out.print(SummaryFormatter.formatReport(report));
        return report.violations().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    /** Avoids the hot leader, which the demo kills. The token can be printed, since the cluster is temporary. */
    private static String formatConsoleUrl(LocalCluster nodes, RunPlan plan) throws IOException {
        Integer leaderNodeId = nodes.getAdminClient()
                .locatePartition("event:" + plan.hotEventId())
                .leaderNodeId();
        ClusterFile cluster = nodes.getClusterFile();
        return ConsoleRoutes.formatUrl(cluster.getNode(Objects.equals(leaderNodeId, 0) ? 1 : 0)) + "#token="
                + cluster.token();
    }

    private static Workload createWorkload(int rate) {
        return WorkloadFile.readWorkload("onsale")
                .setDuration(DURATION_SECONDS)
                .setValue("name", "demo")
                .setValue("fans.count", rate * 5)
                .setValue("hot.rate", rate)
                .setValue("hot.connections", Math.max(4, rate / 1_000))
                .setValue("hot.events.seatCount", rate * SEATS_PER_UNIT_OF_RATE)
                .setValue("background.rate", rate / 2)
                .setValue("background.connections", 2)
                .setValue("background.events.count", 200)
                .setValue("restartAfterLoad", false)
                .setValue("warmUpSeconds", 2)
                // The generator shares its processors with the nodes. Its lag still counts toward latency.
                .setValue("maxSendLagMs", 1_000)
                .setValue("fault.action", Fault.Action.KILL)
                .setValue("fault.atSeconds", FAULT_AT_SECONDS)
                .parseWorkload();
    }
}
