package io.hotshard.server.legacy;

import io.hotshard.cluster.deployment.Blob;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The file in which a node of layout 2 or 3 listed the applications that it knew to have run.
 *
 * @param configured the version that the node's configuration named when the node last ran it
 */
record VersionHistory(
        int formatVersion, List<Entry> entries, @Nullable Version configured) {
    static final int FORMAT_VERSION = 1;

    /**
     * Identifies a version by its content.
     *
     * @param jar null for a bundled application
     * @param schema null for a deployed jar, whose schema the {@link LegacyDeployment} holds
     */
    record Version(@Nullable Blob jar, @Nullable Blob schema) {}

    /** The times are those of the nodes' clocks. */
    record Entry(Version version, long lastUseMs, long retainedUntilMs) {}
}
