package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public final class PrivateFilesTest {
    @TempDir
    Path directory;

    @Test
    void createsOnlyPrivateFiles() throws IOException {
        try (TestCluster cluster = new TestCluster(directory.resolve("new/cluster"), 1, Transport.TLS, Map.of())) {
            cluster.startAllNodes().fundWallets();
        }
        assertEquals(List.of(), findExposedPaths(directory));
    }

    @Test
    void restrictsExistingDataDirectoryButNoForeignFile() throws IOException {
        Path dataDirectory = directory.resolve("node-0/data");
        Path foreignFile = dataDirectory.resolve("notes.txt");
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of())) {
            cluster.startAllNodes().fundWallets();
            cluster.stopNode(0);
            Files.createFile(foreignFile);
            for (Path path : listTree(dataDirectory)) {
                Files.setPosixFilePermissions(
                        path, PosixFilePermissions.fromString(Files.isDirectory(path) ? "rwxr-xr-x" : "rw-r--r--"));
            }
            assertEquals(
                    TestCluster.getFundedBalances(), cluster.startAllNodes().readBalances());
        }
        assertEquals(List.of(foreignFile), findExposedPaths(directory));
    }

    @Test
    void keepsTheModeOfDataDirectoryWithStickyBit() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of())) {
            Path dataDirectory = Files.createDirectory(directory.resolve("node-0/data"));
            Files.setAttribute(dataDirectory, "unix:mode", Integer.parseInt("1777", 8));
            cluster.startAllNodes().stopNode(0);
            assertEquals(List.of(dataDirectory), findExposedPaths(directory));
        }
    }

    @Test
    void syncsTheParentOfEveryNewDirectory() throws IOException {
        Path recordingFile = directory.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            try (TestCluster cluster = new TestCluster(directory.resolve("a/b/c"), 1, Transport.LOOPBACK, Map.of())) {
                Path configFile = cluster.getNodeDirectory(0).getConfigFile();
                String dataDirectory = '"' + directory.resolve("x/y/z").toString() + '"';
                Files.writeString(configFile, Files.readString(configFile).replace("\"data\"", dataDirectory));
                cluster.startNode(0);
            }
            recording.dump(recordingFile);
        }
        List<Path> syncedPaths = RecordingFile.readAllEvents(recordingFile).stream()
                .map(event -> Path.of(event.getString("path")).normalize())
                .toList();
        for (String parent : List.of("", "a", "a/b", "x", "x/y")) {
            assertTrue(syncedPaths.contains(directory.resolve(parent)), "no fsync of " + directory.resolve(parent));
        }
    }

    /** Returns the paths in root, itself included, that grant a permission to the group or to others. */
    public static List<Path> findExposedPaths(Path root) throws IOException {
        List<Path> exposedPaths = new ArrayList<>();
        for (Path path : listTree(root)) {
            if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(path))
                    .endsWith("------")) {
                exposedPaths.add(path);
            }
        }
        return exposedPaths;
    }

    private static List<Path> listTree(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.toList();
        }
    }
}
