package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.DELETE;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.hotshard.api.RequestId;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.cluster.archive.ApplicationSource;
import io.hotshard.cluster.archive.Archive;
import io.hotshard.cluster.archive.ArchiveOptions;
import io.hotshard.cluster.archive.ArchiveWorker;
import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupMessage.ScanChunk;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectRouter;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.protocol.Slice;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deleted value leaves new backups and the archive. */
final class BackupErasureTest {
    private static final int RETENTION_MS = 5_000;
    private static final String SECRET = "deleted-value-7f3a9c";

    @AutoClose
    private final SimulatedCluster cluster = startCluster();

    private final CounterId counter = new CounterId(1, 0);
    private final SimulatedArchive archive = new SimulatedArchive(cluster, 1, new SplittableRandom(1));
    private long workerClockOffsetMs;
    private long archiveRetentionMs = RETENTION_MS;

    @Test
    void backupOmitsExpiredResultsThatShareAFileWithLaterOnes() throws IOException {
        for (int count = 0; count < 20; count++) {
            cluster.getRequests().executeRequest(INCREMENT, createCommand(""));
            cluster.runFor(1_000);
        }
        List<Long> timestampsMs = new ArrayList<>();
        BackupEnvironment environment = MethodWrapper.wrapMethod(
                BackupEnvironment.class, new ScriptedCommand(cluster, Interceptor.NONE), "sendRequest", (_, call) -> {
                    Object reply = call.call();
                    if (reply instanceof ScanChunk chunk) {
                        BatchFormat.applyBatch(chunk.batch(), createResultCollector(timestampsMs));
                    }
                    return reply;
                });
        long floorMs = cluster.getEvents().getWallTimeMs() - RETENTION_MS;

        SimulatedBackup.takeBackup(environment, ScriptedCommand.OPTIONS, new SplittableRandom(1));

        // The last call logged its floor 1 s earlier.
        assertEquals(
                List.of(),
                timestampsMs.stream().filter(timeMs -> timeMs < floorMs - 2_000).toList());
        assertEquals(
                4, timestampsMs.stream().filter(timeMs -> timeMs >= floorMs).count());
    }

    @ParameterizedTest(name = "clockOffsetMs={0}")
    @ValueSource(longs = {0, 3_600_000})
    void archiveDeletesValueAlthoughItsSliceIsIdle(long clockOffsetMs) throws IOException {
        try (ArchiveWorker worker = startWorker()) {
            runWorkerRounds(worker, 4);
            cluster.getRequests().executeRequest(INCREMENT, createCommand(SECRET));
            workerClockOffsetMs = clockOffsetMs;
            runWorkerRounds(worker, 4);
            workerClockOffsetMs = 0;
            cluster.getRequests().executeRequest(DELETE, createCommand(""));
            requireState(hasSecret(), "the archive lacks the value");
        }

        try (ArchiveWorker worker = startWorker()) {
            runWorkerRounds(worker, 90);
        }

        assertFalse(hasSecret());
        long timeMs = cluster.getEvents().getWallTimeMs() - RETENTION_MS;
        assertEquals(List.of(), archive.takeCut(timeMs, 0).exportTable(COUNTERS));
    }

    /** The worker's pause shifts the later bases, so that none follows an earlier one by exactly the retention period. */
    @ParameterizedTest(name = "clockOffsetMs={0}")
    @ValueSource(longs = {0, 3_600_000, -3_600_000})
    void archiveDeletesValueWithinItsRetentionAndASeventh(long clockOffsetMs) throws IOException {
        archiveRetentionMs = 1_400_000;
        workerClockOffsetMs = clockOffsetMs;
        try (ArchiveWorker worker = startWorker()) {
            runWorkerRounds(worker, 4);
            cluster.getRequests().executeRequest(INCREMENT, createCommand(SECRET));
            cluster.getRequests().executeRequest(DELETE, createCommand(""));
            long deadlineMs = cluster.getEvents().getWallTimeMs() + archiveRetentionMs * 8 / 7;
            runWorkerRounds(worker, 420);
            cluster.runFor(280_000);
            requireState(hasSecret(), "the archive lacks the value");

            while (cluster.getEvents().getWallTimeMs() < deadlineMs - 1_000) {
                runWorkerRounds(worker, 1);
            }
        }

        assertFalse(hasSecret());
    }

    /** All of a test's results fit in one file. */
    private static SimulatedCluster startCluster() {
        int mib = 1 << 20;
        ShardOptions options = new ShardOptions(
                EventQueue.START_WALL_TIME_MS,
                RETENTION_MS,
                64L * mib,
                64L * mib,
                8L * mib,
                0,
                mib,
                4L * mib,
                100,
                1_000);
        SimulatedCluster started =
                new SimulatedCluster(1, new CounterApplication(), new ClusterOptions(1, 2, 1, 1, 0.1, 1, options));
        started.waitUntilHealthy(Scenario.TIMEOUT_MS);
        return started;
    }

    private ArchiveWorker startWorker() throws IOException {
        BackupEnvironment environment = new ScriptedCommand(cluster, Interceptor.NONE);
        return new ArchiveWorker(
                Archive.openOrCreateArchive(archive.store, null, null, 1),
                new ArchiveWorker.Resources(
                        environment,
                        environment,
                        () -> new ApplicationSource.ApplicationFiles(0, Map.of()),
                        () -> cluster.getEvents().getWallTimeMs() + workerClockOffsetMs),
                ArchiveOptions.createDefault(Slice.ALL, archiveRetentionMs),
                environment.getMonotonicNs());
    }

    private void runWorkerRounds(ArchiveWorker worker, int roundCount) throws IOException {
        for (int count = 0; count < roundCount; count++) {
            cluster.runFor(500);
            worker.copyBases();
            worker.archiveLog();
            worker.deleteUnusedObjects();
        }
    }

    private boolean hasSecret() {
        return archive.store.objectsByName().values().stream()
                .anyMatch(object -> new String(object, StandardCharsets.ISO_8859_1).contains(SECRET));
    }

    private static EffectSink createResultCollector(List<Long> timestampsMs) {
        return new EffectRouter() {
            @Override
            public EffectSink selectSink(long partitionHash, int tableId) {
                return null;
            }

            @Override
            public void addResult(
                    long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
                timestampsMs.add(RequestId.getTimestampMs(requestIdHigh));
            }
        };
    }

    private Command createCommand(String padding) {
        return new Command(counter.partitionId(), List.of(counter), padding);
    }
}
