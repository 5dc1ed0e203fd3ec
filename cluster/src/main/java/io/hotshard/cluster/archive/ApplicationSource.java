package io.hotshard.cluster.archive;

import io.hotshard.cluster.backup.Attachment;
import java.io.IOException;
import java.util.Map;

/** Fetches the application that a cluster's shards run. */
@FunctionalInterface
public interface ApplicationSource {
    /** The attachments of a backup whose shards have run at most version. */
    record ApplicationFiles(long version, Map<String, Attachment> attachmentsByName) {}

    ApplicationFiles fetchApplication() throws IOException;
}
