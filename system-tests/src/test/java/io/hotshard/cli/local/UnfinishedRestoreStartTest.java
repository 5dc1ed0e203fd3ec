package io.hotshard.cli.local;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cli.CommandRunner;
import io.hotshard.cluster.backup.Backup;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.backup.Progress;
import io.hotshard.cluster.backup.Restorer;
import io.hotshard.server.backup.HttpBackupEnvironment;
import io.hotshard.server.backup.ParallelTaskRunner;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Setting;
import io.hotshard.storage.disk.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UnfinishedRestoreStartTest {
    @Test
    void startsClusterWhoseRestoreMustBeRepeated(@TempDir Path directory) throws Exception {
        LocalClusterOptions options = LocalClusterOptions.DEFAULT
                .withNodeCount(1)
                .withBasePort(LoopbackPorts.findFreeBasePort(1))
                .withSetting(Setting.WARM_UP_MS, 0)
                .withSetting(Setting.EVENT_LOOP_COUNT, 1);
        Path backupDirectory = directory.resolve("backup");
        try (LocalCluster cluster = LocalCluster.startCluster(directory.resolve("cluster"), options)) {
            String clusterOption = "--cluster=" + cluster.getClusterFilePath();
            CommandRunner.runCommand(0, "backup", clusterOption, "--directory=" + backupDirectory);
            Backup backup = Backup.openBackup(
                    LocalFileSystem.openForReading(backupDirectory), new ParallelTaskRunner(), Progress.NONE);
            Restorer restorer =
                    new Restorer(new HttpBackupEnvironment(cluster.getClusterFile()), backup, BackupOptions.DEFAULT);
            assertThrows(
                    IOException.class,
                    () -> restorer.restoreCluster(
                            _ -> {
                                throw new IOException("interrupted");
                            },
                            Progress.NONE));
            cluster.stopAllNodes();

            IOException failure = assertThrows(IOException.class, cluster::startAllNodes);

            assertTrue(failure.getMessage().contains("a restore is unfinished"), failure.getMessage());
            CommandRunner.runCommand(0, "restore", clusterOption, "--directory=" + backupDirectory);
            cluster.startAllNodes();
        }
    }
}
