package io.hotshard.server.backup;

import io.hotshard.cluster.backup.Attachment;
import io.hotshard.cluster.backup.Backup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/** The partitions that an operator had isolated at a backup, one in each line. Backups of format 1 lack them. */
public final class IsolationArchive {
    public static final String ATTACHMENT_NAME = "isolations.txt";

    private IsolationArchive() {}

    public static Attachment createAttachment(List<String> partitions) {
        String content = partitions.stream().map(partition -> partition + "\n").collect(Collectors.joining());
        return () -> content.getBytes(StandardCharsets.UTF_8);
    }

    public static List<String> readPartitions(Backup backup) throws IOException {
        if (!backup.hasAttachment(ATTACHMENT_NAME)) {
            return List.of();
        }
        return new String(backup.readAttachment(ATTACHMENT_NAME), StandardCharsets.UTF_8)
                .lines()
                .toList();
    }
}
