package io.hotshard.cli;

import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.backup.Backup;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.backup.PauseAttachment;
import io.hotshard.cluster.backup.Progress;
import io.hotshard.cluster.backup.Restorer;
import io.hotshard.cluster.backup.TaskRunner;
import io.hotshard.protocol.Slice;
import io.hotshard.server.admin.NodeTracker;
import io.hotshard.server.backup.HttpBackupEnvironment;
import io.hotshard.server.backup.IsolationArchive;
import io.hotshard.server.backup.ParallelTaskRunner;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.deploy.ApplicationArchive;
import io.hotshard.server.deploy.FunctionPauser;
import io.hotshard.storage.disk.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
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

    @Option(
            names = "--slice",
            paramLabel = "I/N",
            description = "Loads the backup's shards whose ID modulo N is I. The cluster serves once all N have run.")
    private @Nullable String slice;

    @Override
    public Integer call() throws IOException {
        try (NodeTracker nodes = new NodeTracker(readClusterFile())) {
            return restoreBackup(nodes.getClusterFile());
        }
    }

    private int restoreBackup(ClusterFile cluster) throws IOException {
        ProgressPrinter progress = new ProgressPrinter(getErrorOutput());
        Slice loadedSlice = slice == null ? Slice.ALL : Slice.parseSlice(slice);
        Backup backup = openBackup(directory, progress, loadedSlice);
        ApplicationArchive application = new ApplicationArchive(backup);
        Restorer restorer = new Restorer(new HttpBackupEnvironment(cluster), backup, BackupOptions.DEFAULT);
        if (restorer.isEmptySlice(loadedSlice)) {
            getOutput().println("Slice " + loadedSlice + " has no shard of the backup, so nothing was loaded.");
            return SUCCESS;
        }
        if (loadedSlice.index() == 0) {
            application.checkCluster(cluster);
            restorer.createShards(IsolationArchive.readPartitions(backup), getErrorOutput()::println);
        }
        TaskRunner.Task<Backup> preparation = _ -> {
            application.installApplication(cluster, getErrorOutput()::println);
            Set<String> pausedNames = PauseAttachment.readFunctionNames(backup);
            if (!pausedNames.isEmpty()) {
                restorer.requireUnfinishedRestore();
                new FunctionPauser(cluster).pauseFunctions(pausedNames);
                getErrorOutput()
                        .println("Paused the functions " + pausedNames
                                + ", as in the backup; see 'hotshard function resume'");
            }
        };
        if (slice == null) {
            restorer.restoreCluster(preparation, progress);
        } else {
            List<Integer> pendingShardIds = restorer.restoreSlice(loadedSlice, preparation, progress);
            if (!pendingShardIds.isEmpty()) {
                getOutput()
                        .println("Loaded slice " + loadedSlice
                                + ". The cluster serves once other slices have loaded shardIds=" + pendingShardIds
                                + ".");
                return SUCCESS;
            }
        }
        getOutput().println("Restored " + progress.summarizeBackup(backup.getManifest()) + ".");
        return SUCCESS;
    }

    /** Verifies the backup in backupDirectory. */
    static Backup openBackup(Path backupDirectory, Progress progress) throws IOException {
        return openBackup(backupDirectory, progress, Slice.ALL);
    }

    private static Backup openBackup(Path backupDirectory, Progress progress, Slice slice) throws IOException {
        if (!Files.isDirectory(backupDirectory)) {
            throw new ConfigurationException("the backup directory " + backupDirectory + " does not exist");
        }
        return Backup.openBackup(
                LocalFileSystem.openForReading(backupDirectory),
                new ParallelTaskRunner(),
                progress,
                slice,
                ObjectStores::openStore);
    }
}
