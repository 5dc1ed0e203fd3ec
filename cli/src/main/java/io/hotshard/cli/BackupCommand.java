package io.hotshard.cli;

import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.backup.Attachment;
import io.hotshard.cluster.backup.BackupManifest;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.backup.BackupWriter;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.backup.BackupDirectory;
import io.hotshard.server.backup.HttpBackupEnvironment;
import io.hotshard.server.backup.IsolationArchive;
import io.hotshard.server.deploy.ApplicationArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        description = "Writes a consistent backup while the cluster serves. Requires the admin token.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class BackupCommand extends ClusterCommand {
    @Option(
            names = "--directory",
            paramLabel = "DIR",
            required = true,
            description = "A new or empty directory on this machine.")
    private Path directory;

    @Override
    public Integer call() throws IOException {
        ClusterFile cluster = readClusterFile();
        ProgressPrinter progress = new ProgressPrinter(getErrorOutput());
        long backupId = new SecureRandom().nextLong();
        try (BackupDirectory target = BackupDirectory.lockEmptyDirectory(directory);
                BackupWriter writer = new BackupWriter(
                        new HttpBackupEnvironment(cluster),
                        target.files(),
                        backupId,
                        BackupOptions.DEFAULT,
                        progress)) {
            writer.copyShards();
            Map<String, Attachment> attachments = new TreeMap<>(ApplicationArchive.fetchAttachments(cluster));
            attachments.put(
                    IsolationArchive.ATTACHMENT_NAME, IsolationArchive.fetchAttachment(new AdminClient(cluster)));
            BackupManifest manifest = writer.finishBackup(attachments);
            getOutput().println("Backed up " + progress.summarizeBackup(manifest) + ".");
        }
        return SUCCESS;
    }
}
