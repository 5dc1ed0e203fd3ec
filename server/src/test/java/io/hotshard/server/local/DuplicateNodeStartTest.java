package io.hotshard.server.local;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Setting;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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
        try (LocalCluster cluster = LocalCluster.startCluster(directory, options);
                ExecutorService executor = Executors.newFixedThreadPool(START_COUNT)) {
            cluster.stopAllNodes();
            Callable<LocalCluster> start = () -> LocalCluster.startCluster(directory, options);

            for (Future<LocalCluster> result : executor.invokeAll(Collections.nCopies(START_COUNT, start))) {
                result.get();
            }

            assertEquals(List.of(cluster.findProcess(0).orElseThrow()), listNodeProcesses(directory));
            cluster.stopAllNodes();
            assertEquals(List.of(), listNodeProcesses(directory));
        } finally {
            listNodeProcesses(directory).forEach(ProcessHandle::destroyForcibly);
        }
    }

    private static List<ProcessHandle> listNodeProcesses(Path directory) {
        return ProcessHandle.current()
                .children()
                .filter(child -> child.info()
                        .commandLine()
                        .orElse("")
                        .contains(directory.getFileName().toString()))
                .toList();
    }
}
