package io.hotshard.bench.run;

import io.hotshard.cli.local.LocalCluster;
import io.hotshard.cli.local.LocalClusterOptions;
import io.hotshard.server.config.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.IoUtil;

/**
 * A local cluster on free ports whose processes and files are removed by {@link #close}, or when the JVM is stopped.
 */
public final class TemporaryCluster implements AutoCloseable {
    private final Path directory = Files.createTempDirectory("hotshard-").toRealPath();

    public TemporaryCluster() throws IOException {
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "cluster-cleanup"));
    }

    public LocalCluster startNodes(int nodeCount) throws IOException {
        return startNodes(nodeCount, LocalClusterOptions.DEFAULT);
    }

    public LocalCluster startNodes(int nodeCount, LocalClusterOptions options) throws IOException {
        return LocalCluster.startCluster(
                directory, options.withNodeCount(nodeCount).withBasePort(LoopbackPorts.findFreeBasePort(nodeCount)));
    }

    /**
     * The main thread can be starting nodes while the shutdown hook runs. So this finds the nodes among the JVM's
     * children and not by their PID files, and repeats after the directory, which a new node needs, is gone.
     */
    @Override
    public synchronized void close() {
        for (int pass = 0; pass < 2; pass++) {
            ProcessHandle.current()
                    .children()
                    .filter(child -> child.info().commandLine().orElse("").contains(directory + "/"))
                    .filter(ProcessHandle::destroyForcibly)
                    .toList()
                    .forEach(child -> child.onExit().join());
            IoUtil.delete(directory.toFile(), true);
        }
    }
}
