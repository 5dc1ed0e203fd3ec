package io.hotshard.server.limits;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.cli.local.LocalCluster;
import io.hotshard.cli.local.LocalClusterOptions;
import io.hotshard.client.HotshardClient;
import io.hotshard.cluster.controller.Command.EndIsolation;
import io.hotshard.cluster.controller.Command.Isolate;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three server processes with the default heap get bursts of calls at the documented limits, each with another fault. */
final class MixedLimitsTest {
    private static final int NODE_COUNT = 3;
    private static final String MOVED_PARTITION = "owner:1";
    /** Lets a burst reach the queues, loans and logs before its fault. */
    private static final Duration FAULT_DELAY = Duration.ofSeconds(1);

    private static final Duration PAUSE_DURATION = Duration.ofSeconds(2);
    /** Only ends a test that hangs. A burst takes a few seconds on an idle machine. */
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    @TempDir
    private Path directory;

    @AutoClose
    private LocalCluster cluster;

    @AutoClose
    private HotshardClient client;

    @AutoClose
    private LimitsWorkload workload;

    private interface Fault {
        void inject() throws Exception;
    }

    @BeforeEach
    void startCluster() throws IOException {
        Path jarFile = directory.resolve("limits.jar");
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile))) {
            jar.putNextEntry(new JarEntry("META-INF/services/" + Application.class.getName()));
            jar.write(LimitsApplication.class.getName().getBytes(UTF_8));
            for (Class<?> type : LimitsApplication.class.getNestMembers()) {
                String entryName = type.getName().replace('.', '/') + ".class";
                jar.putNextEntry(new JarEntry(entryName));
                try (var classFile = type.getResourceAsStream("/" + entryName)) {
                    classFile.transferTo(jar);
                }
            }
        }
        cluster = LocalCluster.startCluster(
                directory.resolve("cluster"),
                LocalClusterOptions.DEFAULT
                        .withNodeCount(NODE_COUNT)
                        .withBasePort(LoopbackPorts.findFreeBasePort(NODE_COUNT))
                        .withApplicationJar(jarFile)
                        .withSetting(Setting.WARM_UP_MS, 0));
        client = HotshardClient.connect(cluster.getClusterFile());
        workload = new LimitsWorkload(client);
    }

    @Test
    void survivesCallsAtTheLimitsWithPausesKillsAndMoves() throws Exception {
        AdminClient admin = cluster.getAdminClient();
        long movedHash = Isolation.hashPartition(MOVED_PARTITION);

        runBurst(() -> pauseNode(0));
        admin.waitUntilHealthy(TIMEOUT);
        admin.submitCommand(new Isolate(MOVED_PARTITION));
        runBurst(() -> {});
        admin.runCommand(new Isolate(MOVED_PARTITION), state -> state.isPartitionPlaced(movedHash), TIMEOUT);
        assertTrue(admin.getClusterState().getOwner(movedHash).dedicated());
        runBurst(() -> {
            cluster.killNode(1);
            pauseNode(2);
            cluster.startNode(1);
        });
        admin.waitUntilHealthy(TIMEOUT);
        admin.submitCommand(new EndIsolation(MOVED_PARTITION));
        runBurst(() -> {
            cluster.killAllNodes();
            for (int nodeId : cluster.getNodeIds()) {
                cluster.startNode(nodeId);
            }
        });

        waitForTasks(List.of(workload.startAudit()));
        admin.waitUntilHealthy(TIMEOUT);
        assertNoNodeFailed();
    }

    private void runBurst(Fault fault) throws Exception {
        List<Future<?>> tasks = workload.startBurst();
        Thread.sleep(FAULT_DELAY);
        assertNoNodeFailed();
        fault.inject();
        waitForTasks(tasks);
    }

    private void pauseNode(int nodeId) throws IOException, InterruptedException {
        long pid = cluster.findProcess(nodeId).orElseThrow().pid();
        sendSignal(pid, "STOP");
        try {
            Thread.sleep(PAUSE_DURATION);
        } finally {
            sendSignal(pid, "CONT");
        }
    }

    private static void sendSignal(long pid, String signal) throws IOException, InterruptedException {
        assertEquals(
                0,
                new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid)
                        .start()
                        .waitFor());
    }

    private void waitForTasks(List<Future<?>> tasks) throws IOException, InterruptedException, ExecutionException {
        long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
        for (Future<?> task : tasks) {
            while (!task.isDone()) {
                assertNoNodeFailed();
                assertTrue(
                        System.nanoTime() - deadlineNs < 0,
                        "the tasks hang, with lastError=" + workload.getLastError());
                Thread.sleep(200);
            }
            task.get();
        }
    }

    private void assertNoNodeFailed() throws IOException {
        for (int nodeId : cluster.getNodeIds()) {
            boolean isRunning = cluster.findProcess(nodeId).isPresent();
            String log = new String(Files.readAllBytes(cluster.getLogFile(nodeId)), UTF_8);
            assertTrue(isRunning, () -> "nodeId=" + nodeId + " has exited:\n" + log);
            assertFalse(log.contains("OutOfMemoryError"), log);
        }
    }
}
