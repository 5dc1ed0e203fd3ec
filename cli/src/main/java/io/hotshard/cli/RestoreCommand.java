package io.hotshard.cli;

import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.backup.Backup;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.backup.Progress;
import io.hotshard.cluster.backup.Restorer;
import io.hotshard.server.backup.HttpBackupEnvironment;
import io.hotshard.server.backup.IsolationArchive;
import io.hotshard.server.backup.ParallelTaskRunner;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.deploy.ApplicationArchive;
import io.hotshard.storage.disk.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "restore", description = "Loads a backup into a new, empty cluster. Requires the admin token.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class RestoreCommand extends ClusterCommand {
    @Option(
            names = "--directory",
            paramLabel = "DIR",
            required = true,
            description = "The directory that 'backup' wrote.")
    private Path directory;

    @Override
    public Integer call() throws IOException {
        ClusterFile cluster = readClusterFile();
        ProgressPrinter progress = new ProgressPrinter(getErrorOutput());
        Backup backup = openBackup(directory, progress);
        ApplicationArchive application = new ApplicationArchive(backup);
        application.checkCluster(cluster);
        Restorer restorer = new Restorer(new HttpBackupEnvironment(cluster), backup, BackupOptions.DEFAULT);
        restorer.createShards(IsolationArchive.readPartitions(backup), getErrorOutput()::println);
        restorer.restoreCluster(_ -> application.installApplication(cluster, getErrorOutput()::println), progress);
        getOutput().println("Restored " + progress.summarizeBackup(backup.getManifest()) + ".");
        return SUCCESS;
    }

    /** Verifies the backup in backupDirectory. */
    static Backup openBackup(Path backupDirectory, Progress progress) throws IOException {
        if (!Files.isDirectory(backupDirectory)) {
            throw new ConfigurationException("the backup directory " + backupDirectory + " does not exist");
        }
        return Backup.openBackup(LocalFileSystem.openForReading(backupDirectory), new ParallelTaskRunner(), progress);
    }
}
