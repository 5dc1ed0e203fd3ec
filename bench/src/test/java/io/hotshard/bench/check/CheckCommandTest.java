package io.hotshard.bench.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cli.local.LocalCluster;
import io.hotshard.cli.local.LocalClusterOptions;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Setting;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs the check against node processes. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class CheckCommandTest {
    private static final int NODE_COUNT = 3;
    private static final long HISTORY_BYTES_BEFORE_FAULT = 200_000;

    private final StringWriter output = new StringWriter();
    private LocalCluster cluster;
    private Path directory;
    private Path historyPath;

    @BeforeEach
    void startCluster(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        historyPath = directory.resolve("history.jsonl");
        assertEquals(
                0,
                executeCommand(
                        "write-application", directory.resolve("check.jar").toString()));
        cluster = LocalCluster.startCluster(
                directory.resolve("cluster"),
                LocalClusterOptions.DEFAULT
                        .withNodeCount(NODE_COUNT)
                        .withBasePort(LoopbackPorts.findFreeBasePort(NODE_COUNT))
                        .withApplicationJar(directory.resolve("check.jar"))
                        .withSetting(Setting.WARM_UP_MS, 0));
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void passesACrashAndDetectsADepositRemovedFromItsHistory() throws IOException, InterruptedException {
        CompletableFuture<Integer> exitCode = CompletableFuture.supplyAsync(
                () -> executeCommand(
                        "run",
                        "--cluster",
                        cluster.getClusterFilePath().toString(),
                        "--history",
                        historyPath.toString(),
                        "--workloads",
                        "TICKETING,LIST_APPEND",
                        "--concurrency",
                        "1",
                        "--duration",
                        "6"),
                Thread::startVirtualThread);
        while (!exitCode.isDone() && historyPath.toFile().length() < HISTORY_BYTES_BEFORE_FAULT) {
            Thread.sleep(10);
        }
        cluster.killNode(0);
        cluster.startNode(0);
        assertEquals(0, exitCode.join(), output::toString);
        assertTrue(output.toString().contains(" watch OK"), output::toString);

        // Without one acknowledged deposit, the history has money that no request explains.
        String requestId = HistoryFile.readCalls(historyPath).stream()
                .filter(call -> call.function().equals("depositFunds") && call.hasAnswer())
                .findFirst()
                .orElseThrow()
                .requestId();
        List<String> lines = Files.readAllLines(historyPath);
        Files.write(
                historyPath,
                lines.stream()
                        .filter(line -> !line.contains(String.valueOf(requestId)))
                        .toList());
        assertEquals(1, executeCommand("history", historyPath.toString()));
        assertTrue(output.toString().contains("no serial order exists"), output::toString);
    }

    private int executeCommand(String... arguments) {
        return new CommandLine(new CheckCommand())
                .setOut(new PrintWriter(output))
                .execute(arguments);
    }
}
