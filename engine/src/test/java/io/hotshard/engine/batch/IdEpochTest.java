package io.hotshard.engine.batch;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.storage.rows.OffHeapRowStore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class IdEpochTest {
    private static final long YEAR_MS = 365L * 24 * 3_600_000;
    private static final long NOW_MS = IdCounter.MAX_ORIGIN_MS + YEAR_MS;

    @AutoClose
    private final OffHeapRowStore rows = new OffHeapRowStore();

    private IdCounter ids = openCounter(0);

    @Test
    void startsEpochOfRecoveryWhoseFirstTermHadNoTime() {
        ids.skipEpochOf(0);
        startTerm(NOW_MS);
        assertEquals(1, IdEpochs.getEpoch(ids.allocateId()));

        startTerm(NOW_MS);
        assertEquals(1, IdEpochs.getEpoch(ids.allocateId()));
    }

    @Test
    @ExpectedToFail("a restore raises the epoch, which is in the high bits of an ID")
    void keepsMultipleOfIdInRangeAfterRestore() {
        startTerm(NOW_MS);
        ids.skipLostIds(IdEpochs.createId(IdEpochs.RESTORE_INCREMENT - 1, 1));

        assertDoesNotThrow(() -> Math.multiplyExact(ids.allocateId(), 100));
    }

    @Test
    void startsOneEpochForRepeatedReportsOfLostId() {
        startTerm(NOW_MS);
        ids.skipLostIds(IdEpochs.createId(5, 1));
        long lastId = ids.getLastId();

        ids.skipLostIds(IdEpochs.createId(5, 1));

        assertEquals(6, IdEpochs.getEpoch(lastId));
        assertEquals(lastId, ids.getLastId());
    }

    @Test
    void followsClocksInEpochOfIdleShard() {
        startTerm(NOW_MS);
        long counter = ids.getLastId();

        ids.continueAfterMove(IdEpochs.createId(3, 1), IdCounter.MAX_ORIGIN_MS);

        assertEquals(IdEpochs.createId(3, counter), ids.getLastId());
    }

    @Test
    void lowersNoScheduledCallIdWhenCounterReturnsToClocks() {
        startTerm(NOW_MS + YEAR_MS);
        long scheduledCallId = ids.getLastScheduledCallId();
        startTerm(NOW_MS);

        ids.skipEpochOf(ids.getLastId());
        startTerm(NOW_MS);

        assertTrue(IdEpochs.getCounter(ids.getLastId()) < scheduledCallId);
        assertTrue(ids.getLastScheduledCallId() >= scheduledCallId);
        assertEquals(ids.getLastScheduledCallId(), IdCounter.readLastScheduledCallId(rows, ids.getLastId()));
    }

    @Test
    void continuesScheduledCallIdsOfBackupWhoseClocksWereAhead() {
        startTerm(NOW_MS);
        long scheduledCallId = 2 * ids.getLastId();

        ids.continueAfterRestore(new ShardCounters(NOW_MS + YEAR_MS, 0, 1, IdCounter.MAX_ORIGIN_MS), scheduledCallId);

        assertEquals(scheduledCallId, ids.getLastScheduledCallId());
    }

    @Test
    void keepsScheduledCallIdsBelowBitsOfShardId() {
        for (int recoveryCount = 0; recoveryCount < 5; recoveryCount++) {
            startTerm(NOW_MS + 60 * YEAR_MS);
            startTerm(NOW_MS);
            ids.skipLostIds(ids.getLastId());

            assertTrue(ids.getLastScheduledCallId() < 1L << 53);
        }
    }

    @Test
    void staysInLastEpoch() {
        startTerm(NOW_MS);
        long lostId = IdEpochs.createId(IdEpochs.MAX_EPOCH, 2 * ids.getLastId());

        ids.skipLostIds(lostId);

        assertTrue(ids.allocateId() > lostId);
        assertEquals(IdEpochs.MAX_EPOCH, IdEpochs.getEpoch(ids.getLastId()));
        assertFalse(IdEpochs.canRestoreAfter(lostId));
    }

    private void startTerm(long timeMs) {
        ids.writeChanges(new EffectWriter(rows, null, _ -> {}, () -> SchemaLineage.EMPTY));
        ids = openCounter(ids.getLastId());
        ids.skipIds(timeMs);
        ids.adjustOrigin(timeMs, 0);
    }

    private IdCounter openCounter(long lastId) {
        long originMs = IdCounter.readOriginMs(rows, IdCounter.MAX_ORIGIN_MS);
        return new IdCounter(rows, new ShardCounters(0, 0, lastId, originMs));
    }
}
