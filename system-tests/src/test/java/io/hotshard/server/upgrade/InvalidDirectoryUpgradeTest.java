package io.hotshard.server.upgrade;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.controller.Command;
import io.hotshard.server.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Starts this build on a cluster whose directory release 0.4.0 has made unusable, by removing node 4 while two arbiters voted.
 * scripts/write-invalid-directory-fixture creates the archive.
 */
class InvalidDirectoryUpgradeTest {
    private static final int REMOVED_NODE_ID = 4;

    @Test
    void finishesTheRemovalAndKeepsAllRows(@TempDir Path directory) throws Exception {
        unpackArchive(directory);
        TestCluster cluster = new TestCluster(directory);
        try (DatagramSocket _ = reservePorts(cluster.file);
                cluster) {
            for (ClusterFile.Node node : cluster.file.nodes()) {
                cluster.startNode(node.id());
            }

            cluster.admin.waitForState(state -> state.getNode(REMOVED_NODE_ID).isRemoved(), TestCluster.TIMEOUT);
            cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT);

            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
            cluster.admin.runCommand(
                    new Command.RemoveNode(6), state -> state.getNode(6).isRemoved(), TestCluster.TIMEOUT);
        }
    }

    /** The stored directory has the address of the removed node, so concurrent runs on one machine must take turns. */
    private static DatagramSocket reservePorts(ClusterFile file) throws Exception {
        int port = URI.create(file.getNode(0).httpUrl()).getPort();
        long deadlineNs =
                System.nanoTime() + TestCluster.TIMEOUT.multipliedBy(5).toNanos();
        while (true) {
            try {
                return new DatagramSocket(port, InetAddress.getLoopbackAddress());
            } catch (BindException e) {
                if (System.nanoTime() - deadlineNs > 0) {
                    throw e;
                }
                Thread.sleep(100);
            }
        }
    }

    private static void unpackArchive(Path directory) throws IOException {
        Path archiveFile = directory.resolve("archive.zip");
        try (InputStream archive =
                InvalidDirectoryUpgradeTest.class.getResourceAsStream("/releases/bff32d59/invalid-directory.zip")) {
            Files.copy(archive, archiveFile);
        }
        try (FileSystem files = FileSystems.newFileSystem(archiveFile);
                Stream<Path> paths = Files.walk(files.getPath("/"))) {
            for (Path path : paths.skip(1).toList()) {
                Files.copy(path, directory.resolve(path.toString().substring(1)));
            }
        }
    }
}
