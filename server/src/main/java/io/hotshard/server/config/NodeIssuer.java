package io.hotshard.server.config;

import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.directory.NodeRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the configurations of added nodes, and the cluster files, in a directory that 'init' created. */
public final class NodeIssuer {
    private final Path directory;
    private final NodeDirectory templateDirectory;
    private final NodeConfig template;
    private final @Nullable CertificateAuthority authority;

    /** Reads all that issuing needs, so that a missing file is found before the cluster changes. */
    public NodeIssuer(Path directory) throws IOException {
        this.directory = directory;
        templateDirectory = NodeDirectory.locateTemplate(directory);
        template = templateDirectory.readConfig();
        authority = template.cluster().usesTls() ? CertificateAuthority.loadAuthority(directory) : null;
    }

    /** Returns the directory's record of a new node. Throws ConfigurationException if the transport forbids address. */
    public NodeRecord createRecord(int nodeId, NodeAddress address, boolean reserved) {
        return template.withAddedNode(nodeId, address).getAddress().createRecord(nodeId, authority != null, reserved);
    }

    /** Writes a node's directory. It has no first-start marker, so the node never initializes the first shards. */
    public void writeNodeDirectory(int nodeId, NodeAddress address) throws IOException {
        NodeDirectory nodeDirectory = NodeDirectory.locateInCluster(directory, nodeId);
        Path applicationJar = template.applicationJar() == null
                ? null
                : templateDirectory.path().resolve(template.applicationJar());
        // An interrupted attempt can have left some of the files.
        ClusterInitializer.writeNodeFiles(nodeDirectory, template.withAddedNode(nodeId, address), applicationJar);
        try {
            if (authority != null) {
                ClusterInitializer.writeCertificate(nodeDirectory, authority, nodeId, address.host());
            }
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot create a certificate: " + e.getMessage(), e);
        }
    }

    /** Changes clusterFile, and the client.json beside it if there is one. */
    public static void updateClusterFiles(Path clusterFile, UnaryOperator<ClusterFile> change) throws IOException {
        ClusterDirectoryLock.runLocked(clusterFile.toAbsolutePath().resolveSibling(""), () -> {
            // clusterFile comes last, because it tells a repeated command that the change is complete.
            for (Path file : listClusterFiles(clusterFile).reversed()) {
                change.apply(ClusterFile.readFile(file)).writeFile(file);
            }
        });
    }

    static List<Path> listClusterFiles(Path clusterFile) {
        return Stream.of(clusterFile, clusterFile.resolveSibling(ClusterInitializer.CLIENT_FILE_NAME))
                .filter(Files::exists)
                .toList();
    }
}
