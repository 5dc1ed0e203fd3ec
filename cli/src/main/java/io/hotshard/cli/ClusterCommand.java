package io.hotshard.cli;

import io.hotshard.client.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Mixin;

/** A command that talks to a running cluster. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
abstract class ClusterCommand extends BaseCommand {
    @Mixin
    private ClusterFileOption clusterFile;

    final Path getClusterFilePath() {
        return clusterFile.getPath();
    }

    final ClusterFile readClusterFile() throws IOException {
        return clusterFile.readFile();
    }

    /** Prints message, and names the nodes that have yet to apply the change of a setting. */
    final int reportChange(String message, List<Integer> pendingNodeIds) {
        getOutput().println(message);
        if (!pendingNodeIds.isEmpty()) {
            getErrorOutput()
                    .println(
                            "Nodes " + pendingNodeIds
                                    + " are unreachable or cut off, or cannot write to their disks. They keep the previous state, or restart with it, until they reconnect.");
        }
        return SUCCESS;
    }
}
