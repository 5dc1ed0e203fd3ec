package io.hotshard.bench.scenario;

import io.hotshard.bench.workload.Json;
import io.hotshard.protocol.Slice;
import io.hotshard.server.config.ClusterInitializer;
import io.hotshard.server.config.ConfigFiles;
import io.hotshard.server.config.NodeDirectory;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The child process of a host: its node, its generator, or its archive worker. It ends with the host's own process. */
final class HostProcess implements AutoCloseable {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private final ScenarioContext context;
    private final int hostIndex;
    private final Thread shutdownHook = new Thread(this::killProcess);
    private volatile @Nullable Process process;

    HostProcess(ScenarioContext context, int hostIndex) {
        this.context = context;
        this.hostIndex = hostIndex;
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Starts the node on its data. The first start copies its configuration to the data directory. */
    void startNode() throws IOException {
        Path directory = NodeDirectory.locateInCluster(
                        context.dataDirectory()
                                .resolve("cluster-" + context.cluster().clusterId()),
                        hostIndex)
                .path();
        if (!Files.exists(directory)) {
            Files.createDirectories(directory);
            Path source = NodeDirectory.locateInCluster(context.clusterDirectory(), hostIndex)
                    .path();
            try (DirectoryStream<Path> files = Files.newDirectoryStream(source)) {
                for (Path file : files) {
                    // Unlike Files.copy, this is durable, so the node can start after a power loss.
                    ConfigFiles.writeBytes(directory.resolve(file.getFileName()), Files.readAllBytes(file));
                }
            }
        }
        startCommand("server.log", "server", "--config", directory.toString());
    }

    void restartNode() throws IOException, InterruptedException {
        getProcess().destroy();
        getProcess().waitFor(STOP_TIMEOUT);
        killProcess();
        startNode();
    }

    /** Blocks for the duration of fault. If the operator's part does not come by then, a SIGKILL replaces it. */
    void applyFault(ScheduledFault fault) throws IOException, InterruptedException {
        if (fault.action() == ScheduledFault.Action.KILL) {
            killProcess();
        } else {
            sendSignal("STOP");
        }
        context.logEvent("Applied " + fault);
        Thread.sleep(Duration.ofSeconds(fault.durationSeconds()));
        switch (fault.action()) {
            case PAUSE -> sendSignal("CONT");
            case DESTROY -> killProcess();
            case KILL, POWER_LOSS -> {
                killProcess();
                startNode();
            }
        }
    }

    /** Runs a generator until its run ends, and returns its latency percentiles by name. */
    Map<String, Double> runGenerator(Scenario.Run run) throws IOException, InterruptedException {
        Path outputFile = context.outputDirectory().resolve(run.name() + "-generator.json");
        startCommand(
                "generator.log",
                "bench-generator",
                "--cluster=" + context.clusterDirectory().resolve(ClusterInitializer.CLUSTER_FILE_NAME),
                "--coordinator=" + context.getGeneratorAddress(),
                "--threads=" + context.scenario().generatorThreadCount(),
                "--output=" + outputFile);
        int exitCode = getProcess().waitFor();
        if (exitCode != 0) {
            throw new IOException("the generator ended with exitCode=" + exitCode + "; see generator.log");
        }
        return Json.MAPPER.readerForMapOf(Double.class).readValue(outputFile.toFile());
    }

    void startArchiveWorker(Path archiveDirectory, Slice slice) throws IOException {
        startCommand(
                "archive.log",
                "archive",
                "run",
                "--cluster=" + context.clusterDirectory().resolve(ClusterInitializer.CLUSTER_FILE_NAME),
                "--archive=" + archiveDirectory,
                "--slice=" + slice.index() + "/" + slice.count());
    }

    Duration getCpuTime() {
        return Optional.ofNullable(process)
                .flatMap(child -> child.info().totalCpuDuration())
                .orElse(Duration.ZERO);
    }

    @Override
    public void close() {
        killProcess();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    private void startCommand(String logName, String... arguments) throws IOException {
        process = new ProcessBuilder(Stream.concat(Stream.of(context.launcher().toString()), Stream.of(arguments))
                        .toList())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(
                        context.outputDirectory().resolve(logName).toFile()))
                .start();
    }

    private void killProcess() {
        Optional.ofNullable(process)
                .ifPresent(child -> child.destroyForcibly().onExit().join());
    }

    private void sendSignal(String signal) throws IOException, InterruptedException {
        String command = "kill -" + signal + " " + getProcess().pid();
        if (new ProcessBuilder("sh", "-c", command).start().waitFor() != 0) {
            throw new IOException("'" + command + "' failed");
        }
    }

    private Process getProcess() {
        return Objects.requireNonNull(process);
    }
}
