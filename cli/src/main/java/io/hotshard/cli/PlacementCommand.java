package io.hotshard.cli;

import io.hotshard.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A command that changes the placement of a running cluster. */
abstract class PlacementCommand extends ClusterCommand {
    /** Returns the local cluster that the cluster file describes, or null if its nodes are not local processes. */
    final @Nullable LocalCluster findLocalCluster() throws IOException {
        return readClusterFile().nodes().getFirst().pidFile() == null
                ? null
                : LocalCluster.openCluster(getClusterDirectory());
    }

    final Path getClusterDirectory() {
        return getClusterFilePath().toAbsolutePath().resolveSibling("");
    }
}
