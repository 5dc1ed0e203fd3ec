package io.hotshard.client;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.hotshard.client.net.Addresses;
import io.hotshard.protocol.json.StrictJson;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of cluster.json: how to reach a cluster. Unknown keys are ignored.
 *
 * @param clusterId if present, a node of another cluster refuses the client even if it has the same tokens
 * @param token the application token, which can call functions
 * @param adminToken the token for exports and administration
 * @param caCertificate the cluster's certificate authority in PEM; if present, connections use TLS
 * @param nodes some or all of the nodes; a client learns the others from the directory
 * @param zone the zone in which the clients that use this file run
 * @param nodeSource is not stored or compared. After {@link #readFile}, it reads the file again.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ClusterFile(
        @Nullable UUID clusterId,
        String token,
        @Nullable String adminToken,
        @Nullable String caCertificate,
        List<Node> nodes,
        @Nullable String zone,
        @JsonIgnore NodeSource nodeSource) {
    private static final int FORMAT_VERSION = 1;
    private static final ObjectMapper MAPPER = StrictJson.createMapperBuilder().build();

    /** One node. address is host:port. Only a local cluster has dataDirectory and pidFile. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Node(
            int id,
            String address,
            String httpUrl,
            @Nullable String dataDirectory,
            @Nullable String pidFile) {
        public Node {
            if (id < 0) {
                throw new IllegalArgumentException("id=" + id + " is negative");
            }
            Addresses.parseAddress(address);
        }
    }

    public ClusterFile {
        nodes = List.copyOf(nodes);
        // The JDK's error for such a header would print the token.
        if ((token + adminToken).chars().anyMatch(Character::isISOControl)) {
            throw new IllegalArgumentException(
                    "token and adminToken must have no line break or other control character");
        }
        if (nodes.isEmpty()) {
            throw new IllegalArgumentException("nodes must be an array of at least one node");
        }
        if (nodes.stream().map(Node::id).distinct().count() < nodes.size()) {
            throw new IllegalArgumentException("nodes has a repeated id");
        }
    }

    public ClusterFile(
            @Nullable UUID clusterId,
            String token,
            @Nullable String adminToken,
            @Nullable String caCertificate,
            List<Node> nodes,
            @Nullable String zone) {
        this(clusterId, token, adminToken, caCertificate, nodes, zone, NodeSource.NONE);
    }

    public ClusterFile(
            @Nullable UUID clusterId,
            String token,
            @Nullable String adminToken,
            @Nullable String caCertificate,
            List<Node> nodes) {
        this(clusterId, token, adminToken, caCertificate, nodes, null);
    }

    public ClusterFile(String token, @Nullable String adminToken, @Nullable String caCertificate, List<Node> nodes) {
        this(null, token, adminToken, caCertificate, nodes);
    }

    /** Returns the token for everything but ordinary calls: adminToken, or else token, whose scope can allow that too. */
    @JsonIgnore
    public String getPrivilegedToken() {
        return adminToken != null ? adminToken : token;
    }

    /** Returns a copy that uses only {@link #getPrivilegedToken}, for a tool that must work after token is revoked. */
    public ClusterFile withPrivilegedToken() {
        return new ClusterFile(clusterId, getPrivilegedToken(), adminToken, caCertificate, nodes, zone, nodeSource);
    }

    /** Reads path. The message of an IOException names the file, and the key that is invalid. */
    public static ClusterFile readFile(Path path) throws IOException {
        ClusterFile cluster = parseFile(path);
        // A pipe can be read only once.
        return Files.isRegularFile(path) ? cluster.withNodeSource(() -> cluster.rereadNodes(path)) : cluster;
    }

    /** Ignores a file that now describes another cluster, whose nodes must not get this one's tokens. */
    private List<Node> rereadNodes(Path path) {
        try {
            ClusterFile current = parseFile(path);
            boolean isSameCluster =
                    clusterId == null ? token.equals(current.token) : clusterId.equals(current.clusterId);
            return isSameCluster ? current.nodes : List.of();
        } catch (IOException e) {
            return List.of();
        }
    }

    private static ClusterFile parseFile(Path path) throws IOException {
        try {
            return parseCluster(MAPPER.readTree(Files.readAllBytes(path)));
        } catch (NoSuchFileException e) {
            throw new IOException("cluster file " + path + " does not exist", e);
        } catch (JsonProcessingException e) {
            // The parser's message quotes the input, which can be a token.
            String position =
                    e.getLocation() == null ? "" : " at " + e.getLocation().offsetDescription();
            throw new IOException("cluster file " + path + " is not valid JSON" + position
                    + "; it must hold one object, without a repeated key");
        } catch (IOException e) {
            throw new IOException("cluster file " + path + " is not readable: " + e, e);
        } catch (IllegalArgumentException e) {
            throw new IOException("cluster file " + path + ": " + e.getMessage(), e);
        }
    }

    /** Replaces path atomically and durably with a file that only its owner can read. */
    public void writeFile(Path path) throws IOException {
        JsonNode root =
                MAPPER.createObjectNode().put("version", FORMAT_VERSION).setAll(MAPPER.<ObjectNode>valueToTree(this));
        // A temporary file has owner-only permissions from its creation.
        Path temporaryFile = Files.createTempFile(path.toAbsolutePath().getParent(), "cluster", ".tmp");
        Files.writeString(temporaryFile, root.toPrettyString() + "\n", StandardOpenOption.SYNC);
        Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
        try (FileChannel directory = FileChannel.open(temporaryFile.getParent())) {
            directory.force(true);
        }
    }

    /** Returns the node with this id, or throws IllegalArgumentException. */
    public Node getNode(int nodeId) {
        return nodes.stream()
                .filter(node -> node.id() == nodeId)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the cluster file has no node with id=" + nodeId));
    }

    /** Returns this file with node in the position of its id, replacing any node with that id. */
    public ClusterFile withNode(Node node) {
        Stream<Node> others = nodes.stream().filter(other -> other.id() != node.id());
        return withNodes(Stream.concat(others, Stream.of(node))
                .sorted(Comparator.comparingInt(Node::id))
                .toList());
    }

    public ClusterFile withoutNode(int nodeId) {
        return withNodes(nodes.stream().filter(node -> node.id() != nodeId).toList());
    }

    /** The result has no nodeSource. */
    public ClusterFile withNodes(List<Node> newNodes) {
        return new ClusterFile(clusterId, token, adminToken, caCertificate, newNodes, zone);
    }

    public ClusterFile withNodeSource(NodeSource source) {
        return new ClusterFile(clusterId, token, adminToken, caCertificate, nodes, zone, source);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ClusterFile file && listStoredValues().equals(file.listStoredValues());
    }

    @Override
    public int hashCode() {
        return listStoredValues().hashCode();
    }

    private List<@Nullable Object> listStoredValues() {
        return Arrays.asList(clusterId, token, adminToken, caCertificate, nodes, zone);
    }

    @Override
    public String toString() {
        return "ClusterFile[tls=" + (caCertificate != null) + ", nodes=" + nodes + "]";
    }

    private static ClusterFile parseCluster(JsonNode root) {
        if (root.has("version") && getInt(root, "version") != FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "version=" + root.get("version") + " is not the supported version=" + FORMAT_VERSION);
        }
        if (!root.path("nodes").isArray()) {
            throw new IllegalArgumentException("nodes must be an array");
        }
        List<Node> nodes = new ArrayList<>();
        for (JsonNode node : root.path("nodes")) {
            nodes.add(parseNode(node, nodes.size()));
        }
        // Otherwise a misspelled key would send the token in plaintext.
        if (!root.hasNonNull("caCertificate")
                && nodes.stream().anyMatch(node -> node.httpUrl().startsWith("https:"))) {
            throw new IllegalArgumentException("caCertificate is required, because a node's httpUrl uses https");
        }
        return new ClusterFile(
                findClusterId(root),
                getString(root, "token"),
                findString(root, "adminToken"),
                findString(root, "caCertificate"),
                nodes,
                findString(root, "zone"));
    }

    private static @Nullable UUID findClusterId(JsonNode root) {
        String text = findString(root, "clusterId");
        try {
            return text == null ? null : UUID.fromString(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("clusterId must be a UUID", e);
        }
    }

    private static Node parseNode(JsonNode node, int index) {
        try {
            return new Node(
                    getInt(node, "id"),
                    getString(node, "address"),
                    getString(node, "httpUrl"),
                    findString(node, "dataDirectory"),
                    findString(node, "pidFile"));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("nodes[" + index + "]." + e.getMessage(), e);
        }
    }

    private static int getInt(JsonNode object, String key) {
        if (!object.path(key).isInt()) {
            throw new IllegalArgumentException(key + " must be an integer");
        }
        return object.path(key).intValue();
    }

    private static String getString(JsonNode object, String key) {
        JsonNode value = object.path(key);
        if (!value.isTextual() || value.textValue().isEmpty()) {
            throw new IllegalArgumentException(key + " must be a non-empty string");
        }
        return value.textValue();
    }

    private static @Nullable String findString(JsonNode object, String key) {
        return object.hasNonNull(key) ? getString(object, key) : null;
    }
}
