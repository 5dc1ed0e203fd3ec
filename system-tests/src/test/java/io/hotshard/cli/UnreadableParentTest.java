package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node's user can own a data directory within a directory that it can only traverse. */
final class UnreadableParentTest {
    public static void main(String[] arguments) throws IOException {
        Path dataDirectory = Path.of(arguments[0]);
        PrivateFiles.createDirectories(dataDirectory);
        PrivateFiles.createDirectories(dataDirectory.resolve("shard"));
    }

    @Test
    void usesAnExistingDirectory(@TempDir Path directory) throws Exception {
        Path dataDirectory = Files.createDirectories(directory.resolve("parent/data"));
        Path parent = Files.setPosixFilePermissions(
                directory.resolve("parent"), PosixFilePermissions.fromString("--x--x--x"));
        List<String> command = new ArrayList<>();
        if (Files.isReadable(parent)) {
            // The root user ignores permissions while it has these capabilities.
            command.addAll(List.of(
                    CommandProcesses.findProgram("setpriv").toString(),
                    "--bounding-set=-dac_override,-dac_read_search",
                    "--inh-caps=-all"));
        }
        command.addAll(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "--class-path=" + System.getProperty("java.class.path"),
                UnreadableParentTest.class.getName(),
                dataDirectory.toString()));

        try (CommandProcesses processes = new CommandProcesses(directory, Map.of())) {
            processes.startProgram(command).awaitExit(0);
        } finally {
            Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString("rwx------"));
        }

        assertTrue(Files.isDirectory(dataDirectory.resolve("shard")));
    }
}
