package io.hotshard.testkit;

import static io.hotshard.testkit.LargeEntryApplication.DOCUMENTS;
import static io.hotshard.testkit.LargeEntryApplication.MESSAGES;
import static io.hotshard.testkit.LargeEntryCluster.SENDER_ID;
import static io.hotshard.testkit.LargeEntryCluster.TIMEOUT_MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Limits;
import io.hotshard.cluster.archive.ApplicationSource;
import io.hotshard.cluster.archive.ArchiveOptions;
import io.hotshard.cluster.archive.ArchiveWorker;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.engine.key.RowKey;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Slice;
import io.hotshard.testkit.LargeEntryApplication.Mail;
import io.hotshard.testkit.LargeEntryApplication.Range;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Combines the longest keys, the largest rows and write sets, deletions, intervals and concurrent calls with crashes. All
 * calls must commit, and reach the replicas, the feed, the archive and a restored cluster. The system property
 * largeEntrySeedCount runs more seeds.
 */
final class LargeEntrySimulationTest {
    private static final int ROUND_COUNT = 2;
    private static final int DRAFTS_PER_ROUND = 8;
    private static final int MAX_BODY_BYTES = Limits.MAX_WRITE_SET_BYTES / Limits.MAX_LENDABLE_ROWS - 16;
    private static final int MAX_V2_DELETION_ROW_COUNT = 25_000;

    static LongStream generateSeeds() {
        return LongStream.range(0, Long.getLong("largeEntrySeedCount", 4));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void replicatesStreamsArchivesAndRestoresEveryEntry(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        int clusterVersion = seed % 2 == 0 ? ClusterVersions.V3 : ClusterVersions.V2;
        try (LargeEntryCluster large = new LargeEntryCluster(seed, 3, clusterVersion);
                LargeEntryCluster restored = new LargeEntryCluster(seed, 1, clusterVersion)) {
            SimulatedArchive archive = new SimulatedArchive(large.cluster, 1, random.split());
            SimulatedConsumer consumer = new SimulatedConsumer(large.cluster, random.split(), null, true);
            readFeed(large.cluster, consumer);
            try (ArchiveWorker worker = archive.startWorker(
                    new ScriptedCommand(large.cluster, Interceptor.NONE),
                    ArchiveOptions.createDefault(Slice.ALL, Scenario.HOUR_MS),
                    () -> new ApplicationSource.ApplicationFiles(0, Map.of()))) {
                archiveLog(large.cluster, archive, worker);
                runCalls(large, clusterVersion, random);
                large.checkConvergence();
                archiveLog(large.cluster, archive, worker);
            }

            readFeed(large.cluster, consumer);
            Map<RowKey, ByteBuffer> streamedRows = new HashMap<>();
            consumer.applyChanges(streamedRows);
            for (var table : List.of(DOCUMENTS, MESSAGES)) {
                assertEquals(
                        large.cluster.getRequests().exportTable(table).size(),
                        streamedRows.keySet().stream()
                                .filter(key -> key.tableId() == table.getId())
                                .count());
            }

            archive.takeCut(null, 0)
                    .restoreCluster(new ScriptedCommand(restored.cluster, Interceptor.NONE), BackupOptions.DEFAULT);
            large.checkRows(restored.cluster.getRequests()::exportTable);
        }
    }

    private static void runCalls(LargeEntryCluster large, int clusterVersion, SplittableRandom random) {
        int deletedRowCount = random.nextInt(43_000, Limits.MAX_WRITE_SET_ROWS + 1);
        large.putDocuments(deletedRowCount + random.nextInt(100));
        int deletionRound = random.nextInt(ROUND_COUNT);
        for (int round = 0; round < ROUND_COUNT; round++) {
            submitMails(large, round * DRAFTS_PER_ROUND, random);
            int rowsPerCall = clusterVersion == ClusterVersions.V3 ? deletedRowCount : MAX_V2_DELETION_ROW_COUNT;
            for (int index = 0; round == deletionRound && index < deletedRowCount; index += rowsPerCall) {
                large.submitDeletion(new Range(index, Math.min(rowsPerCall, deletedRowCount - index)));
            }
            large.cluster.runFor(random.nextInt(40));
            SimulatedNode node = large.cluster.getNodes().get(random.nextInt(3));
            node.crashProcess(random.nextBoolean());
            large.awaitCalls();
            node.startProcess();
            large.cluster.waitUntilHealthy(TIMEOUT_MS);
        }
    }

    /** Each draft has 64 rows in 1 to 64 intervals, and is saved twice with bodies of any size. */
    private static void submitMails(LargeEntryCluster large, int firstDraftNumber, SplittableRandom random) {
        int recipientCount = 1 << (3 * random.nextInt(3));
        List<Long> recipientIds = large.listRecipientIds(recipientCount);
        for (int index = 0; index < 2 * DRAFTS_PER_ROUND; index++) {
            int bodyBytes = switch (random.nextInt(3)) {
                case 0 -> random.nextInt(100);
                case 1 -> random.nextInt(MAX_BODY_BYTES);
                default -> MAX_BODY_BYTES;
            };
            large.submitMail(new Mail(
                    SENDER_ID,
                    firstDraftNumber + index % DRAFTS_PER_ROUND,
                    recipientIds,
                    Limits.MAX_LENDABLE_ROWS / recipientCount,
                    bodyBytes));
        }
    }

    private static void readFeed(SimulatedCluster cluster, SimulatedConsumer consumer) {
        consumer.restartProcess(false, true, 4 << 20);
        cluster.getEvents()
                .runUntil(() -> consumer.storePage() && consumer.hasEnded(), TIMEOUT_MS, consumer::describeWait);
        consumer.stopProcess();
    }

    /** Runs worker until the present is restorable. */
    private static void archiveLog(SimulatedCluster cluster, SimulatedArchive archive, ArchiveWorker worker)
            throws IOException {
        long timeMs = cluster.getEvents().getWallTimeMs();
        do {
            assertTrue(
                    cluster.getEvents().getWallTimeMs() < timeMs + TIMEOUT_MS,
                    "the archive has not reached timeMs=" + timeMs);
            cluster.runFor(200);
            worker.copyBases();
            worker.archiveLog();
        } while (archive.readStatus().restorableIntervals().stream().noneMatch(interval -> interval.endMs() > timeMs));
    }
}
