package io.hotshard.bench.check;

import io.hotshard.bench.check.Caller.Transport;
import io.hotshard.cli.ClusterFileOption;
import io.hotshard.cli.Subcommand;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Checks the guarantees of a running cluster, using only what its clients send and receive. */
@Command(name = "check", description = "Records client histories under faults, and checks the guarantees against them.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class CheckCommand implements Subcommand {
    enum Workload {
        TICKETING,
        LIST_APPEND
    }

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() {
        throw new CommandLine.ParameterException(spec.commandLine(), "Missing required subcommand");
    }

    @Command(name = "write-application", description = "Writes the application jar that serves both workloads.")
    void writeApplication(@Parameters(paramLabel = "JAR") Path jar) throws IOException {
        CheckJar.writeJar(jar);
    }

    @Command(name = "history", description = "Checks a recorded history.")
    int checkHistory(@Parameters(paramLabel = "FILE") Path historyPath) throws IOException {
        Verdict verdict = Verdict.checkHistory(HistoryFile.readCalls(historyPath));
        return printReport(verdict.formatReport(), verdict.violations());
    }

    @Command(
            name = "progress",
            description = "Checks that an event keeps selling while you pause the nodes of a wallet shard.",
            showDefaultValues = true)
    int checkProgress(
            @Mixin ClusterFileOption clusterFile,
            @Option(
                            names = "--paused-nodes",
                            paramLabel = "ID",
                            split = ",",
                            required = true,
                            description = "The nodes that you will pause together for 5 to 15 s.")
                    Set<Integer> pausedNodeIds,
            @Option(names = "--duration", paramLabel = "SECONDS", defaultValue = "30", description = "The load's time.")
                    int durationSeconds)
            throws IOException {
        try (HotshardClient client = HotshardClient.connect(clusterFile.readFile())) {
            ProgressRun run = new ProgressRun(client, pausedNodeIds);
            run.createRows();
            printProgress("the load has started; pause nodes " + pausedNodeIds);
            ProgressVerdict verdict = run.runLoad(startTimer(durationSeconds));
            return printReport(verdict.formatReport(), verdict.findViolations());
        }
    }

    @Command(
            name = "run",
            description = "Records a history while you inject faults, and checks it.",
            showDefaultValues = true)
    int runCheck(
            @Mixin ClusterFileOption clusterFile,
            @Option(names = "--history", paramLabel = "FILE", required = true, description = "A new JSON Lines file.")
                    Path historyPath,
            @Option(
                            names = "--workloads",
                            paramLabel = "NAME",
                            split = ",",
                            defaultValue = "TICKETING",
                            description = "${COMPLETION-CANDIDATES}. LIST_APPEND needs the jar of write-application.")
                    List<Workload> workloads,
            @Option(
                            names = "--duration",
                            paramLabel = "SECONDS",
                            defaultValue = "60",
                            description = "The time in which faults are allowed.")
                    int durationSeconds,
            @Option(
                            names = "--stop-file",
                            paramLabel = "FILE",
                            description = "Ends the load before its duration, once this file exists.")
                    @Nullable
                    Path stopFile,
            @Option(
                            names = "--concurrency",
                            paramLabel = "N",
                            defaultValue = "4",
                            description = "Groups of each workload at a time.")
                    int concurrency,
            @Option(
                            names = "--list-workers",
                            paramLabel = "N",
                            defaultValue = "6",
                            description = "Concurrent requests of a LIST_APPEND group. Thousands overload its shards.")
                    int listWorkerCount,
            @Option(
                            names = "--transports",
                            paramLabel = "NAME",
                            split = ",",
                            defaultValue = "JAVA,HTTP",
                            description = "${COMPLETION-CANDIDATES}.")
                    Set<Transport> transports,
            @Option(
                            names = "--recovery-timeout",
                            paramLabel = "SECONDS",
                            defaultValue = "60",
                            description = "The limit for each request after the duration.")
                    int recoveryTimeoutSeconds)
            throws IOException, InterruptedException {
        if (durationSeconds < 1 || concurrency < 1 || listWorkerCount < 1 || recoveryTimeoutSeconds < 1) {
            throw new IllegalArgumentException(
                    "--duration, --concurrency, --list-workers and --recovery-timeout must be at least 1");
        }
        ClusterFile cluster = clusterFile.readFile();
        List<String> livenessViolations;
        try (HistoryFile history = new HistoryFile(historyPath);
                Recorder recorder = new Recorder(cluster, transports, history);
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = timer.scheduleAtFixedRate(() -> printProgress(recorder.takeProgress()), 1, 1, TimeUnit.SECONDS);
            CheckRun run = new CheckRun(
                    recorder,
                    createSources(workloads, concurrency, listWorkerCount),
                    Duration.ofSeconds(recoveryTimeoutSeconds));
            BooleanSupplier hasExpired = startTimer(durationSeconds);
            run.runLoad(() -> hasExpired.getAsBoolean() || (stopFile != null && Files.exists(stopFile)));
            printProgress("the load has ended; every request must now get a result");
            livenessViolations = run.runRecovery();
        }
        livenessViolations.forEach(
                violation -> spec.commandLine().getOut().println("LIVENESS VIOLATION: " + violation));
        int exitCode = checkHistory(historyPath);
        return livenessViolations.isEmpty() ? exitCode : ExitCode.SOFTWARE;
    }

    private static List<RequestSource> createSources(List<Workload> workloads, int concurrency, int listWorkerCount) {
        List<RequestSource> sources = new ArrayList<>();
        for (Workload workload : workloads) {
            for (int count = 0; count < concurrency; count++) {
                sources.add(
                        switch (workload) {
                            case TICKETING -> new TicketingSource(new SplittableRandom());
                            case LIST_APPEND -> new ListAppendSource(new SplittableRandom(), listWorkerCount);
                        });
            }
        }
        return sources;
    }

    /** Returns a condition that becomes true after durationSeconds. */
    private static BooleanSupplier startTimer(int durationSeconds) {
        long startNs = System.nanoTime();
        return () -> System.nanoTime() - startNs > TimeUnit.SECONDS.toNanos(durationSeconds);
    }

    private int printReport(String report, List<String> violations) {
        spec.commandLine().getOut().print(report);
        spec.commandLine().getOut().flush();
        return violations.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private void printProgress(String message) {
        spec.commandLine().getErr().println(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + message);
    }
}
