package io.hotshard.server.config;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files of one node's configuration directory.
 *
 * @param sharedNodeId the node, if all nodes share the directory. Its node.json then has no nodeId, and the names of a
 *     node's own files have the ID.
 */
public record NodeDirectory(Path path, @Nullable Integer sharedNodeId) {
    private static final String SHARED_DIRECTORY_NAME = "shared";
    private static final String NODE_ID_KEY = "nodeId";

    public NodeDirectory(Path path) {
        this(path, null);
    }

    public NodeDirectory {
        path = path.toAbsolutePath().normalize();
    }

    public static NodeDirectory locateInCluster(Path clusterDirectory, int nodeId) {
        return isShared(clusterDirectory)
                ? new NodeDirectory(clusterDirectory.resolve(SHARED_DIRECTORY_NAME), nodeId)
                : new NodeDirectory(clusterDirectory.resolve("node-" + nodeId));
    }

    static boolean isShared(Path clusterDirectory) {
        return Files.isDirectory(clusterDirectory.resolve(SHARED_DIRECTORY_NAME));
    }

    /** Makes {@link #locateInCluster} return one directory for all nodes. */
    static void createSharedDirectory(Path clusterDirectory) throws IOException {
        PrivateFiles.createDirectories(clusterDirectory.resolve(SHARED_DIRECTORY_NAME));
    }

    /** Returns the directory from which the configurations of added nodes are derived. */
    public static NodeDirectory locateTemplate(Path clusterDirectory) {
        return new NodeDirectory(clusterDirectory.resolve("node-template"));
    }

    public Path getConfigFile() {
        return path.resolve("node.json");
    }

    /** Returns the marker that lets the node create its replicas. The first start renames it, unless the directory is shared. */
    public Path getFirstStartMarker() {
        return path.resolve("first-start");
    }

    public Path getCaCertificateFile() {
        return path.resolve("ca.crt");
    }

    public Path getCertificateFile() {
        return getOwnFile(".crt");
    }

    public Path getPrivateKeyFile() {
        return getOwnFile(".key");
    }

    /** Holds the address of an added node that shares its directory. */
    private Path getAddressFile() {
        return getOwnFile("-address.json");
    }

    private Path getOwnFile(String suffix) {
        return path.resolve((sharedNodeId == null ? "node" : "node-" + sharedNodeId) + suffix);
    }

    /** Returns the arguments of 'hotshard server' after DIRECTORY. */
    public String formatServerOptions() {
        return sharedNodeId == null ? "" : " --node-id " + sharedNodeId;
    }

    public NodeConfig readConfig() throws IOException {
        if (!Files.isRegularFile(getConfigFile())) {
            throw new ConfigurationException(
                    getConfigFile() + " does not exist; give a node directory that 'hotshard init' created");
        }
        ObjectNode json = ConfigFiles.readJson(getConfigFile(), ObjectNode.class);
        if (json.has(NODE_ID_KEY) == (sharedNodeId != null)) {
            throw createKeyError(
                    NODE_ID_KEY,
                    sharedNodeId == null
                            ? "is missing; restore it, or pass --node-id if all nodes share this directory"
                            : "is present, so the directory belongs to one node; omit --node-id");
        }
        if (sharedNodeId == null) {
            return ConfigFiles.readJson(getConfigFile(), NodeConfig.class);
        }
        json.put(NODE_ID_KEY, sharedNodeId);
        if (Files.exists(getAddressFile())) {
            json.set("address", ConfigFiles.convertToTree(ConfigFiles.readJson(getAddressFile(), NodeAddress.class)));
        }
        return ConfigFiles.parseJson(
                getConfigFile(), json.toString().getBytes(StandardCharsets.UTF_8), NodeConfig.class);
    }

    /** Keeps an existing node.json that nodes share, since the operator can have edited it. */
    void writeConfig(NodeConfig config) throws IOException {
        if (sharedNodeId == null) {
            ConfigFiles.writeJson(getConfigFile(), config);
        } else if (config.address() != null) {
            ConfigFiles.writeJson(getAddressFile(), config.address());
        } else if (!Files.exists(getConfigFile())) {
            ConfigFiles.writeJson(
                    getConfigFile(), ConfigFiles.convertToTree(config).without(NODE_ID_KEY));
        }
    }

    /** Returns when the node's certificate or that of its authority expires, whichever is first. */
    public Instant readCertificateExpiry() throws IOException {
        return Collections.min(List.of(readExpiry(getCertificateFile()), readExpiry(getCaCertificateFile())));
    }

    private static Instant readExpiry(Path file) throws IOException {
        try {
            return CertificateAuthority.parseCertificate(Files.readString(file))
                    .getNotAfter()
                    .toInstant();
        } catch (CertificateException e) {
            throw new IOException(file + " holds no certificate", e);
        }
    }

    /** Returns an error about one key of the configuration file. */
    public ConfigurationException createKeyError(String key, String problemAndFix) {
        return new ConfigurationException(getConfigFile() + ": key " + key + ": " + problemAndFix);
    }
}
