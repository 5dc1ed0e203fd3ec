package io.hotshard.cli;

import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.archive.Archive;
import io.hotshard.cluster.archive.ArchiveCut;
import io.hotshard.cluster.backup.Attachment;
import io.hotshard.cluster.backup.BackupManifest;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.backup.BackupWriter;
import io.hotshard.cluster.backup.IsolationList;
import io.hotshard.cluster.backup.PauseAttachment;
import io.hotshard.cluster.backup.TaskRunner;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.PausedFunctions;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.NodeTracker;
import io.hotshard.server.backup.BackupDirectory;
import io.hotshard.server.backup.HttpBackupEnvironment;
import io.hotshard.server.backup.IsolationArchive;
import io.hotshard.server.backup.ParallelTaskRunner;
import io.hotshard.server.deploy.ApplicationArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        description =
                "Writes a consistent backup of an archive or, with the scope export, of a cluster while it serves.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class BackupCommand extends BaseCommand {
    @Option(
            names = "--directory",
            paramLabel = "DIR",
            required = true,
            description = "A new or empty directory on this machine.")
    private Path directory;

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            defaultValue = ClusterFileOption.DEFAULT_PATH,
            description = ClusterFileOption.DESCRIPTION)
    private @Nullable Path clusterPath;

    @ArgGroup(exclusive = false)
    private @Nullable ArchiveOption archive;

    @Option(
            names = "--time",
            paramLabel = "RFC3339",
            description = "With --archive: the time of the cut, such as 2027-01-09T20:15:00Z. Default: the latest.")
    private @Nullable OffsetDateTime time;

    @Override
    public Integer call() throws IOException {
        long backupId = new SecureRandom().nextLong();
        if (archive != null) {
            backUpArchive(Archive.openArchive(archive.openStore()), backupId);
        } else if (time != null) {
            throw createUsageError("--time requires --archive");
        } else if (clusterPath != null) {
            try (NodeTracker nodes = new NodeTracker(ClusterFile.readFile(clusterPath))) {
                backUpCluster(nodes, backupId);
            }
        } else {
            throw createUsageError("Missing required option: '--cluster=FILE' or '--archive=URI'");
        }
        return SUCCESS;
    }

    private void backUpCluster(NodeTracker nodes, long backupId) throws IOException {
        ProgressPrinter progress = new ProgressPrinter(getErrorOutput());
        try (BackupDirectory target = BackupDirectory.lockEmptyDirectory(directory);
                BackupWriter writer = new BackupWriter(
                        new HttpBackupEnvironment(nodes.getClusterFile()),
                        target.files(),
                        backupId,
                        BackupOptions.DEFAULT,
                        progress)) {
            writer.copyShards();
            ClusterFile cluster = nodes.getClusterFile();
            // A resume can follow a rollback, so the pauses must not be newer than the application.
            ClusterState state = new AdminClient(cluster).getClusterState();
            Map<String, Attachment> attachments =
                    new TreeMap<>(ApplicationArchive.fetchFiles(cluster).attachmentsByName());
            List<String> partitions = IsolationList.formatEntries(state);
            attachments.put(PauseAttachment.NAME, PauseAttachment.createAttachment(PausedFunctions.readNames(state)));
            attachments.put(IsolationArchive.ATTACHMENT_NAME, IsolationArchive.createAttachment(partitions));
            BackupManifest manifest = writer.finishBackup(attachments);
            getOutput().println("Backed up " + progress.summarizeBackup(manifest) + ".");
        }
    }

    private void backUpArchive(Archive source, long backupId) throws IOException {
        TaskRunner runner = new ParallelTaskRunner();
        try (ArchiveCut cut =
                        source.openCut(time == null ? null : time.toInstant().toEpochMilli(), runner);
                BackupDirectory target = BackupDirectory.lockEmptyDirectory(directory)) {
            Attachment isolations = IsolationArchive.createAttachment(cut.getIsolatedPartitions());
            BackupManifest manifest = cut.writeBackup(
                    target.files(), backupId, Map.of(IsolationArchive.ATTACHMENT_NAME, isolations), runner);
            getOutput()
                    .printf(
                            Locale.ROOT,
                            "Wrote the cut at %s, which refers to %,.1f MB of the archive.%n",
                            Instant.ofEpochMilli(cut.getTimeMs()),
                            manifest.getSizeBytes() / 1e6);
        }
    }
}
