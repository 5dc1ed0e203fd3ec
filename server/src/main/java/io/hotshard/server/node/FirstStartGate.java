package io.hotshard.server.node;

import io.hotshard.server.config.ConfigFiles;
import io.hotshard.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The first start of a node with a shared configuration. No node can retire the shared marker, and a forgotten one would
 * turn lost volumes into a new, empty cluster. So each node copies it to its volume, and waits until it is deleted.
 */
public final class FirstStartGate {
    private static final Logger LOGGER = LoggerFactory.getLogger(FirstStartGate.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private FirstStartGate() {}

    /** Returns the path of the node's own marker, which exists only before the first start of a new cluster. */
    public static Path waitForMarkerRemoval(Path sharedMarker, Path dataPath, boolean hasRunningPeer)
            throws IOException {
        Path ownMarker = dataPath.resolve(sharedMarker.getFileName());
        if (!Files.exists(sharedMarker)) {
            return ownMarker;
        }
        if (hasRunningPeer || new VersionMarker(dataPath).findVersion().isPresent()) {
            LOGGER.warn("Ignoring {}, because the cluster has started before; delete it", sharedMarker);
            return ownMarker;
        }
        PrivateFiles.createDirectories(dataPath);
        ConfigFiles.writeText(ownMarker, "");
        LOGGER.info(
                "Ready for the first start: {} is empty. To create a new cluster, delete {} once all nodes have logged this",
                dataPath,
                sharedMarker);
        while (Files.exists(sharedMarker)) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return ownMarker;
    }
}
