package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.schema.Schema;
import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.server.TestCluster;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.application.TicketingJars;
import io.hotshard.server.config.InitialApplication;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cluster was created by a release whose bundled application has another schema than the installed one's. */
final class BundledApplicationTest {
    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @Test
    void deploysInstalledApplicationWithoutGuards() throws IOException {
        createCluster(schema -> new Schema(
                schema.tables(),
                schema.functions().subList(1, schema.functions().size())));

        cluster.startAllNodes().fundWallets();

        assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        cluster.close();
        NodeConfig config = cluster.getNodeDirectory(0).readConfig();
        ApplicationCode bundled = ApplicationCode.loadFile(null);
        Path applicationDirectory = cluster.getNodeDirectory(0).path().resolve("data/application");
        try (ApplicationHost host = new ApplicationHost(bundled, applicationDirectory, cluster.file, config, false)) {
            assertEquals(1, host.getEngineCatalog().getVersion());
            assertSame(FunctionMonitor.NONE, host.getEngineCatalog().getMonitor());
            assertSame(
                    bundled.application.application(),
                    host.getEngineApplication().application());
        }
    }

    @Test
    void stopsNodeWhoseInstalledApplicationIsIncompatible() throws Exception {
        createCluster(schema -> {
            Schema.TableSchema table = schema.tables().getFirst();
            return new Schema(
                    List.of(new Schema.TableSchema(
                            table.id(),
                            "other",
                            table.partitionKind(),
                            table.lendable(),
                            table.keys(),
                            table.fields())),
                    List.of());
        });

        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.startNode(nodeId);
        }

        String message = cluster.getServer(0).getFatalError().get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        assertTrue(message.startsWith("the bundled application is incompatible"), message);
        assertTrue(cluster.admin.getNodeStatus(0).lacksApplication());
    }

    @Test
    void ignoresConfiguredJarAfterRollback() throws Exception {
        cluster = new TestCluster(directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of());
        cluster.startAllNodes();
        Path jarFile = TicketingJars.buildJar(directory, "withdrawn");
        Deployer deployer = new Deployer(cluster.file, _ -> {});
        deployer.deployJar(Files.readAllBytes(jarFile), false);
        deployer.runPlan(deployer.planRollback());
        cluster.stopNode(0);
        NodeDirectory node = cluster.getNodeDirectory(0);

        try (ApplicationHost host = new ApplicationHost(
                ApplicationCode.loadFile(jarFile),
                node.path().resolve("data/application"),
                cluster.file,
                node.readConfig(),
                false)) {
            assertEquals(2, host.getEngineCatalog().getVersion());
        }
    }

    private void createCluster(UnaryOperator<Schema> createEarlierSchema) throws IOException {
        cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of());
        Schema schema = createEarlierSchema.apply(
                LoadedApplication.loadFile(null).catalog().getSchema());
        String earlierApplication =
                InitialApplication.encodeDescriptor(ApplicationDescriptor.describeApplication(null, schema));
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            NodeDirectory node = cluster.getNodeDirectory(nodeId);
            Files.writeString(
                    node.getConfigFile(),
                    Files.readString(node.getConfigFile())
                            .replace(node.readConfig().initialApplication(), earlierApplication));
        }
    }
}
