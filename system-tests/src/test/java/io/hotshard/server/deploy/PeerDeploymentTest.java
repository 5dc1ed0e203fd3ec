package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpServer;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.cluster.deployment.ApplicationHistory;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.DeploymentAgent.DurableState;
import io.hotshard.cluster.deployment.Documents;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.cluster.deployment.Release.Origin;
import io.hotshard.server.TestCluster;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 of a restored cluster starts among mock peers. Its configured application does not fit the restored one. */
final class PeerDeploymentTest {
    private static final long RESTORED_VERSION = 1;
    private static final long UNCHECKED_VERSION = -1;

    private final List<HttpServer> servers = new ArrayList<>();
    private final Map<String, byte[]> bodiesByPath = new ConcurrentHashMap<>();

    @TempDir
    private Path directory;

    private TestCluster cluster;
    private Deployment stagedDeployment;

    @BeforeEach
    void createRestoredState() throws IOException {
        Blob.PartWriter writer =
                part -> bodiesByPath.put(ApplicationRoutes.PARTS_PATH + Blob.computeDigest(part), part);
        ApplicationDescriptor restored =
                ApplicationCode.loadFile(CounterJar.BASE.buildJar(directory)).describeApplication(writer);
        Release initial = Deployment.createInitial(
                        ApplicationCode.loadFile(null).describeApplication(writer), writer)
                .engines();
        stagedDeployment = Deployment.createRunning(1, initial, null)
                .stageRelease(
                        ApplicationHistory.EMPTY.createRelease(RESTORED_VERSION, restored, Origin.COMMAND, writer));
        bodiesByPath.put(
                ApplicationRoutes.DEPLOYMENT_PATH,
                Documents.encodeJson(stagedDeployment.advancePhase().advancePhase()));
        cluster = new TestCluster(directory.resolve("cluster"), 3, Transport.LOOPBACK, Map.of());
    }

    @AfterEach
    void stopServers() throws IOException {
        servers.forEach(server -> server.stop(0));
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loadsRestoredVersionDespiteEmptiedPeer(boolean hasFirstStartMarker) throws IOException {
        startPeer(0, bodiesByPath::get);
        startPeer(1, _ -> null);

        assertEquals(RESTORED_VERSION, loadEngineVersion(hasFirstStartMarker));
    }

    @Test
    void ignoresStaleDeployments() throws IOException {
        ApplicationFiles.openDirectory(getApplicationDirectory())
                .writeState(new DurableState(stagedDeployment, null, DurableState.EMPTY.activatedHistory()));
        startPeer(0, bodiesByPath::get);
        startPeer(1, Map.of(ApplicationRoutes.DEPLOYMENT_PATH, Documents.encodeJson(stagedDeployment))::get);

        assertEquals(RESTORED_VERSION, loadEngineVersion(false));
    }

    @Test
    void runsNothingUntilItKnowsTheDeployment() throws IOException {
        startPeer(1, _ -> null);

        assertEquals(UNCHECKED_VERSION, loadEngineVersion(false));
    }

    /** The peer responds with status 503 if findBody returns null for the request's path. */
    private void startPeer(int nodeId, Function<String, byte[]> findBody) throws IOException {
        ClusterFile.Node node = cluster.file.getNode(nodeId);
        int port = URI.create(node.httpUrl()).getPort();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                byte[] body = findBody.apply(exchange.getRequestURI().getPath());
                if (body == null) {
                    exchange.sendResponseHeaders(503, -1);
                } else {
                    exchange.sendResponseHeaders(200, body.length);
                    exchange.getResponseBody().write(body);
                }
            }
        });
        server.start();
        servers.add(server);
    }

    private long loadEngineVersion(boolean isFirstStart) throws IOException {
        NodeConfig config = cluster.getNodeDirectory(2).readConfig();
        try (ApplicationHost host = new ApplicationHost(
                ApplicationCode.loadFile(null),
                getApplicationDirectory(),
                config.createClusterFile(null),
                config,
                isFirstStart)) {
            return host.getEngineCatalog().getVersion();
        }
    }

    private Path getApplicationDirectory() {
        return cluster.getNodeDirectory(2).path().resolve("data/application");
    }
}
