package io.hotshard.server.config;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.server.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Observes the real file system's syncs with the flight recorder. */
final class ConfigurationSyncTest {
    @TempDir
    Path directory;

    @Test
    void syncsEveryDirectoryOfNewCluster() throws IOException {
        Path clusterParent = Files.createDirectory(directory.resolve("existing"));
        List<Path> syncedPaths = recordSyncs(() -> createCluster(clusterParent.resolve("new/cluster")));

        try (Stream<Path> paths = Files.walk(clusterParent)) {
            assertEquals(
                    List.of(),
                    paths.filter(path -> Files.isDirectory(path) && !syncedPaths.contains(path))
                            .toList());
        }
    }

    @Test
    void syncsDirectoryOfClusterFile() throws IOException {
        TestCluster cluster = createCluster(directory.resolve("cluster"));

        assertEquals(List.of(directory), recordSyncs(() -> cluster.file.writeFile(directory.resolve("cluster.json"))));
    }

    @Test
    void syncsContentOfConfigurationFileBeforeItsDirectory() throws IOException {
        List<Path> syncedPaths = recordSyncs(() -> ConfigFiles.writeText(directory.resolve("node.json"), "{}"));

        assertEquals(2, syncedPaths.size(), syncedPaths::toString);
        assertEquals(directory, syncedPaths.getFirst().getParent());
        assertEquals(directory, syncedPaths.getLast());
    }

    private interface FileAction {
        void run() throws IOException;
    }

    private static TestCluster createCluster(Path clusterDirectory) throws IOException {
        return new TestCluster(clusterDirectory, 3, Transport.LOOPBACK, Map.of());
    }

    private List<Path> recordSyncs(FileAction action) throws IOException {
        Path recordingFile = directory.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            action.run();
            recording.stop();
            recording.dump(recordingFile);
        }
        return RecordingFile.readAllEvents(recordingFile).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> Path.of(event.getString("path")).normalize())
                .filter(path -> path.startsWith(directory))
                .toList();
    }
}
