package io.hotshard.cli.local;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cli.Main;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Setting;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DuplicateNodeStartTest {
    private static final int START_COUNT = 4;

    @Test
    void startsOneProcessForConcurrentCommandsAndStopsIt(@TempDir Path directory) throws Exception {
        LocalClusterOptions options = LocalClusterOptions.DEFAULT
                .withNodeCount(1)
                .withBasePort(LoopbackPorts.findFreeBasePort(1))
                .withSetting(Setting.WARM_UP_MS, 0)
                .withSetting(Setting.EVENT_LOOP_COUNT, 1);
        try (LocalCluster cluster = LocalCluster.startCluster(directory, options)) {
            cluster.stopAllNodes();
            ProcessBuilder start = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            Main.class.getName(),
                            "local",
                            "start",
                            "--directory=" + directory)
                    .redirectErrorStream(true);
            start.environment().put("CLASSPATH", System.getProperty("java.class.path"));
            List<Process> commands = new ArrayList<>();
            for (int index = 0; index < START_COUNT; index++) {
                commands.add(start.start());
            }

            for (Process command : commands) {
                String output = new String(command.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
                assertEquals(0, command.waitFor(), output);
            }

            assertEquals(List.of(cluster.findProcess(0).orElseThrow()), listNodeProcesses(directory));
            cluster.stopAllNodes();
            assertEquals(List.of(), listNodeProcesses(directory));
        } finally {
            listNodeProcesses(directory).forEach(ProcessHandle::destroyForcibly);
        }
    }

    private static List<ProcessHandle> listNodeProcesses(Path directory) {
        return ProcessHandle.allProcesses()
                .filter(process -> process.info()
                        .commandLine()
                        .orElse("")
                        .contains(directory.getFileName().toString()))
                .toList();
    }
}
