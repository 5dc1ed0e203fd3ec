package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.cluster.archive.ApplicationSource;
import io.hotshard.cluster.archive.ArchiveOptions;
import io.hotshard.cluster.archive.ArchiveWorker;
import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.Progress;
import io.hotshard.cluster.backup.Restorer;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Slice;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Release 0.4.0 misreads the request results of cluster version 3, and a cluster of version 2 can be rolled back to it. */
final class BackupVersionTest {
    private static final int LAST_FORMAT_OF_RELEASE_0_4_0 = 3;
    private static final int BLOCK_HEADER_BYTES = 2 * Integer.BYTES;

    @ParameterizedTest(name = "sourceVersion={0}")
    @ValueSource(ints = {ClusterVersions.V2, ClusterVersions.V3})
    void restoresBackupIntoVersion2OnlyIfThatReadsItsResults(int sourceVersion) throws IOException {
        try (SimulatedCluster source = startCluster(sourceVersion)) {
            incrementCounter(source);
            SimulatedBackup backup = new ScriptedCommand(source, Interceptor.NONE).takeBackup();

            assertRestoresIntoVersion2(sourceVersion == ClusterVersions.V2, backup);
            try (FileSystem.OpenFile manifest = backup.files().openFile("manifest")) {
                byte[] bytes = new byte[(int) manifest.getSize()];
                manifest.read(0, ByteBuffer.wrap(bytes));
                assertEquals(sourceVersion == ClusterVersions.V3, hasLaterFormat(bytes, 0));
            }
        }
    }

    @ParameterizedTest(name = "sourceVersion={0} isInBase={1}")
    @CsvSource({"2, false", "2, true", "3, false", "3, true"})
    void restoresCutIntoVersion2OnlyIfThatReadsItsResults(int sourceVersion, boolean isInBase) throws IOException {
        try (SimulatedCluster source = startCluster(sourceVersion)) {
            SimulatedArchive archive = new SimulatedArchive(source, 1, new SplittableRandom(1));
            try (ArchiveWorker worker = archive.startWorker(
                    new ScriptedCommand(source, Interceptor.NONE),
                    ArchiveOptions.createDefault(Slice.ALL, Long.MAX_VALUE),
                    () -> new ApplicationSource.ApplicationFiles(0, Map.of()))) {
                for (int round = 0; round < 8; round++) {
                    if (round == (isInBase ? 0 : 4)) {
                        incrementCounter(source);
                    }
                    source.runFor(500);
                    worker.copyBases();
                    worker.archiveLog();
                }
            }

            assertRestoresIntoVersion2(sourceVersion == ClusterVersions.V2, archive.takeCut(null, 0));
            assertEquals(
                    sourceVersion == ClusterVersions.V3,
                    archive.store.objectsByName().entrySet().stream()
                            .filter(object -> object.getKey().startsWith(isInBase ? "slice-0/bases/" : "slice-0/log/"))
                            .anyMatch(object -> hasBlockOfLaterFormat(object.getValue())));
        }
    }

    @Test
    @ExpectedToFail(value = "only the command compares the versions", withExceptions = AssertionFailedError.class)
    void refusesResultsOfVersion3FromACommandWithoutAVersionCheck() throws IOException {
        try (SimulatedCluster source = startCluster(ClusterVersions.V3);
                SimulatedCluster target = startCluster(ClusterVersions.V2)) {
            incrementCounter(source);
            SimulatedBackup backup = new ScriptedCommand(source, Interceptor.NONE).takeBackup();
            BackupEnvironment environment = MethodWrapper.wrapMethod(
                    BackupEnvironment.class,
                    new ScriptedCommand(target, Interceptor.NONE),
                    "fetchClusterVersion",
                    (_, _) -> ClusterVersions.V3);
            Restorer restorer = new Restorer(environment, backup.backup(), ScriptedCommand.OPTIONS);

            assertThrows(IOException.class, () -> restorer.restoreCluster(_ -> {}, Progress.NONE));
        }
    }

    private static void assertRestoresIntoVersion2(boolean isAccepted, SimulatedBackup backup) throws IOException {
        try (SimulatedCluster target = startCluster(ClusterVersions.V2)) {
            ScriptedCommand command = new ScriptedCommand(target, Interceptor.NONE);
            if (!isAccepted) {
                String message = assertThrows(IOException.class, () -> command.restoreBackup(backup))
                        .getMessage();
                assertTrue(message.contains("upgrade finalize"), message);
                assertEquals(List.of(), target.getRequests().exportTable(COUNTERS));
                target.getNodes().forEach(node -> node.raiseClusterVersion(ClusterVersions.V3));
            }
            command.restoreBackup(backup);
            assertEquals(1, target.getRequests().exportTable(COUNTERS).size());
        }
    }

    private static boolean hasBlockOfLaterFormat(byte[] object) {
        for (int offset = 0;
                offset < object.length;
                offset += BLOCK_HEADER_BYTES + new ByteReader(object, offset, Integer.BYTES).readInt()) {
            if (hasLaterFormat(object, offset + BLOCK_HEADER_BYTES)) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasLaterFormat(byte[] bytes, int envelopeOffset) {
        return new ByteReader(bytes, envelopeOffset + Integer.BYTES, Integer.BYTES).readInt()
                > LAST_FORMAT_OF_RELEASE_0_4_0;
    }

    private static SimulatedCluster startCluster(int clusterVersion) {
        SimulatedCluster cluster = new SimulatedCluster(
                1, new Catalog(new CounterApplication()), ClusterOptions.createUnreplicated(2), clusterVersion);
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        return cluster;
    }

    private static void incrementCounter(SimulatedCluster cluster) {
        cluster.getRequests().executeRequest(INCREMENT, new Command(1, List.of(new CounterId(1, 0)), ""));
    }
}
