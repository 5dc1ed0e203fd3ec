package io.hotshard.cluster.backup;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.batch.IdEpochs;
import io.hotshard.engine.batch.ShardCounters;
import io.hotshard.protocol.ShardRange;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RestoreIdOverflowTest {
    @Test
    void refusesBackupOfLastEpochBeforeContactingCluster() {
        ShardCounters counters = new ShardCounters(0, 0, (long) IdEpochs.MAX_EPOCH << 53, 0);
        List<ShardRange> owners = List.of(new ShardRange(Long.MIN_VALUE, Long.MAX_VALUE, 0));
        Backup backup = new Backup(
                null, new BackupManifest(1, counters, owners, List.of(), List.of(), null, null, null), null, null);

        IOException refusal = assertThrows(IOException.class, () -> new Restorer(null, backup, null));

        assertTrue(refusal.getMessage().contains("idEpoch=" + IdEpochs.MAX_EPOCH), refusal.getMessage());
    }
}
