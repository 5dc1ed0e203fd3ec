package io.hotshard.server.backup;

import io.hotshard.cluster.backup.Attachment;
import io.hotshard.cluster.backup.Backup;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.server.admin.AdminClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The partitions that an operator had isolated at a backup, one in each line. Backups of format 1 lack them. */
public final class IsolationArchive {
    public static final String ATTACHMENT_NAME = "isolations.txt";

    private static final Duration ISOLATION_TIMEOUT = Duration.ofMinutes(2);

    private IsolationArchive() {}

    public static Attachment fetchAttachment(AdminClient admin) throws IOException {
        String content = admin.getClusterState().getDataShards().stream()
                .filter(ShardRecord::isIsolatedByOperator)
                .map(shard -> Objects.requireNonNull(shard.isolation()).partition() + "\n")
                .collect(Collectors.joining());
        return () -> content.getBytes(StandardCharsets.UTF_8);
    }

    /** Puts each partition on a shard of its own if the cluster can, which only helps the rows to fit. No shard may have begun to load. */
    public static void isolatePartitions(Backup backup, AdminClient admin, Consumer<String> progress)
            throws IOException {
        for (String partition : readPartitions(backup)) {
            progress.accept("Isolating " + partition);
            long hash = Isolation.hashPartition(partition);
            try {
                admin.runCommand(
                        new Command.Isolate(partition), state -> state.isPartitionPlaced(hash), ISOLATION_TIMEOUT);
            } catch (IOException e) {
                progress.accept("Continuing without the isolation of " + partition + ": " + e.getMessage());
            }
        }
    }

    private static List<String> readPartitions(Backup backup) throws IOException {
        if (backup.getManifest().attachments().stream()
                .noneMatch(file -> file.name().equals(ATTACHMENT_NAME))) {
            return List.of();
        }
        return new String(backup.readAttachment(ATTACHMENT_NAME), StandardCharsets.UTF_8)
                .lines()
                .toList();
    }
}
