package io.hotshard.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;

/** The files of one node's configuration directory. */
public record NodeDirectory(Path path) {
    public NodeDirectory {
        path = path.toAbsolutePath().normalize();
    }

    public static NodeDirectory locateInCluster(Path clusterDirectory, int nodeId) {
        return new NodeDirectory(clusterDirectory.resolve("node-" + nodeId));
    }

    /** Returns the directory from which the configurations of added nodes are derived. */
    public static NodeDirectory locateTemplate(Path clusterDirectory) {
        return new NodeDirectory(clusterDirectory.resolve("node-template"));
    }

    public Path getConfigFile() {
        return path.resolve("node.json");
    }

    /** Returns the marker that lets the node create its replicas. The first start deletes it. */
    public Path getFirstStartMarker() {
        return path.resolve("first-start");
    }

    public Path getCaCertificateFile() {
        return path.resolve("ca.crt");
    }

    public Path getCertificateFile() {
        return path.resolve("node.crt");
    }

    public Path getPrivateKeyFile() {
        return path.resolve("node.key");
    }

    public NodeConfig readConfig() throws IOException {
        if (!Files.isRegularFile(getConfigFile())) {
            throw new ConfigurationException(
                    getConfigFile() + " does not exist; give a node directory that 'hotshard init' created");
        }
        return ConfigFiles.readJson(getConfigFile(), NodeConfig.class);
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
