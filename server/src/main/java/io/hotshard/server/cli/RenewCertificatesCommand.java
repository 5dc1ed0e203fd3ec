package io.hotshard.server.cli;

import io.hotshard.server.config.CertificateRenewal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "renew-certificates", description = "Issues new certificates for all nodes. They need not be running.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class RenewCertificatesCommand extends ClusterCommand {
    @Option(names = "--directory", paramLabel = "DIR", required = true, description = "A new or empty directory.")
    private Path outputDirectory;

    @Override
    public Integer call() throws IOException {
        CertificateRenewal.renewCertificates(getClusterFilePath(), outputDirectory, Instant.now());
        getOutput().printf("""
                Copy the files of each %s into that node's configuration directory.
                Restart the nodes one at a time, and give the updated client.json and ca.crt to applications.
                """, outputDirectory.resolve("node-ID"));
        return SUCCESS;
    }
}
