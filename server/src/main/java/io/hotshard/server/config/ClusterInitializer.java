package io.hotshard.server.config;

import io.hotshard.client.ClusterFile;
import io.hotshard.server.config.CertificateAuthority.PemIdentity;
import io.hotshard.server.deploy.ApplicationCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the configuration and the credentials of a new cluster.
 *
 * @param dataDirectory where each node keeps its replicas; absolute, or relative to the node's directory
 * @param applicationJar copied to every node, or null for the bundled application
 */
public record ClusterInitializer(
        ClusterConfig cluster,
        Map<String, Long> settings,
        String dataDirectory,
        @Nullable Path applicationJar) {
    public static final String CLUSTER_FILE_NAME = "cluster.json";
    public static final String DEFAULT_DATA_DIRECTORY = "data";
    static final String CA_CERTIFICATE_NAME = "ca.crt";
    static final String CA_KEY_NAME = "ca.key";
    static final String CLIENT_FILE_NAME = "client.json";
    private static final String APPLICATION_JAR_NAME = "application.jar";

    /** Fills directory, which must be empty or absent, and returns the content of its cluster.json. */
    public ClusterFile writeCluster(Path directory) throws IOException {
        return writeCluster(directory, false);
    }

    /** With isShared, all nodes get one configuration directory. */
    public ClusterFile writeCluster(Path directory, boolean isShared) throws IOException {
        Credentials credentials = Credentials.generateCredentials();
        String application = InitialApplication.encodeDescriptor(
                ApplicationCode.loadFile(applicationJar).describeApplication(_ -> {}));
        List<NodeConfig> configs = IntStream.range(0, cluster.nodes().size())
                .mapToObj(nodeId -> createNodeConfig(nodeId, credentials, application))
                .toList();
        ConfigFiles.createEmptyDirectory(directory);
        ClusterDirectoryLock.runLocked(directory, () -> writeFiles(directory, configs, credentials, isShared));
        return ClusterFile.readFile(directory.resolve(CLUSTER_FILE_NAME));
    }

    private void writeFiles(Path directory, List<NodeConfig> configs, Credentials credentials, boolean isShared)
            throws IOException {
        // A concurrent command can have filled it.
        ConfigFiles.createEmptyDirectory(directory);
        if (isShared) {
            NodeDirectory.createSharedDirectory(directory);
        }
        for (NodeConfig config : configs) {
            NodeDirectory nodeDirectory = NodeDirectory.locateInCluster(directory, config.nodeId());
            writeNodeFiles(nodeDirectory, config, applicationJar);
            ConfigFiles.writeText(nodeDirectory.getFirstStartMarker(), "");
        }
        writeNodeFiles(NodeDirectory.locateTemplate(directory), configs.getFirst(), applicationJar);
        String caCertificate = cluster.usesTls() ? writeCertificates(directory) : null;
        ClusterFile clusterFile = cluster.createClusterFile(credentials, caCertificate);
        new ClusterFile(cluster.id(), clusterFile.token(), null, caCertificate, clusterFile.nodes())
                .writeFile(directory.resolve(CLIENT_FILE_NAME));
        clusterFile.writeFile(directory.resolve(CLUSTER_FILE_NAME));
    }

    private NodeConfig createNodeConfig(int nodeId, Credentials credentials, String application) {
        String jarName = applicationJar == null ? null : APPLICATION_JAR_NAME;
        return new NodeConfig(
                NodeConfig.VERSION,
                nodeId,
                dataDirectory,
                jarName,
                application,
                null,
                settings,
                credentials,
                cluster,
                null);
    }

    static void writeCertificate(NodeDirectory directory, CertificateAuthority authority, int nodeId, String host)
            throws IOException, GeneralSecurityException {
        PemIdentity identity = authority.issueCertificate(nodeId, host);
        ConfigFiles.writeText(
                directory.getCaCertificateFile(), authority.getIdentity().certificate());
        ConfigFiles.writeText(directory.getCertificateFile(), identity.certificate());
        ConfigFiles.writeText(directory.getPrivateKeyFile(), identity.privateKey());
    }

    static void writeNodeFiles(NodeDirectory directory, NodeConfig config, @Nullable Path applicationJar)
            throws IOException {
        PrivateFiles.createDirectories(directory.path());
        boolean hasSharedFiles = directory.sharedNodeId() != null && Files.exists(directory.getConfigFile());
        if (applicationJar != null && !hasSharedFiles) {
            ConfigFiles.writeBytes(directory.path().resolve(APPLICATION_JAR_NAME), Files.readAllBytes(applicationJar));
        }
        directory.writeConfig(config);
    }

    private String writeCertificates(Path directory) throws IOException {
        try {
            CertificateAuthority authority = new CertificateAuthority(cluster.id());
            String caCertificate = authority.getIdentity().certificate();
            ConfigFiles.writeText(directory.resolve(CA_CERTIFICATE_NAME), caCertificate);
            ConfigFiles.writeText(
                    directory.resolve(CA_KEY_NAME), authority.getIdentity().privateKey());
            for (int nodeId = 0; nodeId < cluster.nodes().size(); nodeId++) {
                writeCertificate(
                        NodeDirectory.locateInCluster(directory, nodeId),
                        authority,
                        nodeId,
                        cluster.nodes().get(nodeId).host());
            }
            return caCertificate;
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot create certificates: " + e.getMessage(), e);
        }
    }
}
