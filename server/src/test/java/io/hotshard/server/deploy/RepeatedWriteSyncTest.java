package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.deployment.Blob;
import io.hotshard.server.backup.DirectoryObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** An interrupted attempt has left a directory entry that it has not synced. */
final class RepeatedWriteSyncTest {
    private static final byte[] CONTENT = {'P', 'K'};

    @TempDir
    private Path directory;

    @Test
    void syncsDirectoryOfExistingPart() throws Throwable {
        Files.write(directory.resolve(Blob.computeDigest(CONTENT)), CONTENT);

        assertEquals(Set.of(directory), recordDirectorySyncs(() -> new ApplicationFiles(directory).writePart(CONTENT)));
    }

    @Test
    void syncsParentsOfExistingObjectDirectory() throws Throwable {
        Path objectDirectory = Files.createDirectories(directory.resolve("a/b"));

        assertEquals(
                Set.of(directory, directory.resolve("a"), objectDirectory),
                recordDirectorySyncs(() -> new DirectoryObjectStore(directory).createObject("a/b/c", CONTENT)));
    }

    private Set<Path> recordDirectorySyncs(Executable action) throws Throwable {
        Path recordingFile = directory.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            action.execute();
            recording.dump(recordingFile);
        }
        return RecordingFile.readAllEvents(recordingFile).stream()
                .map(event -> Path.of(event.getString("path")).normalize())
                .filter(path -> path.startsWith(directory) && Files.isDirectory(path))
                .collect(Collectors.toSet());
    }
}
