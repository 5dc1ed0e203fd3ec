package io.hotshard.server.config;

import io.hotshard.client.ClusterFile;
import io.hotshard.client.net.Addresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Renews a cluster's certificates without contacting it, so also after they have expired. The authority keeps its name
 * and its key, so old and new files trust each other and can be replaced in any order.
 */
public final class CertificateRenewal {
    private static final Pattern OUTPUT_PATH =
            Pattern.compile("(shared|node-[0-9]+)(/(ca[.]crt|node(-[0-9]+)?[.](crt|key)|config[0-9]+[.]tmp))?");

    private CertificateRenewal() {}

    /**
     * Writes the certificate files of each of nodes into outputDirectory, and then updates ca.crt and
     * the cluster files. The nodes' directories of 'init' are left alone, since they still hold the first-start marker.
     */
    public static void renewCertificates(
            Path clusterFilePath, List<ClusterFile.Node> nodes, Path outputDirectory, Instant issueTime)
            throws IOException {
        ClusterFile cluster = ClusterFile.readFile(clusterFilePath);
        Path directory = clusterFilePath.toAbsolutePath().resolveSibling("");
        if (cluster.caCertificate() == null) {
            throw new ConfigurationException(clusterFilePath + " has no caCertificate, so the cluster uses no TLS");
        }
        try {
            CertificateAuthority authority =
                    CertificateAuthority.loadAuthority(directory).renewAuthority(issueTime);
            Map<Path, ClusterFile> renewedFiles = new LinkedHashMap<>();
            for (Path path : NodeIssuer.listClusterFiles(clusterFilePath)) {
                renewedFiles.put(path, replaceAuthority(ClusterFile.readFile(path), authority));
            }
            createOutputDirectory(outputDirectory);
            if (NodeDirectory.isShared(directory)) {
                NodeDirectory.createSharedDirectory(outputDirectory);
            }
            for (ClusterFile.Node node : nodes) {
                NodeDirectory nodeDirectory = NodeDirectory.locateInCluster(outputDirectory, node.id());
                PrivateFiles.createDirectories(nodeDirectory.path());
                String host = Addresses.parseAddress(node.address()).getHostString();
                ClusterInitializer.writeCertificate(nodeDirectory, authority, node.id(), host);
            }
            ConfigFiles.writeText(
                    directory.resolve(ClusterInitializer.CA_CERTIFICATE_NAME),
                    authority.getIdentity().certificate());
            for (Map.Entry<Path, ClusterFile> entry : renewedFiles.entrySet()) {
                entry.getValue().writeFile(entry.getKey());
            }
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot renew the certificates: " + e.getMessage(), e);
        }
    }

    /** Accepts the output of an earlier renewal, which can have been interrupted. Its certificates remain valid. */
    private static void createOutputDirectory(Path directory) throws IOException {
        PrivateFiles.createDirectories(directory);
        try (Stream<Path> paths = Files.walk(directory)) {
            if (!paths.skip(1)
                    .allMatch(path -> OUTPUT_PATH
                            .matcher(directory.relativize(path).toString())
                            .matches())) {
                throw new ConfigurationException("directory " + directory + " is not empty; give a new or empty one");
            }
        }
    }

    private static ClusterFile replaceAuthority(ClusterFile file, CertificateAuthority authority)
            throws IOException, GeneralSecurityException {
        String bundle = authority.replaceInBundle(Objects.requireNonNullElse(file.caCertificate(), ""));
        return new ClusterFile(file.clusterId(), file.token(), file.adminToken(), bundle, file.nodes(), file.zone());
    }
}
