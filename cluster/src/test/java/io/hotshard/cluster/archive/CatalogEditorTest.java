package io.hotshard.cluster.archive;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.archive.StreamCatalog.Base;
import io.hotshard.cluster.archive.StreamCatalog.Chain;
import io.hotshard.cluster.backup.BackupManifest.FileEntry;
import io.hotshard.cluster.backup.BackupManifest.ShardFiles;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.storage.files.FileDigest;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CatalogEditorTest {
    private static final long RETENTION_MS = 1_000;
    private static final long NOW_MS = 2_000;

    private final ObjectDamage damage = new ObjectDamage(new ArchiveStream(null, 0));

    @Test
    void keepsAnIntactBaseWhoseSuccessorIsDamaged() {
        List<Base> bases = List.of(createBase(100), createBase(200), createBase(300), createBase(1_500));
        damage.recordDamage(bases.get(2).files().scan().name() + "-0");

        assertEquals(bases.subList(1, 4), pruneBases(bases));
    }

    @Test
    void prunesBeyondABaseWithAFutureTime() {
        List<Base> bases = List.of(createBase(100), createBase(3_600_000), createBase(300), createBase(1_500));

        assertEquals(bases.subList(2, 4), pruneBases(bases));
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void prunesBasesOfAWorkerWithAWrongClock(long offsetMs) {
        List<Base> bases = LongStream.of(100, 800, 1_100, 1_900)
                .mapToObj(timeMs -> createBase(timeMs, timeMs + offsetMs))
                .toList();

        assertEquals(bases.subList(1, 4), pruneBases(bases, NOW_MS + offsetMs));
    }

    @Test
    void prunesNothingBecauseOfAStepOfOneClock() {
        for (List<Base> bases : List.of(
                List.of(createBase(100), createBase(1_500), createBase(1_900, 3_600_000)),
                List.of(createBase(100), createBase(200, 1_500), createBase(1_900)),
                List.of(createBase(100), createBase(1_500), createBase(3_600_000)))) {
            assertEquals(bases, pruneBases(bases));
        }
    }

    @Test
    void distinguishesARecreatedClusterFromCopiesThatPrecedeARecovery() {
        CatalogEditor editor = new CatalogEditor(StreamCatalog.EMPTY);
        assertTrue(editor.recordFirstTerm(0, new HistoryPosition(600_000_001, 1, 2_000)));

        assertFalse(editor.recordFirstTerm(0, new HistoryPosition(1, 2, 3_000)));
        assertTrue(editor.recordFirstTerm(0, new HistoryPosition(1, 3, 1_000)));
        assertFalse(editor.recordFirstTerm(0, new HistoryPosition(1, 2, 500)));
        assertTrue(editor.recordFirstTerm(0, new HistoryPosition(900_000_001, 4, 4_000)));
    }

    private List<Base> pruneBases(List<Base> bases) {
        return pruneBases(bases, NOW_MS);
    }

    private List<Base> pruneBases(List<Base> bases, long workerTimeMs) {
        RetentionPeriod period =
                new RetentionPeriod(Math.min(NOW_MS, workerTimeMs) - RETENTION_MS, NOW_MS, RETENTION_MS);
        CatalogEditor editor = new CatalogEditor(StreamCatalog.EMPTY);
        editor.addChain(new Chain(0, 0, List.of(), 0, bases, List.of(), null));
        editor.pruneChains(period, workerTimeMs, Long.MAX_VALUE, damage);
        return editor.getOpenChain(0).bases();
    }

    private static Base createBase(long timeMs) {
        return createBase(timeMs, timeMs);
    }

    private static Base createBase(long timeMs, long createdMs) {
        FileEntry file = new FileEntry("slice-0/bases/" + timeMs + "/shard-0.scan", new FileDigest(1, 0));
        return new Base(new ShardFiles(0, file, file), 0, timeMs, createdMs, 0, 0);
    }
}
