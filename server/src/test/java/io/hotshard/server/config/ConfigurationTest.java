package io.hotshard.server.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.server.application.LoadedApplication;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

public final class ConfigurationTest {
    public static final class EmptyApplication implements Application {
        @Override
        public List<Table<?>> getTables() {
            return List.of();
        }

        @Override
        public List<TransactionFunction<?, ?>> getFunctions() {
            return List.of();
        }
    }

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"x%s", "\"%s\\n\""})
    void printsNoSecretThatWasEditedWrongly(String template) throws IOException {
        String secret = writeCluster("localhost").adminToken();
        NodeDirectory node = NodeDirectory.locateInCluster(directory, 0);
        Path clusterFile = directory.resolve("cluster.json");
        for (Path file : List.of(node.getConfigFile(), clusterFile)) {
            Files.writeString(file, Files.readString(file).replace('"' + secret + '"', template.replace("%s", secret)));
        }
        for (Exception error : List.of(
                assertThrows(ConfigurationException.class, node::readConfig),
                assertThrows(IOException.class, () -> ClusterFile.readFile(clusterFile)))) {
            assertFalse(error.getMessage().contains(secret), error.getMessage());
        }
    }

    @Test
    void failedWriteLeavesNoTemporaryFile() throws IOException {
        Path subdirectory = Files.createDirectory(directory.resolve("node.json"));
        assertThrows(IOException.class, () -> ConfigFiles.writeText(subdirectory, "secret"));
        try (Stream<Path> entries = Files.list(directory)) {
            assertEquals(List.of(subdirectory), entries.toList());
        }
    }

    @Test
    void remoteHostsGetTlsAndOwnerOnlySecrets() throws IOException {
        ClusterFile cluster = writeCluster("a.invalid", "b.invalid:8000", "[2001:db8::1]:9000/west");
        assertEquals(
                List.of("https://a.invalid:7401", "https://b.invalid:8001", "https://[2001:db8::1]:9001"),
                cluster.nodes().stream().map(ClusterFile.Node::httpUrl).toList());
        assertNull(ClusterFile.readFile(directory.resolve("client.json")).adminToken());
        for (String name : List.of("cluster.json", "client.json", "ca.key", "node-1/node.json", "node-1/node.key")) {
            assertEquals(
                    "rw-------",
                    PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))),
                    name);
        }
    }

    @Test
    void refusesToOverwriteCluster() throws IOException {
        writeCluster("localhost");
        assertThrows(ConfigurationException.class, () -> writeCluster("localhost"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "warmUpMs" : 0    | "warmupMs" : 0                          | settings.warmupMs is unknown; use one of
            "warmUpMs" : 0    | "warmUpMs" : -1                         | settings.warmUpMs=-1 is out of range; use a value from 0
            "warmUpMs" : 0    | "warmUpMs" : "soon"                     | key settings.warmUpMs:
            "nodeId" : 0      | "nodeId" : 3                            | nodeId=3 must be an index of cluster.nodes
            "nodeId" : 0      | "nodeId" : 0, "colour" : 1              | key colour: unknown key; use one of
            "nodeId" : 0      | "nodeId" : 0, "listenHost" : "0.0.0.0"  | cluster.transport=LOOPBACK cannot listen on host 0.0.0.0
            "nodeId" : 0,     | ''                                      | key nodeId:
            "nodeId" : 0      | "nodeId" : 0,                           | line 3:
            "data"            | "data "                                 | dataDirectory='data ' is empty or has surrounding spaces
            "version" : 1     | "version" : 2                           | version=2 is not the supported version=1
            "port" : 7400     | "port" : 70000                          | key cluster.nodes.0: port=70000
            "LOOPBACK"        | 2                                       | key cluster.transport: must be one of [TLS, LOOPBACK, PLAINTEXT]
            "LOOPBACK"        | "2"                                     | key cluster.transport: must be one of
            "warmUpMs" : 0    | "warmUpMs" : "0"                        | key settings.warmUpMs: must be an integer
            "nodeId" : 0      | "nodeId" : 0.5                          | key nodeId: must be an integer
            "data"            | true                                    | key dataDirectory: must be a string
            "localhost"       | 127.1                                   | key cluster.nodes.0.host: must be a string
            "nodeId" : 0      | "nodeId" : 0, "listenHost" : 0          | key listenHost: must be a string
            "nodeId" : 0      | "nodeId" : 0, "nodeId" : 0              | Duplicate field 'nodeId'
            """)
    void errorNamesFileAndKey(String original, String replacement, String expectedText) throws IOException {
        writeCluster("localhost");
        NodeDirectory node = NodeDirectory.locateInCluster(directory, 0);
        Files.writeString(
                node.getConfigFile(), Files.readString(node.getConfigFile()).replace(original, replacement));
        String message =
                assertThrows(ConfigurationException.class, node::readConfig).getMessage();
        assertTrue(message.startsWith(node.getConfigFile() + ": ") && message.contains(expectedText), message);
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s{}", "%s 1", "[%s]", "null", ""})
    void refusesAnythingButOneObject(String template) throws IOException {
        writeCluster("localhost");
        NodeDirectory node = NodeDirectory.locateInCluster(directory, 0);
        Files.writeString(node.getConfigFile(), template.replace("%s", Files.readString(node.getConfigFile())));
        String message =
                assertThrows(ConfigurationException.class, node::readConfig).getMessage();
        assertTrue(message.endsWith("must hold one JSON object and nothing else"), message);
    }

    @ParameterizedTest
    @ValueSource(strings = {"relayMinNodeCount", "relayMaxLeafCount", "relayFanIn"})
    void readsReleasedSettingThatHasNoEffect(String key) throws IOException {
        writeCluster("localhost");
        NodeDirectory node = NodeDirectory.locateInCluster(directory, 0);
        Files.writeString(
                node.getConfigFile(),
                Files.readString(node.getConfigFile()).replace("warmUpMs", key + "\" : 8, \"warmUpMs"));
        assertEquals(0, node.readConfig().getSetting(Setting.WARM_UP_MS));
    }

    @Test
    void readsFilesWithByteOrderMarkAndCrLf() throws IOException {
        ClusterFile expectedCluster = writeCluster("localhost");
        NodeDirectory node = NodeDirectory.locateInCluster(directory, 0);
        NodeConfig expectedConfig = node.readConfig();
        Path clusterFile = directory.resolve("cluster.json");
        for (Path file : List.of(node.getConfigFile(), clusterFile)) {
            Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n") + "\r\n");
        }
        assertEquals(expectedConfig, node.readConfig());
        assertEquals(expectedCluster, ClusterFile.readFile(clusterFile));
    }

    @Test
    void interleavesZonesSoThatNoShardDependsOnOne() {
        List<NodeAddress> nodes = parseAddresses("a1/a", "a2/a", "b1/b", "b2/b", "c1/c", "c2/c");
        assertEquals(
                6,
                Zones.findExposedShardIds(ClusterConfig.createCluster(nodes, 6, 3, Transport.TLS))
                        .size());
        List<NodeAddress> interleaved = Zones.interleaveZones(nodes);
        assertEquals(
                List.of(), Zones.findExposedShardIds(ClusterConfig.createCluster(interleaved, 6, 3, Transport.TLS)));
    }

    @Test
    void storesTheReplicaLayout() throws IOException {
        ClusterState state = readEditedConfig("^", "").createInitialState();
        assertEquals(List.of(1, 11, 20), state.getShard(1).getDataNodeIds());
    }

    @Test
    void keepsTheConsecutiveReplicasOfAReleasedCluster() throws IOException {
        ClusterState state =
                readEditedConfig(",\\s*\"replicaLayout\"[^}]*}", "").createInitialState();
        assertEquals(List.of(1, 2, 3), state.getShard(1).getDataNodeIds());
        assertEquals(List.of(29, 0, 1), state.getShard(29).getDataNodeIds());
        assertEquals(
                List.of(29, 28, 27, 26, 25),
                state.getShard(DirectoryShard.SHARD_ID).getDataNodeIds());
    }

    @ParameterizedTest
    @ValueSource(strings = {"[0, 10]", "[0, 10, 10]", "[0, 10, 30]", "[0, 10, -1]", "[0, 10, null]", "null"})
    void refusesAnInvalidReplicaLayout(String offsets) {
        String message = assertThrows(ConfigurationException.class, () -> readEditedConfig("\\[ 0, 10, 19 ]", offsets))
                .getMessage();
        assertTrue(message.contains("restore replicaLayout"), message);
    }

    @Test
    void configuredJarReplacesBundledApplication() throws IOException {
        Path jarFile = directory.resolve("application.jar");
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile))) {
            jar.putNextEntry(new JarEntry("META-INF/services/" + Application.class.getName()));
            jar.write(EmptyApplication.class.getName().getBytes(StandardCharsets.UTF_8));
        }
        assertEquals(
                EmptyApplication.class,
                LoadedApplication.loadFile(jarFile).application().getClass());
        assertEquals(
                "TicketingApplication",
                LoadedApplication.loadFile(null).application().getClass().getSimpleName());
    }

    /** Writes the configuration of 30 nodes, and reads it with the first match of regex replaced. */
    private ClusterConfig readEditedConfig(String regex, String replacement) throws IOException {
        List<NodeAddress> nodes = IntStream.range(0, 30)
                .mapToObj(nodeId -> NodeAddress.parseAddress("db" + nodeId + ".invalid"))
                .toList();
        Path file = directory.resolve("config.json");
        ConfigFiles.writeJson(file, ClusterConfig.createCluster(nodes, nodes.size(), 3, Transport.TLS));
        Files.writeString(file, Files.readString(file).replaceFirst(regex, replacement));
        return ConfigFiles.readJson(file, ClusterConfig.class);
    }

    private ClusterFile writeCluster(String... hosts) throws IOException {
        List<NodeAddress> nodes = parseAddresses(hosts);
        ClusterConfig cluster = ClusterConfig.createCluster(nodes, 1, 1, Transport.selectDefault(nodes));
        return new ClusterInitializer(cluster, Map.of("warmUpMs", 0L), "data", null).writeCluster(directory);
    }

    private static List<NodeAddress> parseAddresses(String... hosts) {
        return Stream.of(hosts).map(NodeAddress::parseAddress).toList();
    }
}
