package io.hotshard.cli;

import io.hotshard.api.HotshardException;
import io.hotshard.client.ClusterFile;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.config.CertificateRenewal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "renew-certificates", description = "Issues new certificates for all nodes. They need not be running.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class RenewCertificatesCommand extends ClusterCommand {
    @Option(
            names = "--directory",
            paramLabel = "DIR",
            required = true,
            description = "A new or empty directory, or the output of an earlier renewal.")
    private Path outputDirectory;

    @Override
    public Integer call() throws IOException {
        CertificateRenewal.renewCertificates(getClusterFilePath(), listNodes(), outputDirectory, Instant.now());
        getOutput().printf("""
                Copy the files of each subdirectory of %s into the configuration directory of that name.
                Restart the nodes one at a time, and give the updated client.json and ca.crt to applications.
                """, outputDirectory);
        return SUCCESS;
    }

    /** The cluster file can lack nodes, but is the only source once the certificates have expired. */
    private List<ClusterFile.Node> listNodes() throws IOException {
        ClusterFile cluster = readClusterFile();
        try {
            return new AdminClient(cluster).listCurrentNodes();
        } catch (IOException | HotshardException e) {
            getErrorOutput()
                    .printf(
                            "Renewing only the cluster file's nodes %s, since the cluster did not list its nodes: %s%n",
                            cluster.nodes().stream().map(ClusterFile.Node::id).toList(), e.getMessage());
            return cluster.nodes();
        }
    }
}
