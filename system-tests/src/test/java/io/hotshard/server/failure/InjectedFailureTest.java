package io.hotshard.server.failure;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.tools.attach.AgentInitializationException;
import com.sun.tools.attach.AgentLoadException;
import com.sun.tools.attach.VirtualMachine;
import io.hotshard.cli.local.LocalCluster;
import io.hotshard.cli.local.LocalClusterOptions;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Setting;
import io.hotshard.server.failure.FailureAgent.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;

/** Makes methods of real nodes throw during cross-shard transfers, and then audits every wallet. */
final class InjectedFailureTest {
    private static final int NODE_COUNT = 3;
    private static final String PACKAGE_PREFIX = "io.hotshard.";
    private static final String LINK_FRAME = "engine.ShardLeader receiveLinkFrame";
    private static final String DISK_TASK = "storage.log.SegmentWriter writeRecord";
    private static final Duration RANDOM_FAILURE_TIMEOUT = Duration.ofMillis(700);

    @TempDir
    private Path directory;

    @AutoClose
    private LocalCluster cluster;

    @AutoClose
    private TransferLoad load;

    private Path agentJar;
    private int failureId;

    @BeforeEach
    void startCluster() throws IOException {
        agentJar = directory.resolve("agent.jar");
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Agent-Class", FailureAgent.class.getName());
        manifest.getMainAttributes().putValue("Can-Retransform-Classes", "true");
        new JarOutputStream(Files.newOutputStream(agentJar), manifest).close();
        cluster = LocalCluster.startCluster(
                directory.resolve("cluster"),
                LocalClusterOptions.DEFAULT
                        .withNodeCount(NODE_COUNT)
                        .withShardCount(6)
                        .withBasePort(LoopbackPorts.findFreeBasePort(NODE_COUNT))
                        .withSetting(Setting.WARM_UP_MS, 0)
                        .withSetting(Setting.EVENT_LOOP_COUNT, 2)
                        .withSetting(Setting.LOG_SEGMENT_BYTES, 1 << 18)
                        .withSetting(Setting.MIN_CHECKPOINT_INTERVAL_BYTES, 1 << 18));
        load = new TransferLoad(cluster.getClusterFile());
    }

    @Test
    void haltsWhenAnAllocationFailsAtAnyEntryPoint() throws Exception {
        for (String method : List.of(
                LINK_FRAME,
                DISK_TASK,
                "replication.RaftReplica handleMessage",
                "engine.ShardEngine receiveCalls",
                "engine.loan.Lender handleReturn",
                "cluster.node.FrameRouter routeClientFrame",
                "cluster.node.FrameRouter routePeerFrame",
                "server.node.Connection writePeerFrame",
                "server.node.Connection writeChargedFrame",
                "cluster.agent.NodeAgent poll")) {
            int nodeId = injectDueFailure(method, Kind.OUT_OF_MEMORY);
            assertTrue(waitUntil(() -> !isRunning(nodeId), TestCluster.TIMEOUT), "the node outlived " + method);
            cluster.startAllNodes();
        }
        auditBalances();
    }

    @Test
    void reopensTheReplicaAfterAnyOtherFailure() throws Exception {
        for (Kind kind : List.of(Kind.MALFORMED_DATA, Kind.STACK_OVERFLOW, Kind.ILLEGAL_STATE)) {
            for (String method : List.of(LINK_FRAME, DISK_TASK)) {
                int nodeId = injectDueFailure(method, kind);
                assertTrue(
                        waitUntil(() -> readLogSinceFailure(nodeId).contains("will be reopened"), TestCluster.TIMEOUT),
                        "the replica continued after kind=" + kind + " in " + method);
                assertTrue(isRunning(nodeId), "the node exited after kind=" + kind + " in " + method);
                cluster.getAdminClient().waitUntilHealthy(TestCluster.TIMEOUT);
            }
        }
        auditBalances();
    }

    /** A search for further entry points, which testkit/COVERAGE.md describes. */
    @Test
    @EnabledIfSystemProperty(named = "failure.count", matches = "[0-9]+")
    void losesNothingAfterFailuresAtRandomPoints() throws Exception {
        SplittableRandom random = new SplittableRandom(Long.getLong("failure.seed", 0));
        List<String> classNames = listClassNames();
        for (int thrownCount = 0; thrownCount < Integer.getInteger("failure.count"); ) {
            String className = classNames.get(random.nextInt(classNames.size()));
            Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
            int nodeId = random.nextInt(NODE_COUNT);
            injectFailure(nodeId, className + " [a-z].*", kind, random.nextInt(1, 200));
            if (waitUntil(() -> !readLogSinceFailure(nodeId).isEmpty(), RANDOM_FAILURE_TIMEOUT)) {
                thrownCount++;
                waitUntil(() -> !isRunning(nodeId), RANDOM_FAILURE_TIMEOUT);
                System.out.printf(
                        "failureId=%d nodeId=%d className=%s kind=%s running=%b%n",
                        failureId, nodeId, className, kind, isRunning(nodeId));
            } else {
                injectFailure(nodeId, className + " none", kind, 0);
                waitUntil(() -> readLogSinceFailure(nodeId).isEmpty() || !isRunning(nodeId), RANDOM_FAILURE_TIMEOUT);
            }
            cluster.startAllNodes();
        }
        auditBalances();
    }

    private void auditBalances() throws IOException {
        load.stopSenders();
        load.auditBalances();
        cluster.killAllNodes();
        cluster.startAllNodes();
        load.auditBalances();
    }

    /** Returns the node that has thrown, which is a leader. */
    private int injectDueFailure(String method, Kind kind) throws Exception {
        AdminClient admin = cluster.getAdminClient();
        int shardId = admin.locatePartition("fan:1").shardId();
        // A restarted node takes its leaderships back, so the shard can briefly have no leader.
        int nodeId = admin.waitForStatus(
                        status -> status.shards().get(shardId).leaderNodeId() != null, TestCluster.TIMEOUT)
                .shards()
                .get(shardId)
                .leaderNodeId();
        injectFailure(nodeId, method, kind, 3);
        assertTrue(
                waitUntil(() -> !readLogSinceFailure(nodeId).isEmpty(), TestCluster.TIMEOUT),
                "nodeId=" + nodeId + " did not invoke " + method);
        return nodeId;
    }

    /** method is a class name without PACKAGE_PREFIX, a space, and a pattern of method names. */
    private void injectFailure(int nodeId, String method, Kind kind, int invocationCount) throws Exception {
        long pid = cluster.findProcess(nodeId).orElseThrow().pid();
        VirtualMachine machine = VirtualMachine.attach(String.valueOf(pid));
        try {
            machine.loadAgent(
                    agentJar.toString(),
                    ++failureId + " " + PACKAGE_PREFIX + method + " " + kind + " " + invocationCount);
        } catch (IOException | AgentLoadException | AgentInitializationException e) {
            // The node can halt before it answers.
            if (readLogSinceFailure(nodeId).isEmpty()) {
                throw new AssertionError(method + ": " + Files.readString(cluster.getLogFile(nodeId)), e);
            }
        } finally {
            machine.detach();
        }
    }

    private boolean isRunning(int nodeId) {
        return cluster.findProcess(nodeId).isPresent();
    }

    private String readLogSinceFailure(int nodeId) throws IOException {
        String log = Files.readString(cluster.getLogFile(nodeId));
        int offset = log.indexOf(FailureAgent.LOG_PREFIX + failureId + " ");
        return offset < 0 ? "" : log.substring(offset);
    }

    private static boolean waitUntil(Callable<Boolean> condition, Duration timeout) throws Exception {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (!condition.call()) {
            if (System.nanoTime() - deadlineNs > 0) {
                return false;
            }
            Thread.sleep(20);
        }
        return true;
    }

    /** Returns the classes of a replica, without PACKAGE_PREFIX. */
    private static List<String> listClassNames() {
        return Stream.of("engine", "replication", "storage", "cluster", "transport")
                .flatMap(InjectedFailureTest::listClassNames)
                // The JVM refuses to retransform some records.
                .filter(name -> !ReflectionSupport.tryToLoadClass(PACKAGE_PREFIX + name)
                        .getOrThrow(IllegalStateException::new)
                        .isRecord())
                .sorted()
                .toList();
    }

    private static Stream<String> listClassNames(String module) {
        Path root = Path.of("..", module, "src/main/java/io/hotshard");
        try (Stream<Path> files = Files.walk(root)) {
            return files
                    .map(file -> root.relativize(file).toString())
                    .filter(name -> name.matches("[\\w/]+\\.java"))
                    .map(name -> name.replace(".java", "").replace('/', '.'))
                    .toList()
                    .stream();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
