package io.hotshard.cluster.archive;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.archive.StreamCatalog.Base;
import io.hotshard.cluster.archive.StreamCatalog.Chain;
import io.hotshard.cluster.backup.BackupManifest.FileEntry;
import io.hotshard.cluster.backup.BackupManifest.ShardFiles;
import io.hotshard.storage.files.FileDigest;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CatalogEditorTest {
    private static final long HORIZON_MS = 1_000;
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

    private List<Base> pruneBases(List<Base> bases) {
        CatalogEditor editor = new CatalogEditor(StreamCatalog.EMPTY);
        editor.addChain(new Chain(0, 0, List.of(), 0, bases, List.of(), null));
        editor.pruneChains(HORIZON_MS, NOW_MS, Long.MAX_VALUE, damage);
        return editor.getOpenChain(0).bases();
    }

    private static Base createBase(long timeMs) {
        FileEntry file = new FileEntry("slice-0/bases/" + timeMs + "/shard-0.scan", new FileDigest(1, 0));
        return new Base(new ShardFiles(0, file, file), 0, timeMs, timeMs, 0, 0);
    }
}
