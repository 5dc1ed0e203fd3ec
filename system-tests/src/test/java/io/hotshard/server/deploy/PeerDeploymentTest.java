package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpServer;
import io.hotshard.client.ClusterFile;
import io.hotshard.server.TestCluster;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Transport;
import io.hotshard.server.deploy.Deployment.Release;
import io.hotshard.server.deploy.VersionHistory.Version;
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
    private byte[] restoredDeploymentJson;

    @BeforeEach
    void createRestoredState() throws IOException {
        Blob.PartWriter writer =
                part -> bodiesByPath.put(ApplicationRoutes.PARTS_PATH + Blob.computeDigest(part), part);
        ApplicationCode restored = ApplicationCode.loadFile(CounterJar.BASE.buildJar(directory));
        Version version = restored.writeVersion(0, writer);
        VersionHistory history = VersionHistory.EMPTY.recordUse(List.of(version), System.currentTimeMillis(), 0);
        bodiesByPath.put(ApplicationRoutes.VERSIONS_PATH, history.encodeJson());
        byte[] schemasJson =
                Deployment.MAPPER.writeValueAsBytes(new Deployment.SchemaHistory(List.of(restored.describeSchema())));
        byte[] retainedJson = Deployment.MAPPER.writeValueAsBytes(RetainedVersions.EMPTY);
        stagedDeployment = Deployment.INITIAL.stageRelease(new Release(RESTORED_VERSION, version.jar(), 0));
        restoredDeploymentJson = stagedDeployment
                .switchEngines(Blob.writeContent(schemasJson, writer), Blob.writeContent(retainedJson, writer))
                .switchFrontEnds()
                .encodeJson();
        cluster = new TestCluster(directory.resolve("cluster"), 3, Transport.LOOPBACK, Map.of());
    }

    @AfterEach
    void stopServers() throws IOException {
        servers.forEach(server -> server.stop(0));
        cluster.close();
    }

    @Test
    void loadsRestoredVersionIfFirstDeploymentRequestFails() throws IOException {
        startPeer(0, this::serveDeploymentAfterHistory);

        assertEquals(RESTORED_VERSION, loadEngineVersion());
    }

    @Test
    void ignoresInitialDeploymentOfEmptiedPeer() throws IOException {
        startPeer(0, this::serveDeploymentAfterHistory);
        startEmptiedPeer();

        assertEquals(RESTORED_VERSION, loadEngineVersion());
    }

    @Test
    void ignoresStaleStoredDeployment() throws IOException {
        ApplicationFiles files = ApplicationFiles.openDirectory(getApplicationDirectory());
        files.writeDeployment(stagedDeployment);
        files.writeHistory(VersionHistory.EMPTY);
        startPeer(0, this::serveDeploymentAfterHistory);

        assertEquals(RESTORED_VERSION, loadEngineVersion());
    }

    @Test
    void staysUncheckedUntilPeerWithHistoryReportsDeployment() throws IOException {
        startPeer(0, bodiesByPath::get);
        startEmptiedPeer();

        assertEquals(UNCHECKED_VERSION, loadEngineVersion());
    }

    private byte[] serveDeploymentAfterHistory(String path) {
        if (path.equals(ApplicationRoutes.VERSIONS_PATH)) {
            bodiesByPath.put(ApplicationRoutes.DEPLOYMENT_PATH, restoredDeploymentJson);
        }
        return bodiesByPath.get(path);
    }

    private void startEmptiedPeer() throws IOException {
        Map<String, byte[]> emptiedBodiesByPath = Map.of(
                ApplicationRoutes.DEPLOYMENT_PATH, Deployment.INITIAL.encodeJson(),
                ApplicationRoutes.VERSIONS_PATH, VersionHistory.EMPTY.encodeJson());
        startPeer(1, emptiedBodiesByPath::get);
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

    private long loadEngineVersion() throws IOException {
        NodeConfig config = cluster.getNodeDirectory(2).readConfig();
        try (ApplicationHost host = new ApplicationHost(
                ApplicationCode.loadFile(null),
                getApplicationDirectory(),
                config.createClusterFile(null),
                config,
                false)) {
            return host.getEngineCatalog().getVersion();
        }
    }

    private Path getApplicationDirectory() {
        return cluster.getNodeDirectory(2).path().resolve("data/application");
    }
}
