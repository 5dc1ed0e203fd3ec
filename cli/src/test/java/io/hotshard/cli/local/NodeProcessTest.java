package io.hotshard.cli.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.config.NodeDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessTest {
    private static final Pattern LIVE_STATE = Pattern.compile("State:\t[RSD]");

    @Test
    void omitsToolJarsFromClassPath() {
        assertEquals(
                "/hotshard-bench-1/hotshard-server-1.jar:netty.jar",
                NodeProcess.removeToolJars(
                        "hotshard-bench-1.jar:/hotshard-bench-1/hotshard-server-1.jar:lib/hotshard-testkit-1.jar:netty.jar"));
    }

    @Test
    void findsKilledProcessUntilItHasExited(@TempDir Path directory) throws IOException {
        NodeProcess node = new NodeProcess(new NodeDirectory(directory));
        for (int attempt = 0; attempt < 500; attempt++) {
            Process process = new ProcessBuilder("bash", "-c", "echo; read", directory.toString()).start();
            process.getInputStream().read();
            Files.writeString(node.getPidFile(), process.pid() + "\n");
            assertTrue(node.findProcess().isPresent());

            Thread.startVirtualThread(process::destroyForcibly);
            while (node.findProcess().isPresent()) {
                Thread.onSpinWait();
            }

            assertFalse(isLive(process), "attempt=" + attempt);
        }
    }

    @Test
    void distinguishesKernelThreadFromExitingProcess(@TempDir Path directory) throws IOException {
        NodeProcess node = new NodeProcess(new NodeDirectory(directory));
        Files.createFile(directory.resolve("cmdline"));

        Files.writeString(directory.resolve("stat"), "412 (kworker/0:1) I 2 0 0 0 -1 69238880 0 0 0 0\n");
        assertTrue(node.isOtherProcess(directory));
        Files.writeString(directory.resolve("stat"), "412 (java) R 1 412 412 0 -1 4195404 0 0 0 0\n");
        assertFalse(node.isOtherProcess(directory));
    }

    private static boolean isLive(Process process) {
        try {
            return LIVE_STATE
                    .matcher(Files.readString(Path.of("/proc/" + process.pid() + "/status")))
                    .find();
        } catch (IOException e) {
            return false;
        }
    }
}
