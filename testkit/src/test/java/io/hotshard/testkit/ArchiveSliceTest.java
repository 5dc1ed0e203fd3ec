package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.archive.ApplicationSource;
import io.hotshard.cluster.archive.Archive;
import io.hotshard.cluster.archive.ArchiveOptions;
import io.hotshard.cluster.archive.ArchiveWorker;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.protocol.Slice;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One worker archives only the shard HOME. */
final class ArchiveSliceTest {
    private static final int SLICE_COUNT = 3;

    @AutoClose
    private final Scenario scenario = Scenario.startWithFrequentCheckpoints();

    private final SimulatedArchive archive =
            new SimulatedArchive(scenario.cluster, SLICE_COUNT, new SplittableRandom(1));
    private final Set<Integer> askedNodeIds = new HashSet<>();

    @AutoClose
    private ArchiveWorker worker;

    @BeforeEach
    void startWorker() throws IOException {
        worker = archive.startWorker(
                new ScriptedCommand(scenario.cluster, (nodeId, _, request) -> {
                    if (request instanceof BackupMessage.ReadArchive) {
                        askedNodeIds.add(nodeId);
                    }
                }),
                ArchiveOptions.createDefault(new Slice(HOME, SLICE_COUNT), Long.MAX_VALUE),
                () -> new ApplicationSource.ApplicationFiles(0, Map.of("jar", () -> new byte[1])));
    }

    @Test
    void readsTheLogFromTheLeastLoadedOfBusyNodes() throws IOException {
        List<ReplicaHost> hosts = scenario.getHosts(HOME);
        hosts.forEach(host -> host.findReplica().watchNodeLoad(() -> host == hosts.getLast() ? 25_000 : 100_000));
        archiveIncrements(5);
        askedNodeIds.clear();

        archiveIncrements(5);

        assertEquals(Set.of(hosts.getLast().getNode().getNodeId()), askedNodeIds);
    }

    @Test
    void reportsTheEndOfASliceWithoutTheOthers() throws IOException {
        worker.archiveLog();
        assertNull(Archive.openArchive(archive.store).readSliceEndMs(HOME));
        archiveIncrements(3);
        long timeMs = scenario.cluster.getEvents().getWallTimeMs();

        archiveIncrements(2);

        assertTrue(Archive.openArchive(archive.store).readSliceEndMs(HOME) >= timeMs);
        assertNull(Archive.openArchive(archive.store).readSliceEndMs(OWNER));
    }

    private void archiveIncrements(int incrementCount) throws IOException {
        for (int count = 0; count < incrementCount; count++) {
            scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(HOME, 0)).awaitResult();
            scenario.cluster.runFor(200);
            worker.copyBases();
            worker.archiveLog();
        }
    }
}
